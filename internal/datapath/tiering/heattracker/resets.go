package heattracker

import (
	"maps"
	"time"

	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

// resetRemovalInterval is the period of removeOldResetsLocked, which scans all resets.
const resetRemovalInterval = time.Minute

// heatReset is a forced demotion that this process has applied. Earlier reads may be reported after it, so it is kept
// for maxReportAge, and for as long as the demotion is the video's latest request.
type heatReset struct {
	appliedAt       time.Time
	isReplicaNeeded bool // See KeepReplica.
	isPromoted      bool // See recordPromotionLocked.
}

// RepeatDemotion has no effect unless a video's latest request is a demotion. It then forgets the reads so far,
// including those that are yet to be reported, and makes a replica that this node has now due for release.
func (tracker *Tracker) RepeatDemotion(id videoid.ID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.Pins.IsDemoted(id) {
		tracker.resetHeatLocked(pin.GetKey(id), time.Now())
	}
}

// KeepReplica returns a demoted replica to the ordinary policy, because its region has voted to keep it. Its release
// would otherwise be attempted in every period.
func (tracker *Tracker) KeepReplica(id videoid.ID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if reset, isReset := tracker.resets[pin.GetKey(id)]; isReset {
		reset.isReplicaNeeded = true
		tracker.resets[pin.GetKey(id)] = reset
	}
}

// recordPromotionLocked requests an early snapshot when reads first qualify a demoted video for replicas. A start cannot
// date its replicas, so it repeats the demotion, and only the saved heat then keeps the new ones.
func (tracker *Tracker) recordPromotionLocked(id videoid.ID) {
	reset := tracker.resets[pin.GetKey(id)]
	if reset.isPromoted || !tracker.Pins.IsDemoted(id) {
		return
	}
	reset.isPromoted = true
	tracker.resets[pin.GetKey(id)] = reset
	tracker.needsEarlySnapshot = true
}

// isDemotedLocked reports whether replica was stored before a forced demotion.
func (tracker *Tracker) isDemotedLocked(replica localstore.Replica) bool {
	reset, isReset := tracker.resets[pin.GetKey(replica.ID)]
	return isReset && !reset.isReplicaNeeded && !replica.StoredAt.After(reset.appliedAt)
}

func (tracker *Tracker) resetHeatLocked(key pin.Key, now time.Time) {
	tracker.engine.Reset(policy.Video{Key: key.Hash})
	tracker.resets[key] = heatReset{appliedAt: now}
	tracker.isChanged = true
}

func (tracker *Tracker) removeOldResetsLocked(now time.Time) {
	if now.Sub(tracker.resetsRemovedAt) < resetRemovalInterval {
		return
	}
	tracker.resetsRemovedAt = now
	maps.DeleteFunc(tracker.resets, func(key pin.Key, reset heatReset) bool {
		return now.Sub(reset.appliedAt) > maxReportAge && !tracker.Pins.GetEntry(key).IsDemotion()
	})
}
