package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
)

var errClosed = fmt.Errorf("store is closed: %w", blobstore.ErrUnavailable)

// DiskStore is the Store on directories.
type DiskStore struct {
	options    Options
	specs      []volumeSpec
	logger     *slog.Logger
	metrics    *metrics
	blockCache *pebble.Cache
	buffers    buffer.Pool
	workers    workers.Pool

	volumes    atomic.Pointer[volumeSet]
	joining    atomic.Pointer[attachment]    // nil unless a volume is being reconciled with volumes
	joinMutex  sync.Mutex                    // held while joining is set
	overfull   atomic.Pointer[overfullState] // see CanStoreFragments
	locks      *videoLocks
	state      nodeState
	fileValues fileValueTable
	reserve    reserve.Arbiter

	reclamationTimedOutAt atomic.Pointer[time.Time] // see retryTombstones

	// mutationGate is shared by mutations, and exclusive in Close.
	mutationGate sync.RWMutex

	lifecycleMutex      sync.Mutex // orders failureHandlers.Go with Open's end and Close's start
	isServing           bool
	isClosed            atomic.Bool
	closed              chan struct{} // closed once isClosed is set
	failureHandlers     sync.WaitGroup
	gcPercent           atomic.Int32 // the last argument of Options.SetGCPercent
	rebuildCount        atomic.Int32
	abandonedIndexCount atomic.Int32
	maxStallDuration    atomic.Int64
}

var _ blobstore.Store = (*DiskStore)(nil)

// Open opens the formatted directories and never formats. An empty, unmounted, foreign or unreadable
// directory is a failed volume, and the others serve. With no usable volume, the error wraps the cause
// for each, such as ErrUnformatted or ErrForeign.
func Open(options Options) (*DiskStore, error) {
	specs, err := options.listVolumeSpecs()
	if err != nil {
		return nil, err
	}
	if options.OnLoss == nil {
		options.OnLoss = func([]blobstore.Key) {}
	}
	if options.OnVolumeChange == nil {
		options.OnVolumeChange = func() {}
	}
	store := &DiskStore{
		options: options, specs: specs, locks: newVideoLocks(), closed: make(chan struct{}),
		logger:     cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		blockCache: pebble.NewCache(indexdb.BlockCacheBytes),
		fileValues: fileValueTable{values: map[string]*fileValue{}},
	}
	store.SetMaxStallDuration(options.MaxStallDuration)
	for volumeIndex, spec := range specs {
		spec.monitor.OnStall = func(duration time.Duration) { store.handleStall(volumeIndex, duration) }
	}
	store.metrics = newMetrics(store.GetUsage, store.ListDisks)
	store.metrics.addGauge("erasure_overdue_volumes", "Volumes that may keep deleted bytes beyond delete.erase_within.", nil, store.countOverdueVolumes)
	store.metrics.addReadCounters(specs)
	deadline := time.Now().Add(options.MaxStartDelay)
	late, err := store.openVolumes()
	if err == nil && options.Registerer != nil {
		err = options.Registerer.Register(store.metrics)
	}
	joined := store.startServing(late)
	if err != nil {
		store.options.Registerer = nil // It would unregister the collector that conflicts with this one.
		return nil, fmt.Errorf("open store: %w", errors.Join(err, store.Close()))
	}
	_ = diskmonitor.WaitUnlessStalled(joined, func() error { return store.checkStartDeadline(deadline) }) // They go on joining.
	store.moveSnapshotsToFiles()
	store.repairValueFiles()
	return store, nil
}

func (store *DiskStore) newVolume(volumeIndex int) *volume {
	return &volume{
		volumeSpec: store.specs[volumeIndex], blockCache: store.blockCache, buffers: &store.buffers, metrics: store.metrics,
		onFailure: store.startFailureHandler, failed: make(chan struct{}), workers: &store.workers, isStoreClosed: &store.isClosed,
		erasureDelay: store.options.drawErasureDelay(),
		valueCopies:  map[string]*valueCopy{},
	}
}

func (store *DiskStore) getVolumes() (*volumeSet, error) {
	if store.isClosed.Load() {
		return nil, errClosed
	}
	return store.volumes.Load(), nil
}

func (store *DiskStore) reportLoss(keys []blobstore.Key, cause error) {
	store.metrics.corruptRecordCount.Add(float64(len(keys)))
	store.logger.Warn("removed corrupt records", "record_count", len(keys), "first_record", keys[0].GetLabel(), "cause", cause)
	store.options.OnLoss(keys)
}

// Close waits for writes in progress, writes a checkpoint and unlocks the directories.
// It gives up on a stalled disk. Later calls of the store return ErrUnavailable.
func (store *DiskStore) Close() error {
	store.lifecycleMutex.Lock()
	store.isServing = false
	wasClosed := store.isClosed.Swap(true)
	store.lifecycleMutex.Unlock()
	if wasClosed {
		return nil
	}
	close(store.closed)
	if store.options.Registerer != nil {
		store.options.Registerer.Unregister(store.metrics)
	}
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = store.flushAndClose()
	}()
	closedAt := time.Now()
	if err := diskmonitor.WaitUnlessStalled(done, func() error { return store.volumes.Load().checkBlockedSince(closedAt) }); err != nil {
		return fmt.Errorf("close store: %w", err)
	}
	return err
}

func (store *DiskStore) flushAndClose() error {
	store.failureHandlers.Wait()
	for _, volume := range store.volumes.Load().volumes {
		volume.maintenance.stop()
	}
	store.mutationGate.Lock()
	defer store.mutationGate.Unlock()
	var err error
	set := store.volumes.Load()
	for range 2 { // The second checkpoints store the end of the requests.
		for _, volume := range set.listHealthy() {
			// Without space for the checkpoint, the next Open replays the tail.
			if checkpointErr := volume.writeCheckpoint(); !errors.Is(checkpointErr, blobstore.ErrFull) {
				err = errors.Join(err, checkpointErr)
			}
		}
		set.endDropRequests()
	}
	return errors.Join(err, store.closeVolumes())
}

func (store *DiskStore) closeVolumes() (err error) {
	for _, volume := range store.volumes.Load().volumes {
		wasHealthy := volume.isHealthy()
		if closeErr := volume.close(); wasHealthy {
			err = errors.Join(err, closeErr)
		}
	}
	store.blockCache.Unref()
	store.workers.Close()
	return err
}
