package summary

import (
	"flag"
	"hash/crc32"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/replay"
)

var (
	replaySuite = replay.NewSuite("./internal/datapath/summary")
	seedFlag    = flag.Uint64("seed", 1, "the seed of the rounds' phases and jitter, and of the order of goroutines")
)

func TestMain(m *testing.M) {
	replaySuite.RestartWithOverlay()
	m.Run()
}

// seedBubble gives each test its own phase of the rounds. The caller must be in a synctest bubble.
func seedBubble(t *testing.T) {
	replayMessage := "replay: " + replaySuite.FormatCommand(t.Name(), *seedFlag)
	replay.SetSeed(*seedFlag<<32|uint64(crc32.ChecksumIEEE([]byte(t.Name()))), replayMessage)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(replayMessage)
		}
	})
}
