package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

var errClosed = fmt.Errorf("store is closed: %w", ErrUnavailable)

// DiskStore is the Store on directories.
type DiskStore struct {
	options    Options
	specs      []volumeSpec
	logger     *slog.Logger
	metrics    *metrics
	blockCache *pebble.Cache

	volumes atomic.Pointer[volumeSet]
	locks   *videoLocks
	state   nodeState
	reserve reserveArbiter

	// mutationGate is shared by mutations, and exclusive while the set of volumes changes.
	mutationGate sync.RWMutex

	lifecycleMutex  sync.Mutex // orders failureHandlers.Go with Open's end and Close's start
	isServing       bool
	isClosed        atomic.Bool
	failureHandlers sync.WaitGroup
	rebuildCount    atomic.Int32
}

var _ Store = (*DiskStore)(nil)

// Open opens the formatted directories and never formats. An empty, unmounted, foreign or unreadable
// directory is a failed volume, and the others serve. With no usable volume, the error wraps the cause
// for each, such as ErrUnformatted or ErrForeign.
func Open(options Options) (*DiskStore, error) {
	specs, err := options.listVolumeSpecs()
	if err != nil {
		return nil, err
	}
	if options.OnLoss == nil {
		options.OnLoss = func([]Key) {}
	}
	if options.OnReturn == nil {
		options.OnReturn = func() {}
	}
	store := &DiskStore{
		options: options, specs: specs, locks: newVideoLocks(),
		logger:     cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		blockCache: pebble.NewCache(blockCacheBytes),
	}
	for volumeIndex, spec := range specs {
		spec.monitor.OnStall = func(duration time.Duration) { store.handleStall(volumeIndex, duration) }
	}
	store.metrics = newMetrics(store.GetUsage, store.ListDisks)
	store.metrics.addGauge("erasure_overdue_volumes", "Volumes that may keep deleted bytes beyond delete.erase_within.", nil, store.countOverdueVolumes)
	err = store.openVolumes()
	if err == nil && options.Registerer != nil {
		err = options.Registerer.Register(store.metrics)
	}
	if err != nil {
		return nil, fmt.Errorf("open store: %w", errors.Join(err, store.closeVolumes()))
	}
	store.lifecycleMutex.Lock()
	defer store.lifecycleMutex.Unlock()
	store.isServing = true
	for _, volume := range store.volumes.Load().volumes {
		store.startVolume(volume)
	}
	return store, nil
}

func (store *DiskStore) openVolumes() error {
	set := &volumeSet{volumes: make([]*volume, len(store.specs)), fastCount: len(store.options.FastDirectories)}
	recoveries := make([]recovery, len(store.specs))
	var openers sync.WaitGroup
	for volumeIndex := range store.specs {
		openers.Go(func() { set.volumes[volumeIndex], recoveries[volumeIndex] = store.openVolume(volumeIndex, nil) })
	}
	openers.Wait()
	store.volumes.Store(set)

	store.state.loadDocument(set.listHealthy())

	var failures []error
	var suspectIDs []videoid.ID
	hasLostRecords := false
	for volumeIndex, volume := range set.volumes {
		failures = append(failures, volume.checkHealthy())
		suspectIDs = append(suspectIDs, recoveries[volumeIndex].suspectIDs...)
		hasLostRecords = hasLostRecords || recoveries[volumeIndex].hasLostRecords && store.state.isMember(volume)
	}
	if set.countHealthy() == 0 {
		return fmt.Errorf("no usable volume: %w", errors.Join(failures...))
	}
	if hasLostRecords {
		if err := store.state.resetValues(); err != nil {
			return err
		}
	}
	store.reconcileOrWarn(set, suspectIDs, !store.state.isMembershipCurrent(set))
	return store.state.recordMembership(set)
}

func (store *DiskStore) newVolume(volumeIndex int) *volume {
	return &volume{
		volumeSpec: store.specs[volumeIndex], blockCache: store.blockCache, metrics: store.metrics,
		onFailure: store.startFailureHandler, failed: make(chan struct{}),
	}
}

// openVolume returns a failed volume if it cannot be opened.
func (store *DiskStore) openVolume(volumeIndex int, indexErr error) (*volume, recovery) {
	volume := store.newVolume(volumeIndex)
	result, err := volume.open(indexErr)
	// A second fsync leaves no dirty page, and the eviction that follows it drops those that the first one lost.
	if isOutOfSpace(err) && volume.lock != nil && errors.Join(volume.removeFile(ballastFileName), volume.close()) == nil {
		volume = store.newVolume(volumeIndex)
		result, err = volume.open(indexErr)
	}
	if err != nil {
		_ = errors.Join(volume.markFailed(err), volume.close()) // The failure is logged and stays in the volume.
		return volume, recovery{}
	}
	if result.indexErr != nil {
		store.logger.Warn("rebuilt the index from the segments", "directory", volume.path, "record_count", result.replayedCount, "cause", result.indexErr)
	}
	if result.hasLostRecords {
		store.logger.Warn("skipped corrupt records in the log", "directory", volume.path)
	}
	return volume, result
}

// reconcileOrWarn serves with duplicates rather than not at all. The next Open tries again.
func (store *DiskStore) reconcileOrWarn(set *volumeSet, suspectIDs []videoid.ID, shouldScan bool) {
	if err := store.reconcileVolumes(set, suspectIDs, shouldScan); err != nil {
		store.logger.Warn("duplicate records remain across volumes", "error", err)
	}
}

func (store *DiskStore) getVolumes() (*volumeSet, error) {
	if store.isClosed.Load() {
		return nil, errClosed
	}
	return store.volumes.Load(), nil
}

func (store *DiskStore) reportLoss(keys []Key, cause error) {
	store.metrics.corruptRecordCount.Add(float64(len(keys)))
	store.logger.Warn("removed corrupt records", "record_count", len(keys), "first_record", keys[0].GetLabel(), "cause", cause)
	store.options.OnLoss(keys)
}

// Close waits for writes in progress, writes a checkpoint and unlocks the directories.
// Later calls of the store return ErrUnavailable.
func (store *DiskStore) Close() error {
	store.lifecycleMutex.Lock()
	store.isServing = false
	wasClosed := store.isClosed.Swap(true)
	store.lifecycleMutex.Unlock()
	if wasClosed {
		return nil
	}
	if store.options.Registerer != nil {
		store.options.Registerer.Unregister(store.metrics)
	}
	store.failureHandlers.Wait()
	for _, volume := range store.volumes.Load().volumes {
		volume.maintenance.stop()
	}
	store.mutationGate.Lock()
	defer store.mutationGate.Unlock()
	var err error
	for _, volume := range store.volumes.Load().listHealthy() {
		// Without space for the checkpoint, the next Open replays the tail.
		if checkpointErr := volume.writeCheckpoint(); !errors.Is(checkpointErr, ErrFull) {
			err = errors.Join(err, checkpointErr)
		}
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
	return err
}
