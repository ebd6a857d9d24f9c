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
			"identity: a whole fault budget needs it", "internal/datapath/localstore/registration.go",
			"table.network.GetView().CheckIdentity() != nil || ", "",
			"TestReplacementIsRefilledButCountsOnlyAfterItsCommit",
		},
		{
			"identity: a replacement catches up after its commit", "internal/datapath/localstore/identity.go",
			"isReplacementCommitted = identity.NeedsCatchUp()", "",
			"TestReplacementCatchesUpAgainAfterItsCommit",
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
	}
}
