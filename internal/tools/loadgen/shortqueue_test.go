package loadgen

import "testing"

// At one upload a second, the queue's length in videos is a small Poisson variable.
func TestShortDemotionQueueMayGrowOnlyByOneBatch(t *testing.T) {
	const startLength = 13
	for endLength, expectedText := range map[float64]string{19: "", 20: "grew from 13 to 20"} {
		usage := Usage{DemotionCount: 60, QueueLength: endLength, QueueGrowth: endLength - startLength}
		checkOutcome(t, &Result{
			Workload: Workload{Pattern: PatternMix, Duration: MinSteadyLength},
			Client:   ClientStatistics{Completed: Work{UploadCount: 60}}, Processes: map[string]Usage{"east-0": usage},
		}, expectedText)
	}
}
