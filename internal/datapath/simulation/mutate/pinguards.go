package main

func listPinGuards() []guard {
	const quorumPath = "internal/datapath/tiering/pinstore/quorum.go"
	return []guard{
		{
			"a pin request reads a read quorum", quorumPath,
			"isQuorum: (*clustermap.Map).IsReadQuorum,", "isQuorum: func(_ *clustermap.Map, _ uint32, slots clustermap.SlotSet) bool { return slots.Count() >= 4 },",
			"TestDemotionExceedsVersionThatOnlySlowCandidatesKnow",
		},
		{
			"a pin request needs a durable write", quorumPath,
			"(*clustermap.Map).AreReplicasDurable", "(*clustermap.Map).IsReadQuorum",
			"TestRequestWithoutQuorumMovesNoReplica",
		},
		{
			"a pin record is acknowledged only when saved", quorumPath,
			"cmp.Or(errs[index], saveErr)", "cmp.Or([]error{errs[index], saveErr}[0])",
			"TestPinIsNotAcknowledgedUnlessSaved",
		},
		{
			"only a synced candidate reports its pin records", quorumPath,
			"!groups.IsReady(id.GetGroup()) || !groups.IsSynced(id.GetGroup())", "groups == nil",
			"TestReplacedCandidatesAreNoReadQuorumBeforeTheirPull",
		},
		{
			"a candidate is synced only with the pin records", "internal/datapath/repair/summary.go",
			"delete(pulled, source.node)", "_ = source",
			"TestReplacedCandidatesAreNoReadQuorumBeforeTheirPull",
		},
		{
			"a version exceeds those of removed pin records", quorumPath,
			"list.VersionFloor, records", "records",
			"TestPinExceedsVersionOfRemovedRecord",
		},
		{
			"a forced release needs a durable pin record", "internal/datapath/tiering/demotion/demote.go",
			"cmp.Or(video.err, video.awaitRecordError())", "cmp.Or(video.err)",
			"TestRequestWithoutQuorumMovesNoReplica",
		},
	}
}
