package main

// listReadGuards returns the guards of a read that waits on an event loop.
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
	}
}
