package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// maxRebuildCount bounds the index rebuilds of a running store. After that, corruption is the disk's fault.
const maxRebuildCount = 8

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
	s := &DiskStore{
		options: options, specs: specs, locks: newVideoLocks(),
		logger:     cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		blockCache: pebble.NewCache(blockCacheBytes),
	}
	s.metrics = newMetrics(s.GetUsage, s.ListDisks)
	s.metrics.addGauge("erasure_overdue_volumes", "Volumes that may keep deleted bytes beyond delete.erase_within.", nil, s.countOverdueVolumes)
	err = s.openVolumes()
	if err == nil && options.Registerer != nil {
		err = options.Registerer.Register(s.metrics)
	}
	if err != nil {
		return nil, fmt.Errorf("open store: %w", errors.Join(err, s.closeVolumes()))
	}
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	s.isServing = true
	for _, v := range s.volumes.Load().volumes {
		if failure := v.checkHealthy(); failure == nil {
			v.maintenance.start(func() { s.runMaintenance(v) })
		} else if errors.Is(failure, errIndexCorrupt) { // Reconciliation found it.
			s.failureHandlers.Go(func() { s.handleFailure(v, failure) })
		}
	}
	return s, nil
}

func (s *DiskStore) openVolumes() error {
	set := &volumeSet{volumes: make([]*volume, len(s.specs)), fastCount: len(s.options.FastDirectories)}
	recoveries := make([]recovery, len(s.specs))
	var openers sync.WaitGroup
	for slot := range s.specs {
		openers.Go(func() { set.volumes[slot], recoveries[slot] = s.openVolume(slot, nil) })
	}
	openers.Wait()
	s.volumes.Store(set)

	var failures []error
	var suspectIDs []videoid.ID
	hasLostRecords := false
	for slot, v := range set.volumes {
		failures = append(failures, v.checkHealthy())
		suspectIDs = append(suspectIDs, recoveries[slot].suspectIDs...)
		hasLostRecords = hasLostRecords || recoveries[slot].hasLostRecords || !v.isHealthy()
	}
	if set.countHealthy() == 0 {
		return fmt.Errorf("no usable volume: %w", errors.Join(failures...))
	}
	isStateIntact := s.state.loadDocument(set)
	s.reconcileOrWarn(set, suspectIDs, !isStateIntact)
	if hasLostRecords || !isStateIntact {
		return s.state.resetValues(set)
	}
	return nil
}

func (s *DiskStore) newVolume(slot int) *volume {
	return &volume{volumeSpec: s.specs[slot], blockCache: s.blockCache, metrics: s.metrics, onFailure: s.startFailureHandler}
}

// openVolume returns a failed volume if it cannot be opened.
func (s *DiskStore) openVolume(slot int, indexErr error) (*volume, recovery) {
	v := s.newVolume(slot)
	result, err := v.open(indexErr)
	// A second fsync leaves no dirty page, and the eviction that follows it drops those that the first one lost.
	if isOutOfSpace(err) && v.lock != nil && errors.Join(v.removeFile(ballastFileName), v.close()) == nil {
		v = s.newVolume(slot)
		result, err = v.open(indexErr)
	}
	if err != nil {
		_ = errors.Join(v.markFailed(err), v.close()) // The failure is logged and stays in the volume.
		return v, recovery{}
	}
	if result.indexErr != nil {
		s.logger.Warn("rebuilt the index from the segments", "directory", v.path, "record_count", result.replayedCount, "cause", result.indexErr)
	}
	if result.hasLostRecords {
		s.logger.Warn("skipped corrupt records in the log", "directory", v.path)
	}
	return v, result
}

// reconcileOrWarn serves with duplicates rather than not at all. The next Open tries again.
func (s *DiskStore) reconcileOrWarn(set *volumeSet, suspectIDs []videoid.ID, shouldScan bool) {
	if err := s.reconcileVolumes(set, suspectIDs, shouldScan); err != nil {
		s.logger.Warn("duplicate records remain across volumes", "error", err)
	}
}

