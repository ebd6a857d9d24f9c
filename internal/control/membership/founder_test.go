package membership

import (
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

func TestRecoveryPrefersFounderWithWorkingDisk(t *testing.T) {
	var working, stalled ControllerReport
	working.Epoch, stalled.Epoch, stalled.Problem = 1, 2, protocol.ProblemStalled
	if !isBetterFounder(&working, &stalled) || isBetterFounder(&stalled, &working) {
		t.Error("a stalled controller with a newer map ranks above a working one")
	}
}
