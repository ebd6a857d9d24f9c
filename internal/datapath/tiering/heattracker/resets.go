package heattracker

import (
	"maps"
	"time"

	"github.com/coralreel/coralreel/internal/core/heat"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// MaxOptionalRecordCount is the size of the pin table from which RecordDemotion adds nothing, because an import demotes millions of videos.
const MaxOptionalRecordCount = policy.MaxPinCount / 4

// heatReset is a forced demotion that this process has applied. Earlier reads and pins may arrive after it, so it is kept for
// maxReportAge, and for as long as the demotion has a record.
type heatReset struct {
	appliedAt       time.Time
	version         int64
	isReplicaNeeded bool // See KeepReplica.
}

// ResetHeat applies a forced demotion, unless the video has a higher version. It ends the pin and forgets the reads, including those
// that are yet to be reported. If they justified replicas, it adds a record, and reports that SavePins must follow.
func (tracker *Tracker) ResetHeat(id videoid.ID, version int64) (needsSave bool) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	key, now := id.GetHash(), time.Now()
	if version = tracker.resolveVersionLocked(key, version, now); version < tracker.getVersionLocked(key) {
		return false
	}
	needsSave = tracker.engine.IsInDemand(describeVideo(id), now)
	if _, hasRecord := tracker.pins[key]; needsSave || hasRecord {
		tracker.mergeDemotionLocked(id, version, now)
	}
	tracker.resetHeatLocked(key, version, now)
	return needsSave
}

// RecordDemotion follows a forced demotion whose replica may remain on this node or on another candidate. It adds
// the record that makes them release it, unless a pin has superseded the demotion.
func (tracker *Tracker) RecordDemotion(id videoid.ID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if key, now := id.GetHash(), time.Now(); tracker.isDemotedLocked(key) {
		version := tracker.getVersionLocked(key)
		if tracker.resetHeatLocked(key, version, now); len(tracker.pins) < MaxOptionalRecordCount {
			tracker.mergeDemotionLocked(id, version, now)
		}
	}
}

// KeepReplica returns a demoted replica to the ordinary policy, because its region has voted to keep it. Its release
// would otherwise be attempted in every period.
func (tracker *Tracker) KeepReplica(id videoid.ID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if reset, isReset := tracker.resets[id.GetHash()]; isReset {
		reset.isReplicaNeeded = true
		tracker.resets[id.GetHash()] = reset
	}
}

// IsDemoted reports whether the latest version of a video is a forced demotion, which wins a tie.
func (tracker *Tracker) IsDemoted(id videoid.ID) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.isDemotedLocked(id.GetHash())
}

func (tracker *Tracker) isDemotedLocked(key uint64) bool {
	record, hasRecord := tracker.pins[key]
	reset, isReset := tracker.resets[key]
	return hasRecord && record.IsDemotion() || isReset && reset.version >= record.Version
}

func (tracker *Tracker) mergeDemotionLocked(id videoid.ID, version int64, now time.Time) {
	tracker.mergePinLocked(newPinRecord(id, version, 0, now.Add(heat.ExpiryTime*tracker.HalfLife)), now)
}

func (tracker *Tracker) resetHeatLocked(key uint64, version int64, now time.Time) {
	tracker.engine.Reset(policy.Video{Key: key})
	tracker.resets[key] = heatReset{appliedAt: now, version: max(version, tracker.resets[key].version)}
}

func (tracker *Tracker) removeOldResetsLocked(now time.Time) {
	maps.DeleteFunc(tracker.resets, func(key uint64, reset heatReset) bool {
		record, hasRecord := tracker.pins[key]
		return now.Sub(reset.appliedAt) > maxReportAge && (!hasRecord || !record.IsDemotion())
	})
}
