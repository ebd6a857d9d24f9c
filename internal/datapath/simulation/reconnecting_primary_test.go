package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The first primary reconnects to the other regions half a second after the second primary has asked it for the video.
func TestSecondPrimaryWaitsUntilFirstReconnects(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const sizeBytes = 8 * videoid.ChunkBytes
		heal := cluster.isolateRegion(0)
		time.Sleep(5 * time.Second)
		subject, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, sizeBytes)
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		first := cluster.getHolder(0)
		setRemoteHealth := func(state health.State) {
			cluster.withLock(func() {
				for _, member := range cluster.nodes {
					if member.region != 0 {
						first.process.getPeerLocked(member).health = state
					}
				}
			})
		}
		disconnected := make(chan struct{})
		scheduleDisconnect := sync.OnceFunc(func() {
			time.AfterFunc(2*maxProbeDelay, func() { // The probes of the healed cut end first.
				setRemoteHealth(health.Down)
				close(disconnected)
			})
			time.AfterFunc(3*maxProbeDelay, func() { setRemoteHealth(health.Responsive) })
		})
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Restore) {
				scheduleDisconnect()
			}
			if isRequest(current, wire.Restore) || isResponse(current, wire.Summarize, first) {
				<-disconnected
			}
			return nil
		})
		cluster.limitLinks(1 << 20)
		heal()
		time.Sleep(20 * time.Second)
		for _, primary := range cluster.getHolders(0, 1) {
			cluster.requireRecords(primary, subject, replicaRecord)
		}
		if crossRegionBytes := cluster.getCrossRegionBytes(); crossRegionBytes > sizeBytes*11/10 {
			t.Errorf("crossRegionBytes=%d for sizeBytes=%d", crossRegionBytes, sizeBytes)
		}
	})
}
