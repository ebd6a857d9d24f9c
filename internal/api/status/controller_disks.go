package status

import "github.com/coralreel/coralreel/internal/control/membership/protocol"

func detectControllerDiskFaults(cluster *Cluster) Finding {
	var faults []string
	for _, controller := range cluster.ControlPlane.Controllers {
		switch disk := controller.Disk; {
		case disk != nil && tierSpace{disk.LimitBytes, disk.AvailableBytes}.isNearlyFull():
			faults = append(faults, controller.Name+":"+disk.Directory+" has under a tenth of its space free")
		case disk != nil && disk.Failure != "":
			faults = append(faults, controller.Name+":"+disk.Directory+" has failed")
		case controller.Problem == protocol.ProblemStalled && cluster.ControlPlane.HasQuorum: // Without a quorum, no controller can read.
			faults = append(faults, controller.Name+" may be stalled")
		}
	}
	if len(faults) == 0 {
		return Finding{}
	}
	return Finding{
		Verdict: VerdictDegraded, Summary: "The disk of a controller has a fault: " + formatNames(faults) + ".",
		FirstStep: "Free space in that controller's data directory, or check the kernel log and the file system of its disk.",
	}
}
