package simulation

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These tests combine a slow holder with a second fault, and require progress while both last.

func isWrite(current step, targets ...*node) bool {
	return current.write != nil && !current.write.IsApplied && slices.Contains(targets, current.process.node)
}

func (cluster *cluster) delayWrites(delay time.Duration, targets ...*node) {
	cluster.delaySteps(delay, func(current step) bool { return isWrite(current, targets...) })
}

func (cluster *cluster) requireReleaseWithin(timeout time.Duration, videos ...*video) {
	cluster.t.Helper()
	hasReplica := func(subject *video) bool { return cluster.getRecords(cluster.getHolder(0), subject)&replicaRecord != 0 }
	for startedAt := time.Now(); slices.ContainsFunc(videos, hasReplica); time.Sleep(100 * time.Millisecond) {
		if time.Since(startedAt) > timeout {
			cluster.t.Fatalf("a replica remains after timeout=%v", timeout)
		}
	}
}

func TestUploadWithSlowHolderAndSecondFault(t *testing.T) {
	const writeDelay = 2500 * time.Millisecond
	testCases := map[string]struct {
		crashedSlots, slowSlots []int
		isSlowHolderNeeded      bool
	}{
		"dead region":                  {[]int{6, 7, 8}, []int{4}, true},
		"dead region, slow forwarder":  {[]int{6, 7, 8}, []int{3}, true},
		"dead region, slow region":     {[]int{6, 7, 8}, []int{3, 4, 5}, true},
		"dead machine":                 {[]int{7}, []int{4}, false},
		"slow region":                  {nil, []int{3, 4, 5}, false},
		"dead machine and slow region": {[]int{7}, []int{3, 4, 5}, true},
	}
	for name, testCase := range testCases {
		for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
			t.Run(fmt.Sprintf("%s/sizeBytes=%d", name, sizeBytes), func(t *testing.T) {
				simulateScenario(t, func(cluster *cluster) {
					cluster.crashNodes(cluster.getHolders(testCase.crashedSlots...)...)
					time.Sleep(10 * time.Second)
					cluster.delayWrites(writeDelay, cluster.getHolders(testCase.slowSlots...)...)
					maxDuration := writeDelay * 3 / 4
					if testCase.isSlowHolderNeeded {
						maxDuration = writeDelay + time.Second
					}
					for range 3 {
						cluster.requireUploadWithin(maxDuration, sizeBytes)
					}
					cluster.finishScenario()
				})
			})
		}
	}
}

// A write that arrives during another's commit takes as long as both.
func TestUploadOutlastsTimeoutOfNeededHolder(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(10 * time.Second)
		cluster.delayWrites(5*time.Second, cluster.getHolder(4))
		cluster.requireUploadWithin(10*time.Second, smallVideoBytes)
		cluster.finishScenario()
	})
}

func TestUploadsFinishOnFullLink(t *testing.T) {
	for sizeBytes, uploadCount := range map[int]int{250_000: 48, streamedVideoBytes: 16} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				const bytesPerSecond = 2 << 20
				cluster.limitLinks(bytesPerSecond)
				defer cluster.limitLinks(0)
				linkTime := time.Duration(sizeBytes*uploadCount) * time.Second / bytesPerSecond
				var clients sync.WaitGroup
				for range uploadCount {
					clients.Go(func() { cluster.requireUploadWithin(linkTime*11/10, sizeBytes) })
				}
				clients.Wait()
			})
		})
	}
}

