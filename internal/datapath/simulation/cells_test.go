package simulation

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check the limits on the messages of a large or a congested cell.

// simulateCell runs scenario on one cell. Additions of 8 nodes per region are too small to form another.
func simulateCell(t *testing.T, nodesPerRegion int, scenario func(*cluster)) {
	t.Helper()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 5, 8 // At width 3 the local fragments suffice.
	runSimulation(t, settings, func(cluster *cluster) {
		for first := settings.machinesPerRegion; first < nodesPerRegion; first += settings.machinesPerRegion {
			var change placement.Change
			for _, region := range cluster.getMap().Regions {
				for index := first; index < first+settings.machinesPerRegion; index++ {
					change.Add = append(change.Add, describeNode(region, index, index))
				}
			}
			cluster.requireSuccess(cluster.changeMap(change))
			cluster.startNodes(cluster.selectNodes(func(member *node) bool { return member.process == nil })...)
		}
		if cellCount := cluster.getMap().GetCellCount(); cellCount != 1 {
			t.Fatalf("cellCount=%d", cellCount)
		}
		time.Sleep(time.Minute)
		scenario(cluster)
	})
}

type stepRecord struct {
	node    *node
	elapsed time.Duration
}

// recordSteps returns the selected steps that happen during action.
func (cluster *cluster) recordSteps(isSelected func(step) bool, action func()) []stepRecord {
	var mutex sync.Mutex
	var records []stepRecord
	startedAt := time.Now()
	cluster.setInterceptor(func(current step) error {
		if isSelected(current) {
			mutex.Lock()
			defer mutex.Unlock()
			records = append(records, stepRecord{current.process.node, time.Since(startedAt)})
		}
		return nil
	})
	action()
	cluster.setInterceptor(nil)
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(records)
}

func TestSmallRebuildsShareMessagesOnlyInSmallCell(t *testing.T) {
	t.Parallel()
	const videoCount, remoteShardCount = 20, 2
	for nodesPerRegion, expectsSharing := range map[int]bool{24: true, 32: false} {
		simulateCell(t, nodesPerRegion, func(cluster *cluster) {
			var colds []*video
			for range videoCount {
				colds = append(colds, cluster.createColdVideo())
			}
			isRemoteRead := func(current step) bool { return isRequest(current, wire.ReadShards) && current.process.region != 0 }
			requests := cluster.recordSteps(isRemoteRead, func() {
				var clients sync.WaitGroup
				for _, cold := range colds {
					clients.Go(func() { requireReadWithin(cluster, cluster.getSpareNode(0), cold, 150*time.Millisecond) })
				}
				clients.Wait()
			})
			if isShared := len(requests) < videoCount*remoteShardCount/4; isShared != expectsSharing {
				t.Errorf("nodesPerRegion=%d: requestCount=%d for videoCount=%d", nodesPerRegion, len(requests), videoCount)
			}
		})
	}
}

func TestRequestedRoundsAreSpreadOnlyInLargeCell(t *testing.T) {
	t.Parallel()
	for nodesPerRegion, expectsSpread := range map[int]bool{8: false, 32: true} {
		simulateCell(t, nodesPerRegion, func(cluster *cluster) {
			holders := cluster.getHolders(slices.Collect(cluster.getMap().GetAllSlots(0).All())...)
			spare := cluster.getSpareNode(0)
			isAnswer := func(current step) bool { return isResponse(current, wire.Summarize, current.process.node) }
			answers := cluster.recordSteps(isAnswer, func() {
				for _, member := range holders {
					cluster.getProcess(member).dataPath.HandleRecovery(spare.name)
				}
				time.Sleep(7 * time.Second)
			})
			immediateCount := 0
			for _, member := range holders {
				index := slices.IndexFunc(answers, func(answer stepRecord) bool { return answer.node == member })
				if index < 0 {
					t.Fatalf("nodesPerRegion=%d: node=%s ran no round", nodesPerRegion, member.name)
				}
				if answers[index].elapsed < 1200*time.Millisecond {
					immediateCount++
				}
			}
			if isSpread := immediateCount < len(holders); isSpread != expectsSpread {
				t.Errorf("nodesPerRegion=%d: immediateCount=%d holderCount=%d", nodesPerRegion, immediateCount, len(holders))
			}
		})
	}
}

// However many rounds are requested, the next starts a second after the end of the last, or 10 s after it under congestion.
func TestRequestedRoundsAreCoalescedAndBackOff(t *testing.T) {
	for answerDelay, expectedCounts := range map[time.Duration][2]int{100 * time.Millisecond: {48, 54}, time.Second: {5, 8}} {
		t.Run(answerDelay.String(), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				const duration, requestInterval = time.Minute, 50 * time.Millisecond
				const peerCount = clustermap.RegionCount*clustermap.CandidateCount - 1
				owner, answerCount := cluster.getHolder(0), 0
				cluster.delaySteps(answerDelay, func(current step) bool {
					isAnswer := isResponse(current, wire.Summarize, owner)
					if isAnswer {
						cluster.withLock(func() { answerCount++ })
					}
					return isAnswer
				})
				for range duration / requestInterval {
					cluster.getProcess(owner).dataPath.HandleRecovery(cluster.getSpareNode(0).name)
					time.Sleep(requestInterval)
				}
				cluster.withLock(func() {
					if roundCount := answerCount / peerCount; roundCount < expectedCounts[0] || roundCount > expectedCounts[1] {
						t.Errorf("roundCount=%d in duration=%v, expected %d to %d", roundCount, duration, expectedCounts[0], expectedCounts[1])
					}
				})
			})
		})
	}
}
