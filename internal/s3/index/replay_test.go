package index

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/replay"
)

var (
	replaySuite   = replay.NewSuite("./internal/s3/index")
	seedFlag      = flag.Uint64("seed", 0, "the seed of each directed test, and the first seed of each simulation")
	seedCountFlag = flag.Uint64("seeds", 9, "the number of seeds of each simulation")
)

func TestMain(m *testing.M) {
	replaySuite.RestartWithOverlay()
	// A seed also determines the names of temporary directories, so concurrent processes cannot share TMPDIR.
	directory, err := os.MkdirTemp("", "index-")
	// PostgreSQL runs as another user if the tests run as root.
	if err := errors.Join(err, os.Chmod(directory, 0o711), os.Setenv("TMPDIR", directory)); err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	m.Run()
}

// runInBubble runs body in simulated time, with the interleaving of the flag -seed.
func runInBubble(t *testing.T, body func(*testing.T)) {
	t.Helper()
	runInBubbleWithSeed(t, *seedFlag, body)
}

func runInBubbleWithSeed(t *testing.T, seed uint64, body func(*testing.T)) {
	t.Helper()
	replayMessage := "replay: " + replaySuite.FormatCommand(t.Name(), seed)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(replayMessage)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		replay.SetSeed(seed, replayMessage)
		t.Cleanup(func() {
			if replaySuite.PrintsDigests() {
				// Every scheduling decision, timer and random number advances the bubble's generator.
				fmt.Printf("trace test=%s endNanos=%d digest=%x\n", t.Name(), time.Now().UnixNano(), rand.Uint64())
			}
		})
		body(t)
	})
}

func TestRunsReplayExactly(t *testing.T) {
	t.Parallel()
	replaySuite.RequireEqualRuns(t, "^TestSimulated/^[12]$|^TestSQLiteConformance$/^Rebuild")
}
