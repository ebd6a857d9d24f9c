package simulation

import (
	"testing"
	"time"
)

// slowVerificationTime exceeds a lease, as the time to read a large fragment from a slow disk does.
const slowVerificationTime = 11 * time.Second

func setVerificationTime(duration time.Duration, targets ...*node) {
	for _, target := range targets {
		target.verificationTime.Store(int64(duration))
	}
}

func TestDemotionOutlastsSlowVerification(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		setVerificationTime(slowVerificationTime, cluster.listNodes()...)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.requireReplicaCount(subject, 0)
		setVerificationTime(0, cluster.listNodes()...)
		cluster.finishScenario()
	})
}

// Two holders verify their fragments at once, and are wiped while the others are still reading theirs.
func TestFragmentsLostDuringSlowVerificationDoNotCount(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		setVerificationTime(slowVerificationTime, cluster.getHolders(0, 1, 2, 3, 4, 6, 7)...)
		time.AfterFunc(slowVerificationTime/2, func() { cluster.wipeNodes(cluster.getHolders(5, 8)...) })
		if cluster.demoteVideo(cluster.getSpareNode(0), subject) == nil {
			cluster.fail(subject, "the demotion succeeded without two fragments")
		}
		if cluster.getRecords(cluster.getHolder(0), subject)&markerRecord == 0 {
			cluster.fail(subject, "the demotion did not reach the verification")
		}
		cluster.requireReplicaCount(subject, 2)
		setVerificationTime(0, cluster.listNodes()...)
		cluster.finishScenario()
	})
}
