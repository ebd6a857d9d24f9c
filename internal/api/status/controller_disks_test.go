package status

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// A follower whose disk blocks it during an election names no leader, and so reports "no quorum" while the others have one.
func TestStatusNamesControllerThatStallsInAnElection(t *testing.T) {
	hasFinding := func(problem string) bool {
		var report membership.ControllerReport
		report.Name, report.Problem = "east-controller", problem
		cluster := &Cluster{ControlPlane: membership.ControllerStatus{HasQuorum: true, Controllers: []membership.ControllerReport{report}}}
		return detectControllerDiskFaults(cluster).Verdict == VerdictDegraded
	}
	if !hasFinding(protocol.ProblemStalled) {
		t.Fatal("a stalled controller that names a leader has no finding")
	}
	var violation error
	if !hasFinding("no quorum") {
		violation = errors.New("the controller has no finding")
	}
	knownbug.ExpectFailure(t, violation)
}
