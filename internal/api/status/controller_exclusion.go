package status

import "github.com/coralreel/coralreel/internal/control/membership/protocol"

// detectExcludedControllers names the controllers that reach the leader but do not vote. Those that know of a stall have
// the finding of detectControllerDiskFaults. One whose disk has blocked it during an election does not know.
func detectExcludedControllers(cluster *Cluster) Finding {
	var names []string
	for _, controller := range cluster.ControlPlane.Controllers {
		if controller.IsExcluded && controller.Problem != protocol.ProblemStalled {
			names = append(names, controller.Name)
		}
	}
	if len(names) == 0 {
		return Finding{}
	}
	return Finding{
		Verdict: VerdictDegraded, Summary: "A controller reaches the leader, but does not vote: " + formatNames(names) + ".",
		FirstStep: "Check that controller's disk for a stall, and its etcd port. 'coralreel cluster show' names its problem.",
	}
}
