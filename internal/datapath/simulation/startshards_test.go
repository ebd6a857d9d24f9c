package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check that a cold video's first chunk comes from the reader's own region.

const startShardVideoBytes = 8 * videoid.ChunkBytes

// measureStart returns the time that the first chunk takes through a gateway of region, past every cache.
func (cluster *cluster) measureStart(region int, subject *video) time.Duration {
	cluster.t.Helper()
	time.Sleep(2 * rebuild.RetentionPeriod)
	startedAt := time.Now()
	_, err := cluster.readChunks(cluster.getHolder(region*cluster.width), subject, 1)
	cluster.requireSuccess(err)
	return time.Since(startedAt)
}

func (cluster *cluster) requireLocalStart(region int, subject *video) {
	cluster.t.Helper()
	if latency := cluster.measureStart(region, subject); latency >= crossRegionRoundTrip/2 {
		cluster.t.Errorf("region=%d: latency=%v", region, latency)
	}
}

func (cluster *cluster) getLocalStore(slot int) *localstore.Store {
	return cluster.getProcess(cluster.getHolder(slot)).dataPath.Local
}

// requireStartShards compares each start shard with the first shard of its source fragment.
func (cluster *cluster) requireStartShards(subject *video) {
	cluster.t.Helper()
	for slot := range cluster.getMap().GetAllSlots(0).All() {
		local := cluster.getLocalStore(slot)
		if source, exists := local.Network.GetCodec(0).FindStartShard(subject.id, slot); exists {
			part := wire.ShardRange{Range: wire.ChunkRange{ID: subject.id, Count: 1}, Fragment: source}
			expected, _, err := cluster.getLocalStore(source).ReadShards(part, localstore.DiskAccess{})
			cluster.requireSuccess(err)
			if actual, err := local.ReadStartShard(subject.id, slot); err != nil || !bytes.Equal(actual, expected) {
				cluster.t.Errorf("slot=%d has no correct start shard: %v", slot, err)
			}
		}
	}
}

// overwriteStartShard rewrites a fragment record behind its node's back. A nil startShard leaves it as
// release 0.1.0 stores it.
func (cluster *cluster) overwriteStartShard(slot int, subject *video, startShard []byte) {
	local := cluster.getLocalStore(slot)
	payload, err := local.ReadFragment(subject.id, slot)
	cluster.requireSuccess(err)
	cluster.requireSuccess(local.Blobs.Put([]blobstore.Record{{
		Key: localstore.GetFragmentKey(subject.id, slot), Profile: uint32(local.Network.GetCodec(0).GetProfile()),
		Payload: payload, Trailer: local.Network.GetCodec(0).GetTrailerParts(subject.id, slot, startShard),
	}})[0])
}

func TestColdStartStaysLocalWithAnyHolderStalled(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(startShardVideoBytes)
		for slot := range cluster.getMap().GetAllSlots(0).All() {
			stalled := cluster.getHolder(slot)
			cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards, stalled) })
			cluster.requireLocalStart(slot/cluster.width, cold)
		}
		cluster.setInterceptor(nil)
		defer cluster.isolateRegion(1)()
		cluster.requireLocalStart(0, cold)
	})
}

func TestColdStartUsesAnotherRegionWithTwoHoldersStalled(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold, stalled := cluster.createColdVideoOfSize(startShardVideoBytes), cluster.getHolders(2, 3)
		cluster.crashNodes(stalled[0])
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards, stalled[1]) })
		if latency := cluster.measureStart(0, cold); latency > 2*crossRegionRoundTrip {
			t.Errorf("latency=%v", latency)
		}
	})
}

