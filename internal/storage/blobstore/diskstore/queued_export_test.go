package diskstore

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
)

// OrderLogs runs the passes of ordering.go on the capacity volumes until they have no work. Maintenance must be stopped.
func (store *DiskStore) OrderLogs() error {
	set := store.volumes.Load()
	for _, volume := range set.volumes[set.fastCount:] {
		for idleCount := 0; idleCount < 2; { // The first pass only counts the fragments.
			if hasWork, err := store.runOrderingStep(volume); err != nil {
				return err
			} else if !hasWork {
				idleCount++
			}
		}
	}
	return nil
}

// OrderLogsIfDue runs the step of each volume that maintenance would run. Maintenance must be stopped.
func (store *DiskStore) OrderLogsIfDue() (err error) {
	for _, volume := range store.volumes.Load().volumes {
		err = errors.Join(err, store.orderLogIfDue(volume))
	}
	return err
}

// CountRuns returns the seeks with which a repair would read the fragments of keys, in that order.
func (store *DiskStore) CountRuns(keys []blobstore.Key) (runCount int) {
	var fragments []storedFragment
	for _, key := range keys {
		_, record, err := store.findRecord(&key)
		if err != nil {
			panic(err)
		}
		fragments = append(fragments, listStoredFragments([]videoEntry{{key.ID, indexdb.Locations{record}}})...)
	}
	for ; len(fragments) > 0; runCount++ {
		length, _ := measureRun(fragments)
		fragments = fragments[length:]
	}
	return runCount
}

// AssumeHardDisks makes every volume measure the latency of a hard disk. Quick reads undo that gradually.
func (store *DiskStore) AssumeHardDisks() {
	for _, volume := range store.volumes.Load().volumes {
		for !volume.diskQueue.HasSeekLatency() {
			request := diskqueue.Request{Class: diskqueue.ClassBackground}
			volume.diskQueue.BeginRequest(&request)
			time.Sleep(20 * time.Millisecond)
			volume.diskQueue.EndRequest(&request)
		}
	}
}
