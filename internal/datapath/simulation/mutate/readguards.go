package main

// listReadGuards returns the guards of a read that waits on an event loop, and of a read of a hidden video.
func listReadGuards() []guard {
	const path = "internal/datapath/read/loopread.go"
	return []guard{
		{
			"a read on a loop makes a lookup for stale data", path,
			"if needsLookup ||", "if needsLookup && false ||",
			"TestReadOnLoopNeedsALookupAfterAGap",
		},
		{
			"a read on a loop checks for a deletion after its fetch", path,
			"stream.reader.checkAfterWait(stream.id, waiter.Err)", "waiter.Err",
			"TestReadOnLoopFailsIfItsVideoIsDeletedDuringTheFetch",
		},
		{
			"a read on a loop leaves its flight at its deadline", path,
			"loop.GetTime()+goal.Timeout", "loop.GetTime()+100*goal.Timeout",
			"TestReadOnLoopLeavesAFlightWithoutADeadline",
		},
		{
			"a read on a loop retries after another read's timeout", path,
			"stream.mustRetry(read.err)", "false",
			"TestReadOnLoopOutlastsTheDeadlineOfItsFlight",
		},
		{
			"hidden read: a replica is stale", "internal/datapath/rebuild/candidate.go",
			"resolver.Local.MayBeHidden(request.Range.ID)", "false",
			"TestEveryOperationFindsABlockWithoutAnnouncement",
		},
		{
			"hidden read: a head is stale", "internal/datapath/fetch/head.go",
			"result.Freshness == wire.FreshnessVisible", "true",
			"TestEveryOperationFindsABlockWithoutAnnouncement",
		},
		{
			"hidden read: a started view checks the table", "internal/datapath/read/stream.go",
			" || stream.reader.Freshness.IsHidden(stream.id)", "",
			"TestStartedViewEndsAtABlock",
		},
		{
			"hidden read: a relay returns the records", "internal/datapath/deletion/relay.go",
			"record.AcceptedBallot != 0", "false",
			"TestRelayedLookupFindsABlock",
		},
		{
			"hidden read: a fetch that begins after the record is stale", "internal/datapath/fetch/fetch.go",
			"options.Freshness.IsHidden(id)", "false",
			"TestReadAheadThatStartsAfterABlockGivesNoCacheHit",
		},
	}
}