func TestRepairAndHandoffKeepStartShards(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(startShardVideoBytes)
		// The sources of the affected start shards serve nothing, so no backfill can make up for a lost one.
		sources := cluster.getHolders(8, 1, 12)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadShards, sources...) })
		cluster.wipeNodes(cluster.getHolder(3))
		cluster.corruptRecords(cluster.getHolder(11), cold, fragmentRecords)
		cluster.drainNodes(cluster.getHolder(7))
		cluster.restoreNodes()
		cluster.waitForConvergence(0)
		cluster.requireStartShards(cold)
	})
}

func TestFragmentsOfOldReleaseGainStartShards(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold, deleted := cluster.createColdVideoOfSize(startShardVideoBytes), cluster.createColdVideoOfSize(startShardVideoBytes)
		failing := cluster.getHolder(13)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadShards, failing) })
		for slot := range cluster.getMap().GetAllSlots(0).All() {
			cluster.overwriteStartShard(slot, cold, nil)
			cluster.overwriteStartShard(slot, deleted, nil)
		}
		startedAt := time.Now()
		_, err := cluster.readChunks(cluster.getHolder(0), cold, 1)
		if latency := time.Since(startedAt); err != nil || latency < crossRegionRoundTrip || latency > crossRegionRoundTrip*5/2 {
			t.Errorf("without start shards: latency=%v err=%v", latency, err)
		}
		cluster.requireSuccess(cluster.deleteVideo(cluster.getHolder(0), deleted))
		time.Sleep(scrubInterval)
		if !cluster.getLocalStore(8).IsStartShardMissing(cold.id, 8) {
			t.Error("slot=8 has a start shard, although its source fails every read")
		}
		cluster.finishScenario()
		time.Sleep(time.Minute)
		cluster.requireStartShards(cold)
		for region := range clustermap.RegionCount {
			cluster.requireLocalStart(region, cold)
		}
		cluster.checkQuiescence(func() { time.Sleep(scrubInterval) })
	})
}

func TestWrongStartShardIsReplacedAndCostsNoFragment(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(startShardVideoBytes)
		startShard, err := cluster.getLocalStore(1).ReadStartShard(cold.id, 1)
		cluster.requireSuccess(err)
		startShard[0]++
		cluster.overwriteStartShard(1, cold, startShard)
		// Every remaining local shard is needed, and no repair can hide the loss of a fragment.
		cluster.crashNodes(cluster.getHolder(2))
		cluster.failSteps(func(current step) bool { return current.write != nil })
		cluster.measureStart(0, cold)
		time.Sleep(time.Second)
		cluster.requireRecords(cluster.getHolder(1), cold, 1<<1|markerRecord)
		cluster.setInterceptor(nil)
		cluster.measureStart(0, cold)
		cluster.finishScenario()
		time.Sleep(time.Minute)
		cluster.requireStartShards(cold)
	})
}

func TestRestOfColdVideoIsKnownToBeOutOfReach(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(startShardVideoBytes)
		hot, err := cluster.uploadVideo(cluster.getSpareNode(0), 2, startShardVideoBytes)
		cluster.requireSuccess(err)
		gateway := cluster.getProcess(cluster.getHolder(0))
		checkRest := func(subject *video) error { return gateway.dataPath.AdmitRange(gateway.ctx, subject.id, 0, 7) }
		cluster.requireSuccess(checkRest(cold))
		defer cluster.isolateRegion(0)()
		time.Sleep(time.Minute)
		if checkRest(cold) == nil {
			t.Error("the rest of the cold video counts as reachable")
		}
		cluster.requireSuccess(checkRest(hot))
		if readCount, err := cluster.readChunks(gateway.node, cold, 1); readCount > 0 || err == nil {
			t.Errorf("a whole read got readCount=%d chunks, expected a refusal", readCount)
		}
		time.Sleep(2 * rebuild.RetentionPeriod)
		startedAt := time.Now()
		if _, err := cluster.readSlice(gateway.node, cold, 0, 1); err != nil || time.Since(startedAt) >= crossRegionRoundTrip/2 {
			t.Errorf("a prefetch took latency=%v: %v", time.Since(startedAt), err)
		}
	})
}
