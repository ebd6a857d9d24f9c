package simulation

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/replay"
)

var (
	replaySuite = replay.NewSuite("./internal/datapath/simulation")
	compareFlag = flag.String("compare", "", "the tests whose traces TestRunsReplayExactly compares, instead of a sample")
)

func TestMain(m *testing.M) {
	replaySuite.RestartWithOverlay()
	debug.SetGCPercent(400) // The heap of a run is small, and a quarter of the time would go to collecting it.
	// A sync.Pool keeps a finished cluster's buffers for one more collection, so without a limit each heap goal exceeds the last.
	debug.SetMemoryLimit(min(8<<30, debug.SetMemoryLimit(-1)))
	m.Run()
}

// formatReplayCommand returns the command that repeats the run of the named test.
func formatReplayCommand(testName string, seed uint64) string {
	command := replaySuite.FormatCommand(testName, seed)
	if *skipReadyWaitFlag {
		command += " -skip-ready-wait"
	}
	return command
}

// printDigest prints a hash of the trace and of the bubble's generator, which every scheduling decision advances.
func (cluster *cluster) printDigest() {
	digest := sha256.New()
	cluster.withLock(func() {
		for _, past := range cluster.events {
			fmt.Fprintln(digest, past.elapsed, fmt.Sprintf(past.format, past.arguments...))
		}
		for _, subject := range cluster.videos {
			fmt.Fprintln(digest, subject.id)
		}
		fmt.Fprintln(digest, cluster.random.Uint64(), rand.Uint64())
		fmt.Printf("trace test=%s eventCount=%d digest=%x\n", cluster.t.Name(), len(cluster.events), digest.Sum(nil)[:16])
	})
}

func TestRunsReplayExactly(t *testing.T) {
	t.Parallel()
	const directedSample = "^TestUploadOnFourReplicasIsRefused$|^TestIncompleteStripeIsNotCommitted$"
	pattern := directedSample + "|^TestCanceledReadsHarmNoOtherRead$|^TestSeeds$/^1?[0-9]$"
	if *compareFlag != "" {
		pattern = *compareFlag
	}
	first := replaySuite.RequireEqualRuns(t, pattern)
	for _, line := range replay.CollectDigests(t, directedSample, nil, "-seed", "2") {
		if slices.Contains(first, line) {
			t.Errorf("seed=2 repeats %q of seed=1", line)
		}
	}
}
