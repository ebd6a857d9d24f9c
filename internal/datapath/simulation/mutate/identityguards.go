package main

func listIdentityGuards() []guard {
	const identityPath = "internal/core/clustermap/identity.go"
	return []guard{
		{
			"identity: a superseded process answers no peer", "internal/transport/peer/handler.go",
			"network.GetView().GetIdentityStatus() == clustermap.IdentitySuperseded", "false",
			"TestFormerProcessCountsTowardNoQuorum",
		},
		{
			"identity: a superseded process answers no client", "internal/datapath/removal.go",
			"view.GetIdentityStatus() == clustermap.IdentitySuperseded", "false",
			"TestFormerProcessCountsTowardNoQuorum",
		},
		{
			"identity: an acknowledgement needs it", "internal/datapath/localstore/store.go",
			"identityErr := local.checkIdentity()", "var identityErr error",
			"TestReplacementIsRefilledButCountsOnlyAfterItsCommit",
		},
		{
			"identity: an inspection needs it", "internal/datapath/localstore/inspect.go",
			"identityErr := local.checkIdentity()", "var identityErr error",
			"TestReplacementIsRefilledButCountsOnlyAfterItsCommit",
		},
		{
			"identity: a read quorum needs it", "internal/datapath/localstore/groups.go",
			"if table.network.GetView().CheckIdentity() != nil {", "if false {",
			"TestReplacementIsRefilledButCountsOnlyAfterItsCommit",
		},
		{
			"identity: a whole fault budget needs it", "internal/api/status/status.go",
			" || node.IsUncommitted", "",
			"TestReplacementIsRefilledButCountsOnlyAfterItsCommit",
		},
		{
			"identity: a replacement catches up after its commit", "internal/datapath/localstore/identity.go",
			"isReplacementCommitted = identity.NeedsCatchUp()", "",
			"TestReplacementCatchesUpAgainAfterItsCommit",
		},
		{
			"identity: an outdated snapshot draws a new one", "internal/datapath/localstore/sequences.go",
			"if own > 0 && own == table.ownAtStart {", "if false {",
			"TestOutdatedSnapshotSupersedesItsRunningOriginal",
		},
		{
			"identity: uncommitted disks do not raise the node's sequence", "internal/datapath/localstore/sequences.go",
			"if local.checkIdentity() != nil {\n\t\treturn\n", "if false {\n\t\treturn\n",
			"TestUncommittedReplacementDisturbsNoRunningNode",
		},
		{
			"identity: a snapshot draws only one", "internal/datapath/localstore/identity.go",
			" && table.replacedAt == 0", "",
			"TestRestoredClusterCommitsEachNodeOnce",
		},
		{
			"identity: uncommitted disks are not intact", "internal/datapath/localstore/registration.go",
			"table.network.GetView().CheckIdentity() != nil || ", "",
			"TestReplacementIsRefilledButCountsOnlyAfterItsCommit",
		},
		{
			"identity: a commit raises the version of the node's groups", identityPath,
			"if proposal.IsReplacement {", "if false {",
			"TestWriteFromBeforeACommitGetsNoAcknowledgement",
		},
		{
			"identity: the finalization raises the version of every group", "internal/core/clustermap/format.go",
			"!m.AllowsFormat(FormatVersion4) && next.AllowsFormat(FormatVersion4)", "false",
			"TestFinalizationGivesEveryNodeAnIdentity",
		},
		{
			"joining: an added node gets no slot before its start", "internal/core/placement/joining.go",
			"next.Nodes[index].IsJoining = region != rebuiltRegion", "_, _ = index, region",
			"TestUnstartedReplacementOfFailedNodeUsesNoFaultBudget",
		},
		{
			"joining: it takes no slot of a failed node", "internal/core/placement/pool.go",
			"if receiver.isJoining {", "if false {",
			"TestUnstartedReplacementOfFailedNodeUsesNoFaultBudget",
		},
		{
			"joining: it gets no new group", "internal/core/placement/fill.go",
			"bool { return m.isJoining }", "bool { return false }",
			"TestNewGroupsServeOnceTheirNodesJoinWhileOneNeverStarts",
		},
		{
			"joining: uploads avoid the groups that release 0.6.0 gave it", "internal/datapath/upload/groups.go",
			"sampled.targets != 0 && hasJoiningHolder(view.Map, sampled.group)", "false",
			"TestUploadsUseGroupsOfUnstartedNodesOnlyIfTheyMust",
		},
	}
}
