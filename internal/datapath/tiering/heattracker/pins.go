package heattracker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const pinsValueName = blobstore.PinsValueName

// restorePins loads the pin records, which supersede the pins of the heat snapshot. Releases up to 0.3.0 have only the
// latter, so a pinned replica without a record gets one of the lowest version.
func (tracker *Tracker) restorePins(now time.Time) error {
	data, err := tracker.Local.Blobs.GetValue(pinsValueName)
	if err != nil {
		return err
	}
	records, err := policy.DecodePinRecords(data)
	for _, record := range records {
		tracker.mergePinLocked(record, now)
	}
	tracker.savedPinRevision = tracker.pinRevision
	for _, group := range tracker.Local.ListReplicaGroups() {
		tracker.Local.VisitReplicas(group, func(replica localstore.Replica) {
			if until := tracker.engine.GetPinEnd(describeVideo(replica.ID)); until.After(now) {
				tracker.mergePinLocked(newPinRecord(replica.ID, 0, until.UnixMilli(), until), now)
			}
		})
	}
	return err
}

func newPinRecord(id videoid.ID, version, untilUnixMillis int64, expiry time.Time) policy.PinRecord {
	return policy.PinRecord{
		Key: id.GetHash(), Group: id.GetGroup(), Bucket: uint8(id.GetBucket()),
		Version: version, UntilUnixMillis: untilUnixMillis, ExpiryUnixSeconds: uint32(expiry.Unix()),
	}
}

func (tracker *Tracker) mergePinLocked(record policy.PinRecord, now time.Time) {
	if tracker.pins.MergeRecord(record, now) {
		tracker.engine.Unpin(policy.Video{Key: record.Key})
		if merged := tracker.pins[record.Key]; merged.IsActive(now) {
			tracker.engine.Pin(policy.Video{Key: record.Key}, time.UnixMilli(merged.UntilUnixMillis))
		}
		tracker.pinRevision++
		tracker.isChanged = true
	}
}

// PinVideos keeps the replicas of ids for duration. It returns once the pins are fsynced, and no release that
// began without them is in progress. It skips a video that has a higher version.
func (tracker *Tracker) PinVideos(ctx context.Context, ids []videoid.ID, duration time.Duration, version int64) error {
	unlock, err := tracker.LockVideos(ctx, ids)
	if err != nil {
		return err
	}
	err = tracker.addPins(ids, duration, version)
	if unlock(); err != nil {
		return err
	}
	return tracker.SavePins(ctx)
}

func (tracker *Tracker) addPins(ids []videoid.ID, duration time.Duration, requestVersion int64) error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	until := now.Add(duration)
	tracker.reservePinsLocked(len(ids), now)
	for _, id := range ids {
		key := id.GetHash()
		version, storedVersion := tracker.resolveVersionLocked(key, requestVersion, now), tracker.getVersionLocked(key)
		if version < storedVersion || version == storedVersion && tracker.isDemotedLocked(key) {
			continue
		}
		tracker.mergePinLocked(newPinRecord(id, version, until.UnixMilli(), until), now)
		if _, isStored := tracker.pins[key]; !isStored {
			return fmt.Errorf("pin video=%s: too many videos are pinned: maxPinCount=%d", id.GetLabel(), policy.MaxPinCount)
		}
	}
	return nil
}

func (tracker *Tracker) reservePinsLocked(count int, now time.Time) {
	if len(tracker.pins)+count > policy.MaxPinCount {
		tracker.pins.RemoveExpired(count, now)
	}
}

// mergePeerPinsLocked also resets the heat of each video whose demotion this node has missed.
func (tracker *Tracker) mergePeerPinsLocked(records []policy.PinRecord, now time.Time) {
	tracker.reservePinsLocked(len(records), now)
	for _, record := range records {
		stored := tracker.pins[record.Key]
		// A second reset would discard the reads since the first.
		isReset := now.Sub(tracker.resets[record.Key].appliedAt) <= maxReportAge && tracker.isDemotedLocked(record.Key)
		if record.IsDemotion() && record.Version > stored.Version && !isReset {
			tracker.resetHeatLocked(record.Key, record.Version, now)
		}
		// Only a record ends a pin of version 0. See restorePins.
		if reset, hasReset := tracker.resets[record.Key]; hasReset && record.Version != 0 && reset.version >= record.Version {
			record.Version, record.UntilUnixMillis = reset.version, 0 // That demotion may have needed no record so far.
		}
		tracker.mergePinLocked(record, now)
	}
}

// ListPins returns the records that have not expired, by group.
func (tracker *Tracker) ListPins() map[uint32][]policy.PinRecord {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.pins.RemoveExpired(0, time.Now())
	recordsByGroup := map[uint32][]policy.PinRecord{}
	for _, record := range tracker.pins {
		recordsByGroup[record.Group] = append(recordsByGroup[record.Group], record)
	}
	return recordsByGroup
}

// RemovePins forgets those of records that are unchanged.
func (tracker *Tracker) RemovePins(records []policy.PinRecord) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, record := range records {
		if tracker.pins[record.Key] == record {
			delete(tracker.pins, record.Key)
			tracker.engine.Unpin(policy.Video{Key: record.Key})
			tracker.pinRevision++
			tracker.isChanged = true
		}
	}
}

// RemovePinVersion forgets record if it is unchanged. The video stays pinned, as on a node of release 0.3.0, until the pin
// ends or any record arrives.
func (tracker *Tracker) RemovePinVersion(record policy.PinRecord) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.pins[record.Key] == record {
		delete(tracker.pins, record.Key)
		tracker.pinRevision++
	}
}

// IsPinned reports whether a video is pinned in this region.
func (tracker *Tracker) IsPinned(id videoid.ID) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.GetPinEnd(describeVideo(id)).After(time.Now())
}

// SavePins returns once every earlier change of the records is fsynced. Concurrent calls share a write.
func (tracker *Tracker) SavePins(ctx context.Context) error {
	tracker.mutex.Lock()
	requiredRevision := tracker.pinRevision
	tracker.mutex.Unlock()
	if err := tracker.pinWriter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer tracker.pinWriter.Release(1)
	if tracker.savedPinRevision >= requiredRevision {
		return nil
	}
	tracker.mutex.Lock()
	revision, records := tracker.pinRevision, slices.Collect(maps.Values(tracker.pins))
	tracker.mutex.Unlock()
	if err := tracker.Local.SetValue(pinsValueName, policy.EncodePinRecords(records)); err != nil {
		return fmt.Errorf("save pins: recordCount=%d: %w", len(records), err)
	}
	tracker.savedPinRevision = revision
	return nil
}
