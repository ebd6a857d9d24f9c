package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// An upload returns before its slowest target has the video, so a demotion can overtake that target's write.
func TestDemotionLeavesNoReplicaOfLateTarget(t *testing.T) {
	const targetDelay = 800 * time.Millisecond
	delayedSteps := map[string]func(current step, target *node) bool{
		"request": func(current step, target *node) bool { return isRequest(current, wire.WriteReplica, target) },
		"write": func(current step, target *node) bool {
			return isWrite(current, target) && current.write.Operation != memorystore.OperationDrop &&
				len(current.write.Keys) == 1 && current.write.Keys[0].Kind == blobstore.KindReplica
		},
	}
	for stepName, isDelayed := range delayedSteps {
		for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
			for _, isImport := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s,sizeBytes=%d,isImport=%t", stepName, sizeBytes, isImport), func(t *testing.T) {
					simulateScenario(t, func(cluster *cluster) {
						gateway, lateTarget := cluster.getSpareNode(0), cluster.getHolder(4)
						cluster.delaySteps(targetDelay, func(current step) bool { return isDelayed(current, lateTarget) })
						subject := cluster.storeNewVideo(gateway, sizeBytes, isImport)
						cluster.requireSuccess(cluster.demoteVideo(gateway, subject))
						for range 20 {
							if cluster.getRecords(lateTarget, subject)&replicaRecord != 0 {
								cluster.fail(subject, "node=%s has a replica after the demotion", lateTarget.name)
							}
							time.Sleep(targetDelay / 10)
						}
					})
				})
			}
		}
	}
}

// Another import stores and demotes the video after this one has found it absent, so every target refuses the replica.
func TestImportSucceedsIfAnotherImportOvertakesIt(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway, lateGateway := cluster.getSpareNode(0), cluster.getSpareNode(1)
		cluster.delaySteps(2*time.Second, func(current step) bool { return isResponse(current, wire.Inspect, lateGateway) })
		id, content := videotest.GenerateVideo(1, 0, streamedVideoBytes)
		lateErrs := make(chan error)
		go func() { lateErrs <- cluster.importVideo(lateGateway, &video{id: id, content: content}) }()
		subject := cluster.storeNewVideo(gateway, streamedVideoBytes, true)
		cluster.requireSuccess(cluster.demoteVideo(gateway, subject))
		cluster.requireSuccess(<-lateErrs)
		cluster.requireReplicaCount(subject, 0)
		cluster.finishScenario()
	})
}

func (cluster *cluster) storeNewVideo(gateway *node, sizeBytes int, isImport bool) (subject *video) {
	if !isImport {
		subject, err := cluster.uploadVideo(gateway, 1, sizeBytes)
		cluster.requireSuccess(err)
		return subject
	}
	id, content := videotest.GenerateVideo(1, 0, sizeBytes)
	cluster.requireSuccess(cluster.importVideo(gateway, &video{id: id, content: content}))
	cluster.withLock(func() {
		subject = cluster.getVideoLocked(id)
		subject.content = content
	})
	return subject
}
