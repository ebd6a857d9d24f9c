package simulation

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// repairFirstFragment wipes the holder of slot 0 after prepare, checks what repair writes there, and returns
// the bytes that crossed regions per repaired byte of the fragment and its head.
func (cluster *cluster) repairFirstFragment(prepare func(subject *video)) float64 {
	subject := cluster.createColdVideoOfSize(wire.MaxRangeChunks*videoid.ChunkBytes + 1000)
	expected, err := cluster.getLocalStore(0).ReadFragment(subject.id, 0)
	cluster.requireSuccess(err)
	prepare(subject)
	cluster.wipeNodes(cluster.getHolder(0))
	cluster.limitLinks(1 << 30)
	cluster.startNodes(cluster.getHolder(0))
	cluster.waitForFragments(cluster.getHolder(0), []videoid.ID{subject.id}, 1, 5*time.Second)
	crossRegionBytes := cluster.getCrossRegionBytes()
	if actual, err := cluster.getLocalStore(0).ReadFragment(subject.id, 0); err != nil || !bytes.Equal(actual, expected) {
		cluster.fail(subject, "the repaired fragment differs from the encoded one: err=%v", err)
	}
	if len(cluster.listRunningNodes()) < len(cluster.listNodes()) {
		cluster.finishScenario()
	}
	cluster.requireHeads(subject)
	return float64(crossRegionBytes) / float64(len(expected)+len(cluster.getLocalStore(0).ReadHead(subject.id, 0)))
}

func TestRepairSendsOneFragmentAcrossRegions(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		if ratio := cluster.repairFirstFragment(func(*video) {}); ratio > 1.3 {
			t.Errorf("crossRegionBytesPerRepairedByte=%.2f, expected at most 1.3", ratio)
		}
	})
}

// Decoding would move 15 fragments, and a relay in the wiped region 8.
func TestFirstNodeOfWipedRegionReceivesOnlySums(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 9, 10
	runSimulation(t, settings, func(cluster *cluster) {
		ratio := cluster.repairFirstFragment(func(*video) {
			cluster.wipeNodes(cluster.listRegionNodes(0)...)
			time.Sleep(2 * downTimeout)
		})
		if ratio > 4 {
			t.Errorf("crossRegionBytesPerRepairedByte=%.2f, expected at most 4", ratio)
		}
	})
}

func TestRepairDecodesWithoutRelays(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.repairFirstFragment(func(*video) {
			cluster.failSteps(func(current step) bool { return current.method == uint8(wire.SumShards) })
		})
	})
}

// The wrong fragment has a valid checksum, so only the control sum reveals it.
func TestRepairDoesNotSpreadWrongFragment(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.repairFirstFragment(func(subject *video) {
			const slot = 2 // A source of the sums, which leave out one holder of its region.
			local := cluster.getLocalStore(slot)
			payload, err := local.ReadFragment(subject.id, slot)
			cluster.requireSuccess(err)
			payload = bytes.Clone(payload)
			payload[len(payload)/2]++
			record := blobstore.Record{Key: localstore.GetFragmentKey(subject.id, slot), Profile: uint32(local.Network.GetCodec(0).GetProfile()), Payload: payload}
			cluster.requireSuccess(local.Blobs.Put([]blobstore.Record{record})[0])
		})
	})
}

// Its two primaries lack the video, and the third candidates of both other regions hand it off to them.
func TestReturningRegionFetchesEachVideoOnce(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const sizeBytes = 8 * videoid.ChunkBytes
		heal := cluster.isolateRegion(0)
		time.Sleep(5 * time.Second)
		subject, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, sizeBytes)
		cluster.requireSuccess(err)
		time.Sleep(5 * time.Second)
		cluster.limitLinks(1 << 20)
		heal()
		time.Sleep(15 * time.Second)
		for _, primary := range cluster.getHolders(0, 1) {
			cluster.requireRecords(primary, subject, replicaRecord)
		}
		if crossRegionBytes := cluster.getCrossRegionBytes(); crossRegionBytes > sizeBytes*11/10 {
			t.Errorf("crossRegionBytes=%d for sizeBytes=%d", crossRegionBytes, sizeBytes)
		}
	})
}

func TestRepairAvoidsSlowSourcesAndRelays(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 9, 10
	runSimulation(t, settings, func(cluster *cluster) {
		subject, target := cluster.createColdVideoOfSize(4*videoid.ChunkBytes), cluster.getHolder(0)
		slowNodes := cluster.getHolders(4, 5, 13, 14, 22, 23)
		cluster.wipeNodes(target)
		var slowCallCount atomic.Int64
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.SumShards, slowNodes...) || isRequest(current, wire.ReadShards, slowNodes...) {
				slowCallCount.Add(1)
			}
			return nil
		})
		cluster.startNodes(target)
		for _, slow := range slowNodes {
			cluster.getProcess(target).dataPath.Network.GetView().RecordFailedRead(slow.index)
		}
		cluster.waitForFragments(target, []videoid.ID{subject.id}, 1, 5*time.Second)
		if count := slowCallCount.Load(); count > 0 {
			t.Errorf("slowCallCount=%d, expected no read or sum on a slow node", count)
		}
	})
}
