package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

func TestLargeUploadLeavesGroupThatIsFullAtSeal(t *testing.T) {
	simulateOneUsableGroup(t, func(cluster *cluster, _ []*node) {
		// uploadUntilFull fails the commits in the first group that the upload seals.
		uploadUntilFull := func(sizeBytes int) error {
			var firstSeal sync.Once
			var fullGroup uint32
			cluster.setInterceptor(func(current step) error {
				if current.write == nil || current.write.IsApplied || current.write.Operation != memorystore.OperationPut || current.write.Keys[0].Kind != blobstore.KindReplica {
					return nil
				}
				group := current.write.Keys[0].ID.GetGroup()
				if firstSeal.Do(func() { fullGroup = group }); group == fullGroup {
					return blobstore.ErrFull
				}
				return nil
			})
			_, err := cluster.uploadVideo(cluster.getHolder(0), 1, sizeBytes)
			return err
		}
		cluster.requireSuccess(uploadUntilFull(streamedVideoBytes))
		cluster.requireSuccess(uploadUntilFull(unreplayableVideoBytes))
		time.Sleep(time.Second)
		cluster.requireStagedCount(0)
	})
}

// The first chunk shows that the four other targets need the unused candidates, of which two are full too.
func TestLargeUploadLeavesGroupWithFullUnusedCandidates(t *testing.T) {
	simulateOneUsableGroup(t, func(cluster *cluster, _ []*node) {
		gateway := cluster.getHolder(0)
		view := cluster.getProcess(gateway).dataPath.Network.GetView()
		for group := uint32(1); int(group) < cluster.groupCount; group++ {
			for _, slot := range []int{2, 6, 7, 8} {
				full := cluster.selectNodes(func(member *node) bool { return member.index == view.GetNode(group, slot) })[0]
				cluster.getDisk(full).LimitStagedBytes(1)
			}
		}
		_, err := cluster.uploadVideo(gateway, 1, unreplayableVideoBytes)
		cluster.requireSuccess(err)
	})
}
