package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// pageCacheTime is how long a fragment stays in memory after its disk read.
const pageCacheTime = 500 * time.Millisecond

// hardDiskStore reads each fragment through a disk queue and one actuator.
type hardDiskStore struct {
	blobstore.Store
	accessTime  time.Duration
	queue       *diskqueue.Scheduler
	actuator    chan struct{}
	cachedPages sync.Map // From pageKey to a channel that the end of its disk read closes.
}

// pageKey separates the reads of diskqueue.ClassRepair, because a more urgent read overtakes one that is still queued.
type pageKey struct {
	blobstore.Key
	isRepair bool
}

func (settings *settings) wrapStore(store blobstore.Store) blobstore.Store {
	if settings.diskAccessTime == 0 {
		return store
	}
	return &hardDiskStore{Store: store, accessTime: settings.diskAccessTime, queue: diskqueue.NewScheduler(), actuator: make(chan struct{}, 1)}
}

func (store *hardDiskStore) GetDiskBacklog() time.Duration { return store.queue.GetBacklog() }

func (*hardDiskStore) TryReadPayload(blobstore.Key, uint32, []byte) bool { return false }

func (store *hardDiskStore) ReadRange(read blobstore.Range) ([]byte, *buffer.Buffer, error) {
	if read.Kind != blobstore.KindFragment || read.Length == 0 {
		return store.Store.ReadRange(read)
	}
	key := pageKey{read.Key, read.Class == diskqueue.ClassRepair}
	loaded, isCached := store.cachedPages.LoadOrStore(key, make(chan struct{}))
	if !isCached {
		request := diskqueue.Request{Class: read.Class, Position: read.ID.GetHash()}
		store.queue.BeginRequest(&request)
		store.actuator <- struct{}{}
		time.Sleep(store.accessTime)
		<-store.actuator
		store.queue.EndRequest(&request)
		close(loaded.(chan struct{}))
		time.AfterFunc(pageCacheTime, func() { store.cachedPages.Delete(key) })
	}
	<-loaded.(chan struct{})
	return store.Store.ReadRange(read)
}

// viewOutcomes has the sorted times until the first chunk or the refusal.
type viewOutcomes struct{ starts, refusals []time.Duration }

// offerViews starts whole views of videos in turn, at random times and gateways. Any failure but a refusal fails the test.
func (cluster *cluster) offerViews(videos []*video, viewsPerSecond float64, duration time.Duration) (outcomes viewOutcomes) {
	random := rand.New(rand.NewPCG(1, 1))
	var viewers sync.WaitGroup
	for index := range int(viewsPerSecond * duration.Seconds()) {
		time.Sleep(time.Duration(random.ExpFloat64() / viewsPerSecond * float64(time.Second)))
		id := videos[index%len(videos)].id
		// A region sees a video in every third pass, by when its resolver has dropped the chunks.
		gateways := cluster.listRegionNodes((int(id.GetHash()>>40) + index/len(videos)) % clustermap.RegionCount)
		gateway := cluster.getProcess(gateways[random.IntN(len(gateways))])
		viewers.Go(func() {
			startedAt := time.Now()
			stream := gateway.dataPath.OpenStream(id, id.GetChunkCount()-1, false)
			defer stream.Close()
			for chunkIndex := range id.GetChunkCount() {
				chunk, err := stream.ReadChunk(gateway.ctx, chunkIndex)
				switch {
				case chunkIndex == 0 && errors.Is(err, wire.ErrOverloaded):
					cluster.withLock(func() { outcomes.refusals = append(outcomes.refusals, time.Since(startedAt)) })
					return
				case err != nil:
					cluster.t.Errorf("a view failed at chunkIndex=%d: %v", chunkIndex, err)
					return
				case chunkIndex == 0:
					cluster.withLock(func() { outcomes.starts = append(outcomes.starts, time.Since(startedAt)) })
				}
				chunk.Release()
			}
		})
	}
	viewers.Wait()
	slices.Sort(outcomes.starts)
	slices.Sort(outcomes.refusals)
	time.Sleep(2 * rebuild.RetentionPeriod)
	return outcomes
}

func TestSaturatedHardDisksRefuseTheExcessAtOnce(t *testing.T) {
	t.Parallel()
	const accessTime, duration, videoCount = 50 * time.Millisecond, 6 * time.Second, 60
	const width, diskCount, readsPerView = 4, 12, 5
	const capacity = diskCount * int(duration/accessTime) / readsPerView
	hardDisks := settings{
		width: width, machinesPerRegion: width, nodesPerMachine: 1, groupCount: 1, halfLife: longHalfLife, diskAccessTime: accessTime,
	}
	runSimulation(t, hardDisks, func(cluster *cluster) {
		videos := make([]*video, videoCount)
		for index := range videos {
			uploaded, err := cluster.uploadVideo(cluster.getHolder(0), uint64(index), headVideoBytes)
			cluster.requireSuccess(err)
			cluster.requireSuccess(cluster.demoteVideo(cluster.getHolder(0), uploaded))
			videos[index] = uploaded
		}
		overload := cluster.offerViews(videos, 1.5*float64(capacity)/duration.Seconds(), duration)
		if len(overload.starts) < capacity*3/4 || len(overload.refusals) == 0 {
			t.Fatalf("viewCount=%d refusalCount=%d capacity=%d", len(overload.starts), len(overload.refusals), capacity)
		}
		p90Start, medianRefusal := overload.starts[len(overload.starts)*9/10], overload.refusals[len(overload.refusals)/2]
		if p90Start > 15*accessTime || medianRefusal > accessTime {
			t.Errorf("p90Start=%v medianRefusal=%v", p90Start, medianRefusal)
		}
		if later := cluster.offerViews(videos, 2, duration); len(later.refusals) > 0 {
			t.Errorf("refusalCount=%d after the overload", len(later.refusals))
		}
	})
}

func TestWholeBatchCountsInTheDiskBacklog(t *testing.T) {
	t.Parallel()
	const accessTime, videoCount = 10 * time.Millisecond, 12
	hardDisks := getScenarioSettings()
	hardDisks.diskAccessTime = accessTime
	runSimulation(t, hardDisks, func(cluster *cluster) {
		var request wire.ReadShardsRequest
		for index := range videoCount {
			uploaded, err := cluster.uploadVideo(cluster.getHolder(0), uint64(index), smallVideoBytes)
			cluster.requireSuccess(err)
			cluster.requireSuccess(cluster.demoteVideo(cluster.getHolder(0), uploaded))
			request.Ranges = append(request.Ranges, wire.ShardRange{Range: wire.ChunkRange{ID: uploaded.id, Count: 1}})
		}
		backlogs := make(chan time.Duration, 1)
		time.AfterFunc(accessTime*3/2, func() { backlogs <- cluster.getLocalStore(0).Blobs.GetDiskBacklog() })
		view := cluster.getProcess(cluster.getHolder(0)).dataPath.Network.GetView()
		response, err := peer.Call(cluster.ctx, view, view.Self, wire.ReadShards, &request, peer.Options{})
		cluster.requireSuccess(err)
		defer response.Release()
		isMissing := func(result wire.ShardResult) bool { return len(result.Shards) == 0 }
		// One read has ended, and two are in the device.
		if backlog := <-backlogs; backlog != (videoCount-3)*accessTime || slices.ContainsFunc(response.Results, isMissing) {
			t.Errorf("backlog=%v isShardMissing=%t", backlog, slices.ContainsFunc(response.Results, isMissing))
		}
	})
}