func (s *DiskStore) getVolumes() (*volumeSet, error) {
	if s.isClosed.Load() {
		return nil, errClosed
	}
	return s.volumes.Load(), nil
}

func (s *DiskStore) reportLoss(keys []Key, cause error) {
	s.metrics.corruptRecordCount.Add(float64(len(keys)))
	s.logger.Warn("removed corrupt records", "record_count", len(keys), "first_record", keys[0].GetLabel(), "cause", cause)
	s.options.OnLoss(keys)
}

// startFailureHandler uses a goroutine, because a volume can fail under any lock.
func (s *DiskStore) startFailureHandler(v *volume, cause error) {
	s.logger.Error("volume failed", "directory", v.path, "error", cause)
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	if s.isServing && slices.Contains(s.volumes.Load().volumes, v) {
		s.failureHandlers.Go(func() { s.handleFailure(v, cause) })
	}
}

func (s *DiskStore) handleFailure(v *volume, cause error) {
	// An empty mutation records the change of membership. If it fails, the next one does.
	_ = s.mutateVideos(nil, func(*mutation) error { return nil })
	closeErr := v.close()
	s.options.OnLoss(nil)
	if errors.Is(cause, errIndexCorrupt) && !errors.Is(closeErr, errIndexFatal) && s.rebuildCount.Add(1) <= maxRebuildCount {
		s.rebuildVolume(slices.Index(s.volumes.Load().volumes, v), cause)
		s.options.OnLoss(nil) // The values have vanished again.
	}
}

// rebuildVolume replaces a volume whose index is corrupt. The others serve meanwhile.
func (s *DiskStore) rebuildVolume(slot int, cause error) {
	rebuilt, _ := s.openVolume(slot, cause)
	s.mutationGate.Lock()
	defer s.mutationGate.Unlock()
	set := *s.volumes.Load()
	set.volumes = slices.Clone(set.volumes)
	set.volumes[slot] = rebuilt
	s.reconcileOrWarn(&set, nil, true)
	if err := s.state.resetValues(&set); err != nil {
		s.logger.Error("cannot return the rebuilt volume to service", "directory", rebuilt.path, "error", errors.Join(err, rebuilt.close()))
		return
	}
	s.volumes.Store(&set)
	if rebuilt.isHealthy() {
		rebuilt.maintenance.start(func() { s.runMaintenance(rebuilt) })
	}
}

// Close waits for writes in progress, writes a checkpoint and unlocks the directories.
// Later calls of the store return ErrUnavailable.
func (s *DiskStore) Close() error {
	s.lifecycleMutex.Lock()
	s.isServing = false
	wasClosed := s.isClosed.Swap(true)
	s.lifecycleMutex.Unlock()
	if wasClosed {
		return nil
	}
	if s.options.Registerer != nil {
		s.options.Registerer.Unregister(s.metrics)
	}
	s.failureHandlers.Wait()
	for _, v := range s.volumes.Load().volumes {
		v.maintenance.stop()
	}
	s.mutationGate.Lock()
	defer s.mutationGate.Unlock()
	var err error
	for _, v := range s.volumes.Load().listHealthy() {
		// Without space for the checkpoint, the next Open replays the tail.
		if checkpointErr := v.writeCheckpoint(); !errors.Is(checkpointErr, ErrFull) {
			err = errors.Join(err, checkpointErr)
		}
	}
	return errors.Join(err, s.closeVolumes())
}

func (s *DiskStore) closeVolumes() (err error) {
	for _, v := range s.volumes.Load().volumes {
		wasHealthy := v.isHealthy()
		if closeErr := v.close(); wasHealthy {
			err = errors.Join(err, closeErr)
		}
	}
	s.blockCache.Unref()
	return err
}
