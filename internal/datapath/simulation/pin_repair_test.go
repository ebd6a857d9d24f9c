package simulation

import (
	"slices"
	"testing"
	"time"
)

// The repair of the library takes a minute. The pinned videos have a tenth of one second's bytes.
func TestLostPinnedReplicasDoNotWaitBehindRepair(t *testing.T) {
	const pinnedCount, fragmentBytes, bytesPerSecond, timeout = 100, 16 << 10, 128 << 10, 12 * time.Second
	simulateWithHalfLife(t, longHalfLife, func(cluster *cluster) {
		ids := cluster.storeLibraries(nil, coldLibrary{videoCount: 480, sizeBytes: 3 * fragmentBytes})[0]
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(10 * time.Second)
		videos, gateway := make([]*video, pinnedCount), cluster.getSpareNode(0)
		for index := range videos {
			var err error
			videos[index], err = cluster.uploadVideo(gateway, uint64(len(ids)+index+1), 100)
			cluster.requireSuccess(err)
			cluster.requireSuccess(cluster.demoteVideo(gateway, videos[index]))
			cluster.requireSuccess(cluster.pinVideo(gateway, videos[index], time.Hour, 0))
		}
		primary := cluster.getHolder(0)
		cluster.wipeNodes(primary)
		cluster.startNodes(primary)
		for _, member := range cluster.listNodes() {
			cluster.getProcess(member).dataPath.SetRepairRate(bytesPerSecond)
		}
		for startedAt := time.Now(); len(videos) > 0; time.Sleep(time.Second) {
			videos = slices.DeleteFunc(videos, func(subject *video) bool { return cluster.getRecords(primary, subject)&replicaRecord != 0 })
			if time.Since(startedAt) > timeout {
				t.Fatalf("node=%s lacks replicaCount=%d after timeout=%v", primary.name, len(videos), timeout)
			}
		}
		if fragmentCount := cluster.countFragments(primary, ids); fragmentCount == 0 || fragmentCount == len(ids) {
			t.Errorf("fragmentCount=%d of %d, expected a running repair", fragmentCount, len(ids))
		}
	})
}