func TestDemotionWithSlowHolderAndSecondFault(t *testing.T) {
	// Slots 5, 6 and 14 hold only fragments, and slot 9 encodes for its region.
	testCases := map[string]struct {
		crashedSlots, slowSlots, fullSlots []int
		delay                              time.Duration
	}{
		"dead machine":                {crashedSlots: []int{14}, slowSlots: []int{5}, delay: 1500 * time.Millisecond},
		"dead machine, same region":   {crashedSlots: []int{6}, slowSlots: []int{5}, delay: 1500 * time.Millisecond},
		"dead machine, slower holder": {crashedSlots: []int{14}, slowSlots: []int{5}, delay: 2500 * time.Millisecond},
		"dead machine, slow encoder":  {crashedSlots: []int{5}, slowSlots: []int{9}, delay: 1500 * time.Millisecond},
		"two slow holders":            {slowSlots: []int{5, 14}, delay: 1500 * time.Millisecond},
		"full disk":                   {fullSlots: []int{14}, slowSlots: []int{5}, delay: 1500 * time.Millisecond},
	}
	for name, testCase := range testCases {
		for _, isForced := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isForced=%t", name, isForced), func(t *testing.T) {
				t.Parallel()
				settings := getScenarioSettings()
				if settings.width, settings.machinesPerRegion = 9, 10; !isForced {
					settings.halfLife = 2 * time.Second
				}
				runSimulation(t, settings, func(cluster *cluster) {
					subject := cluster.createHotVideo()
					slow, full := cluster.getHolders(testCase.slowSlots...), cluster.getHolders(testCase.fullSlots...)
					cluster.crashNodes(cluster.getHolders(testCase.crashedSlots...)...)
					var encodeCount atomic.Int32
					cluster.setInterceptor(func(current step) error {
						switch {
						case isRequest(current, wire.Encode):
							encodeCount.Add(1)
						case isWrite(current, full...):
							return blobstore.ErrFull
						case isWrite(current, slow...), isRequest(current, wire.Inspect, slow...):
							time.Sleep(testCase.delay)
						}
						return nil
					})
					if isForced {
						cluster.requireSuccessWithin(15*time.Second, func() error { return cluster.demoteVideo(cluster.getSpareNode(0), subject) })
					}
					cluster.requireReleaseWithin(20*time.Second, subject)
					if maxCount := int32(2 * 3); encodeCount.Load() > maxCount {
						t.Errorf("encodeCount=%d, maxCount=%d", encodeCount.Load(), maxCount)
					}
					cluster.setInterceptor(nil)
				})
			})
		}
	}
}

func TestSlowHolderReleasesItsOwnReplica(t *testing.T) {
	for _, slot := range []int{0, 4} {
		settings := getScenarioSettings()
		settings.halfLife = 2 * time.Second
		runSimulation(t, settings, func(cluster *cluster) {
			subject, slow := cluster.createHotVideo(), cluster.getHolder(slot)
			time.Sleep(time.Second)
			cluster.delayWrites(2500*time.Millisecond, slow)
			time.Sleep(time.Minute)
			cluster.requireRecords(slow, subject, markerRecord|1<<slot)
			cluster.finishScenario()
		})
	}
}

// A disk that takes 1.5 s per record cannot finish one batch of all these videos before its call times out.
func TestSlowHolderClearsBacklogInSmallerBatches(t *testing.T) {
	t.Run("partly due", func(t *testing.T) { checkSlowHolderClearsBacklog(t, 0) })
	t.Run("all due", func(t *testing.T) { checkSlowHolderClearsBacklog(t, 10*time.Second) })
}

func checkSlowHolderClearsBacklog(t *testing.T, resumeDelay time.Duration) {
	settings := getScenarioSettings()
	settings.halfLife = 2 * time.Second
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.setDemotionPaused(true)
		videos, slow := make([]*video, 48), cluster.getHolder(0)
		for index := range videos {
			videos[index] = cluster.createHotVideo()
		}
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, slow) && current.write.Keys[0].Kind == blobstore.KindCommitMarker {
				time.Sleep(time.Duration(len(current.write.Keys)) * 1500 * time.Millisecond)
			}
			return nil
		})
		time.Sleep(resumeDelay)
		cluster.setDemotionPaused(false)
		cluster.requireReleaseWithin(4*time.Minute, videos...)
		cluster.setInterceptor(nil)
	})
}

// A stripe needs all three regions, so the demotion starts when the region returns, although the holder is still slow.
func TestDemotionWithSlowHolderResumesAfterDeadRegion(t *testing.T) {
	settings := getScenarioSettings()
	settings.halfLife = 2 * time.Second
	runSimulation(t, settings, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.crashNodes(cluster.getHolders(6, 7, 8)...)
		cluster.delayWrites(1500*time.Millisecond, cluster.getHolder(5))
		time.Sleep(time.Minute)
		if records := cluster.getRecords(cluster.getHolder(0), subject); records&(replicaRecord|markerRecord) != replicaRecord {
			t.Errorf("records=%v while a region is down, expected an uncommitted replica", records)
		}
		cluster.startNodes(cluster.getHolders(6, 7)...)
		cluster.requireReleaseWithin(30*time.Second, subject)
		cluster.finishScenario()
	})
}
