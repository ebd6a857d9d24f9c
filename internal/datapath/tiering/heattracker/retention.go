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
	return tracker.engine.PredictRetention(describeVideo(replica.ID), tracker.describeReplicaLocked(replica), now, tracker.GetEvaluationInterval())
}

// IsReleaseUrgent returns policy.Engine.IsReleaseUrgent.
func (tracker *Tracker) IsReleaseUrgent(replica localstore.Replica, now time.Time) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.IsReleaseUrgent(describeVideo(replica.ID), now)
}

// GetRevision returns policy.Engine.GetRevision.
func (tracker *Tracker) GetRevision() uint64 {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.GetRevision()
}
