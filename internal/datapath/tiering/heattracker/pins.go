package heattracker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/heat"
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

func (tracker *Tracker) getNextVersionLocked(id videoid.ID, requestedAt time.Time) int64 {
	return max(requestedAt.UnixNano(), tracker.pins[id.GetHash()].Version+1)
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
// began without them is in progress.
func (tracker *Tracker) PinVideos(ctx context.Context, ids []videoid.ID, duration time.Duration) error {
	unlock, err := tracker.LockVideos(ctx, ids)
	if err != nil {
		return err
	}
	err = tracker.addPins(ids, duration)
	if unlock(); err != nil {
		return err
	}
	return tracker.SavePins(ctx)
}

func (tracker *Tracker) addPins(ids []videoid.ID, duration time.Duration) error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	until := now.Add(duration)
	tracker.reservePinsLocked(len(ids), now)
	for _, id := range ids {
		tracker.mergePinLocked(newPinRecord(id, tracker.getNextVersionLocked(id, now), until.UnixMilli(), until), now)
		if _, isStored := tracker.pins[id.GetHash()]; !isStored {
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

// ResetHeat ends the pin of a video and forgets its reads, including those that are yet to be reported. If they justified
// replicas, it adds a record for the candidates that miss the demotion, and reports that SavePins must follow.
// It keeps a pin that was set within requestAge, and so after the demotion was requested.
func (tracker *Tracker) ResetHeat(id videoid.ID, requestAge time.Duration) (needsSave bool) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	// A negative age comes from a wrong clock, which must not make a pin permanent.
	pin := tracker.pins[id.GetHash()]
	if pinAge := now.Sub(time.Unix(0, pin.Version)); pin.IsActive(now) && pinAge >= 0 && pinAge < requestAge {
		return false
	}
	if needsSave = tracker.engine.IsInDemand(describeVideo(id), now); needsSave {
		version := tracker.getNextVersionLocked(id, now.Add(-requestAge)) // Below that of a later pin which only other candidates have.
		tracker.mergePinLocked(newPinRecord(id, version, 0, now.Add(heat.ExpiryTime*tracker.HalfLife)), now)
	}
	tracker.resetHeatLocked(id.GetHash(), now)
	return needsSave
}

func (tracker *Tracker) resetHeatLocked(key uint64, now time.Time) {
	tracker.engine.Reset(policy.Video{Key: key})
	tracker.resetAt[key] = now
}

// mergePeerPinsLocked also resets the heat of each video whose demotion this node has missed.
func (tracker *Tracker) mergePeerPinsLocked(records []policy.PinRecord, now time.Time) {
	tracker.reservePinsLocked(len(records), now)
	for _, record := range records {
		stored := tracker.pins[record.Key]
		_, isReset := tracker.resetAt[record.Key]
		// Each candidate records a demotion under its own version. A second reset would discard the reads since the first.
		isReset = isReset || stored.IsDemotion() && record.Version-stored.Version < int64(maxReportAge)
		if record.IsDemotion() && record.Version > stored.Version && !isReset {
			tracker.resetHeatLocked(record.Key, now)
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
