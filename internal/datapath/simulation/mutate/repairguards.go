package main

func listRepairGuards() []guard {
	return []guard{
		{
			"repair repeats the sums that met a busy disk", "internal/datapath/partialsum/rebuilder.go",
			"maxAttemptCount   = 8", "maxAttemptCount   = 1",
			"TestBusyDisksDoNotTurnSumsIntoDecodes",
		},
		{
			"repair waits for no demotion that keeps failing", "internal/datapath/tiering/demotion/demand.go",
			"now.Sub(*failingSince) < maxFailureDuration", "true",
			"TestReturningRegionGetsReplicasIfDemotionFails",
		},
		{
			"the scrubber finds the records whose headers are corrupt", storeDirectory + "scrub.go",
			"scanner.SkippedBytes != segment.SkippedBytes", "false",
			"TestScrubRemovesExactlyTheDamagedRecords",
		},
	}
}
