package diskstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// opening is a volume that a goroutine opens.
type opening struct {
	volumeIndex int
	done        chan struct{}

	// Results, valid once done is closed. volume is failed and closed if it could not be opened.
	volume *volume
	recovery
}

func (opening *opening) isDone() bool {
	select {
	case <-opening.done:
		return true
	default:
		return false
	}
}

// startOpening opens a volume in the background. A non-nil indexErr forces a rebuild of its index.
func (store *DiskStore) startOpening(volumeIndex int, indexErr error) *opening {
	started := &opening{volumeIndex: volumeIndex, done: make(chan struct{})}
	open := func() (err error) {
		started.volume = store.newVolume(volumeIndex)
		started.recovery, err = started.volume.open(indexErr, store.loadValueFiles)
		return err
	}
	go func() {
		defer close(started.done)
		err := open()
		// A second fsync leaves no dirty page, and the eviction that follows it drops those that the first one lost.
		full := started.volume
		if volumedir.IsOutOfSpace(err) && full.lock != nil && errors.Join(full.RemoveFile(ballastFileName), full.close()) == nil {
			err = open()
		}
		logger := store.logger.With("directory", started.volume.Path)
		if err != nil {
			_ = errors.Join(started.volume.markFailed(err), started.volume.close()) // The failure is logged and stays in the volume.
			started.volume.erasureDueSince.Store(&time.Time{})                      // It may have failed long before this process started.
			return
		}
		if started.indexErr != nil {
			logger.Warn("rebuilt the index from the segments", "record_count", started.replayedCount, "cause", started.indexErr)
		}
		if started.hasLostRecords {
			logger.Warn("skipped corrupt records in the log, or found it truncated")
			store.metrics.corruptRecordCount.Add(float64(started.missingSegmentCount)) // Each had at least one record.
		}
		if lostIDs := started.lostBlobIDs; len(lostIDs) > 0 {
			logger.Warn("removed replicas whose blob files are missing", "record_count", len(lostIDs), "first_video", lostIDs[0].GetLabel())
			store.metrics.corruptRecordCount.Add(float64(len(lostIDs)))
		}
	}()
	return started
}

func (store *DiskStore) checkStartDeadline(deadline time.Time) error {
	if store.options.MaxStartDelay > 0 && time.Now().After(deadline) {
		return blobstore.ErrOpening
	}
	return nil
}

// waitForOpenings returns once each volume is open or failed, or one is usable and MaxStartDelay has passed. No volume
// is late before it could count as stalled, because joining later costs a scan of all indexes.
func (store *DiskStore) waitForOpenings(openings []*opening) {
	deadline := time.Now().Add(max(store.options.MaxStartDelay, diskmonitor.StallTimeout))
	for _, awaited := range openings {
		_ = diskmonitor.WaitUnlessStalled(awaited.done, func() error { // The caller checks isDone.
			if slices.ContainsFunc(openings, func(other *opening) bool { return other.isDone() && other.volume.isHealthy() }) {
				return store.checkStartDeadline(deadline)
			}
			return nil
		})
	}
}

// openVolumes publishes the first set of volumes, and returns those that are to join it. Until then they count as failed.
func (store *DiskStore) openVolumes() (late []*opening, err error) {
	set := &volumeSet{
		volumes: make([]*volume, len(store.specs)), fastCount: len(store.options.FastDirectories), salt: xxhash.Sum64String(store.options.NodeName),
	}
	postpone := func(postponed *opening) {
		placeholder := store.newVolume(postponed.volumeIndex)
		placeholder.failure.Store(&blobstore.ErrOpening)
		placeholder.markErasureDue()
		set.volumes[postponed.volumeIndex], late = placeholder, append(late, postponed)
	}
	var openings, opened []*opening
	for volumeIndex := range store.specs {
		openings = append(openings, store.startOpening(volumeIndex, nil))
	}
	store.waitForOpenings(openings)
	for _, current := range openings {
		if current.isDone() {
			set.volumes[current.volumeIndex], opened = current.volume, append(opened, current)
		} else {
			store.logger.Warn("the store starts without a volume that is still opening",
				"directory", store.specs[current.volumeIndex].Path)
			postpone(current)
		}
	}
	// A volume that has failed to open may join too: after its mount, or at a later start.
	hasMembers := store.state.loadDocument(set.listHealthy(), len(set.volumes)-set.countHealthy())

	var suspectIDs []videoid.ID
	hasLostRecords := false
	for _, current := range opened {
		switch {
		case !current.volume.isHealthy():
			err = errors.Join(err, current.volume.checkHealthy())
		case hasMembers && !store.state.isMember(current.volume):
			postpone(current)
		default:
			suspectIDs, hasLostRecords = append(suspectIDs, current.suspectIDs...), hasLostRecords || current.hasLostRecords
		}
	}
	if store.volumes.Store(set); set.countHealthy() == 0 {
		return late, fmt.Errorf("no usable volume: %w", err)
	}
	if hasLostRecords {
		if err := store.state.resetValues(); err != nil {
			return late, err
		}
	}
	// The store serves with duplicates rather than not at all. The next Open tries again.
	if err := store.reconcileVolumes(set, suspectIDs, !hasMembers); err != nil {
		store.logger.Warn("duplicate records remain across volumes", "error", err)
	}
	return late, ignoreFull(store.state.recordMembership(&store.volumes))
}

// startServing starts the background work. It returns a channel that is closed once the late volumes have joined or failed.
func (store *DiskStore) startServing(late []*opening) <-chan struct{} {
	store.lifecycleMutex.Lock()
	defer store.lifecycleMutex.Unlock()
	store.isServing = true
	for _, volume := range store.volumes.Load().volumes {
		if volume.hasLogGap {
			volume.index.hasUnscannedGap.Store(true)
		}
		store.startVolume(volume)
	}
	store.failureHandlers.Go(store.reconcileInBackground)
	joined := make(chan struct{})
	store.failureHandlers.Go(func() {
		defer close(joined)
		var joins sync.WaitGroup
		for _, current := range late {
			joins.Go(func() { store.joinVolume(current) })
		}
		joins.Wait()
	})
	return joined
}
