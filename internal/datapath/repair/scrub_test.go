package repair

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// scrubbedStore records the keys that were verified. Its stalledMethod fails during 3 s of every 10.
type scrubbedStore struct {
	blobstore.Store
	stalledMethod string
	verifiedKeys  sync.Map
}

func (store *scrubbedStore) isStalled(method string) bool {
	return method == store.stalledMethod && time.Now().Second()%10 >= 7
}

func (store *scrubbedStore) ListEntries(group uint32, after videoid.ID, limit int) ([]blobstore.Entry, error) {
	if store.isStalled("ListEntries") {
		return nil, blobstore.ErrStalled
	}
	return store.Store.ListEntries(group, after, limit)
}

func (store *scrubbedStore) Verify(key blobstore.Key) error {
	if store.isStalled("Verify") {
		return blobstore.ErrStalled
	}
	store.verifiedKeys.Store(key, true)
	return store.Store.Verify(key)
}

type scrubbedMap struct{ *clustermap.Map }

func (source scrubbedMap) GetMap() *clustermap.Map { return source.Map }
func (source scrubbedMap) WithMap(action func(*clustermap.Map) error) error {
	return action(source.Map)
}
func (scrubbedMap) CatchUp(context.Context, string, clustermap.Epoch) error { return nil }

func TestScrubVerifiesEveryRecordWithinInterval(t *testing.T) {
	for _, stalledMethod := range []string{"none", "ListEntries", "Verify"} {
		t.Run("stalledMethod="+stalledMethod, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const width, videoCount = 4, 100
				store := &scrubbedStore{Store: memorystore.New(memorystore.Options{}), stalledMethod: stalledMethod}
				clusterMap, logger := placementtest.CreateMap(t, width, width), slog.New(slog.DiscardHandler)
				var records []blobstore.Record
				for index := range videoCount {
					id, content := videotest.GenerateVideo(uint64(index), uint32(index%len(clusterMap.Groups)), 100)
					records = append(records, blobstore.Record{Key: localstore.GetReplicaKey(id), Payload: content})
				}
				putErr := errors.Join(store.Put(records)...)
				local, err := localstore.Open(localstore.Options{
					Blobs: store, Network: peer.NewNetwork(t.Context(), 0, scrubbedMap{clusterMap}, nil),
					Logger: logger, OnDeletion: func([]videoid.ID) {},
				})
				if err := errors.Join(putErr, err); err != nil {
					t.Fatal(err)
				}
				repairer := &Repairer{
					Options: Options{Local: local, ScrubInterval: time.Minute, Logger: logger}, scrubbedCount: prometheus.NewCounter(prometheus.CounterOpts{}),
				}
				ctx, cancel := context.WithTimeout(t.Context(), repairer.ScrubInterval)
				defer cancel()
				repairer.runScrub(ctx)
				for _, record := range records {
					if _, isVerified := store.verifiedKeys.Load(record.Key); !isVerified {
						t.Fatalf("%s was not verified", record.GetLabel())
					}
				}
			})
		})
	}
}

// growingStore has a further segment after each one, as a log that grows faster than it is scrubbed.
type growingStore struct {
	blobstore.Store
	cycleCount atomic.Int64
}

func (*growingStore) CountVolumes() int { return 1 }

func (store *growingStore) ScrubSegment(_ int, after uint32, maxShare float64) (blobstore.ScrubResult, error) {
	const share = 0.001
	if maxShare < share {
		return blobstore.ScrubResult{Cursor: after}, nil
	}
	if after == 0 {
		store.cycleCount.Add(1)
	}
	return blobstore.ScrubResult{Cursor: after + 1, Share: share}, nil
}

func TestScrubReturnsToOldSegmentsOfGrowingLogAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, intervalCount, restartsPerInterval = 24 * time.Hour, 4, 3
		store := &growingStore{Store: memorystore.New(memorystore.Options{})}
		for range intervalCount * restartsPerInterval {
			repairer := &Repairer{
				Options:       Options{Local: &localstore.Store{Options: localstore.Options{Blobs: store}}, ScrubInterval: interval},
				scrubbedCount: prometheus.NewCounter(prometheus.CounterOpts{}),
			}
			ctx, cancel := context.WithTimeout(t.Context(), interval/restartsPerInterval)
			repairer.runScrub(ctx)
			cancel()
		}
		if cycleCount := store.cycleCount.Load(); cycleCount <= intervalCount {
			t.Errorf("cycleCount=%d have begun in intervalCount=%d, expected more", cycleCount, intervalCount)
		}
	})
}
