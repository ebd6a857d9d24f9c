package heattracker

import (
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

// PredictRetention returns for how long this region needs replica at least, or 0 if it should be released. The result
// holds until GetRevision changes.
func (tracker *Tracker) PredictRetention(replica localstore.Replica, now time.Time) time.Duration {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	interval := tracker.GetEvaluationInterval()
	retention := tracker.engine.PredictRetention(tracker.describeVideo(replica.ID), tracker.describeReplicaLocked(replica), now, interval)
	if !replica.IsCommitted && tracker.isDemotedLocked(replica) {
		return min(retention, interval) // The replica is due once its commit marker arrives.
	}
	return retention
}

// IsReleaseUrgent returns policy.Engine.IsReleaseUrgent.
func (tracker *Tracker) IsReleaseUrgent(replica localstore.Replica, now time.Time) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.IsReleaseUrgent(tracker.describeVideo(replica.ID), now)
}

// GetRevision returns a number that changes with policy.Engine.GetRevision, and with each pin.
func (tracker *Tracker) GetRevision() uint64 {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.GetRevision() + tracker.pinRevision
}
