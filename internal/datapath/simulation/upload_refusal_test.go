package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The gateway's region is cut off at each half of a round trip of an upload.
func TestUploadThatIsRefusedInCutIsNotListed(t *testing.T) {
	for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
		for delay := crossRegionRoundTrip / 4; delay < 2*crossRegionRoundTrip; delay += crossRegionRoundTrip / 2 {
			t.Run(fmt.Sprintf("sizeBytes=%d/delay=%v", sizeBytes, delay), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					cluster.waitUntilReady()
					time.AfterFunc(delay, func() { cluster.isolateRegion(0) })
					startedAt := time.Now()
					_, uploadErr := cluster.uploadVideo(cluster.getSpareNode(0), 1, sizeBytes)
					isRefused := uploadErr != nil && !errors.Is(uploadErr, upload.ErrOutcomeUnknown)
					if duration := time.Since(startedAt); duration > 5*time.Second || delay < crossRegionRoundTrip && !isRefused {
						cluster.t.Errorf("err=%v duration=%v, expected an end within 5 s, and a refusal after a cut in the first round trip", uploadErr, duration)
					}
					time.Sleep(deletionDelay)
					ids, err := cluster.listVideos(cluster.getSpareNode(1), 10)
					if cluster.requireSuccess(err); isRefused && len(ids) > 0 {
						cluster.t.Errorf("videoCount=%d are listed after err=%v", len(ids), uploadErr)
					}
				})
			})
		}
	}
}

// The appends fail after 4 s, when too few candidates are left to issue an ID.
func TestRefusalAfterLateAppendFailureIsTimely(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		remoteHolders := cluster.getHolders(3, 4, 5, 6, 7, 8)
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.WriteReplica, remoteHolders...) })
		time.AfterFunc(4*time.Second, func() { cluster.crashNodes(remoteHolders...) })
		startedAt := time.Now()
		_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, streamedVideoBytes)
		isRefused := errors.Is(err, upload.ErrNotDurable) && !errors.Is(err, upload.ErrOutcomeUnknown)
		if duration := time.Since(startedAt); !isRefused || duration < 4*time.Second || duration > 5*time.Second {
			cluster.t.Errorf("err=%v duration=%v, expected a refusal after 4 to 5 s", err, duration)
		}
	})
}

// The blocked replica writes complete later, and the gateway may not live to delete them.
func TestRefusalNeedsStoredTombstones(t *testing.T) {
	for _, stalledRegionCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("stalledRegionCount=%d", stalledRegionCount), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.waitUntilReady()
				defer cluster.stallDisks(cluster.selectNodes(func(member *node) bool { return member.region < stalledRegionCount })...)()
				_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, smallVideoBytes)
				if !errors.Is(err, upload.ErrNotDurable) || !errors.Is(err, upload.ErrOutcomeUnknown) {
					cluster.t.Errorf("err=%v, expected ErrOutcomeUnknown", err)
				}
			})
		})
	}
}
