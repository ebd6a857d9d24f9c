package node

import (
	"runtime/debug"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

func TestThreadLimitCoversStallOfEveryVolume(t *testing.T) {
	const volumeCount, defaultLimit = 36, 10_000
	raiseThreadLimit(volumeCount)
	if limit, blockedCount := debug.SetMaxThreads(defaultLimit), volumeCount*3*diskmonitor.MaxPendingCount; limit <= blockedCount {
		t.Errorf("limit=%d blockedCount=%d", limit, blockedCount)
	}
}
