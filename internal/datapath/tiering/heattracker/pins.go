package heattracker

import (
	"cmp"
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

// GetPinVersion returns the version of a video's latest pin or forced demotion, or 0.
func (tracker *Tracker) GetPinVersion(id videoid.ID) int64 {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.getVersionLocked(id.GetHash())
}

func (tracker *Tracker) getVersionLocked(key uint64) int64 {
	return max(tracker.pins[key].Version, tracker.resets[key].version)
}

// resolveVersionLocked makes a request with version 0, as from a release up to 0.3.0, the latest one.
func (tracker *Tracker) resolveVersionLocked(key uint64, version int64, now time.Time) int64 {
	return cmp.Or(version, max(now.UnixNano(), tracker.getVersionLocked(key)+1))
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
// began without them is in progress. supersedingVersion is the highest version that has kept a pin from applying, or 0.
func (tracker *Tracker) PinVideos(ctx context.Context, ids []videoid.ID, duration time.Duration, version int64) (supersedingVersion int64, err error) {
	unlock, err := tracker.LockVideos(ctx, ids)
	if err != nil {
		return 0, err
	}
	supersedingVersion, err = tracker.addPins(ids, duration, version)
	if unlock(); err != nil {
		return 0, err
	}
	return supersedingVersion, tracker.SavePins(ctx)
}

func (tracker *Tracker) addPins(ids []videoid.ID, duration time.Duration, requestVersion int64) (supersedingVersion int64, err error) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	until := now.Add(duration)
	tracker.reservePinsLocked(len(ids), now)
	for _, id := range ids {
		key := id.GetHash()
		version, storedVersion := tracker.resolveVersionLocked(key, requestVersion, now), tracker.getVersionLocked(key)
		if version < storedVersion || version == storedVersion && tracker.isDemotedLocked(key) {
			supersedingVersion = max(supersedingVersion, storedVersion)
			continue
		}
		tracker.mergePinLocked(newPinRecord(id, version, until.UnixMilli(), until), now)
		if _, isStored := tracker.pins[key]; !isStored {
			return 0, fmt.Errorf("pin video=%s: too many videos are pinned: maxPinCount=%d", id.GetLabel(), policy.MaxPinCount)
		}
	}
	return supersedingVersion, nil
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
		isReset := now.Sub(tracker.resets[record.Key].appliedAt) <= maxReportAge && tracker.isDemotedLocked(record.Key)
		// A second reset would discard the reads since the first.
		isReset = isReset || stored.IsDemotion() && record.Version-stored.Version < int64(maxReportAge) // See resolveVersionLocked.
		if record.IsDemotion() && record.Version > stored.Version && !isReset {
			tracker.resetHeatLocked(record.Key, record.Version, now)
		}
		if reset, hasReset := tracker.resets[record.Key]; hasReset && reset.version >= record.Version {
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
