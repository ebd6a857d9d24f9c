package migration

import (
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/holder"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	snapshotName        = "heat"
	minSnapshotInterval = time.Minute
	// maxReportAge is how long a report can be on its way, through every aggregator.
	maxReportAge = 10 * time.Second
	// fastTierBudget is the share of the fast disks that the policy fills. The rest absorbs bursts.
	fastTierBudget = 0.8
)

// heatTracker gives the pure policy engine a clock, a mutex and a place for its snapshot.
type heatTracker struct {
	store            blobstore.Store
	logger           *slog.Logger
	snapshotInterval time.Duration

	mutex     sync.Mutex
	engine    *policy.Engine
	resetAt   map[videoid.ID]time.Time // Reads before a reset may be reported after it.
	savedAt   time.Time
	isChanged bool
}

func openHeatTracker(halfLife time.Duration, store blobstore.Store, logger *slog.Logger) *heatTracker {
	now := time.Now()
	tracker := &heatTracker{
		store: store, logger: logger, snapshotInterval: max(halfLife/4, minSnapshotInterval),
		engine: policy.NewEngine(policy.Config{HalfLife: halfLife}, now), resetAt: map[videoid.ID]time.Time{}, savedAt: now,
	}
	snapshot, err := store.GetValue(snapshotName)
	if err == nil && snapshot != nil {
		err = tracker.engine.RestoreSnapshot(snapshot, now)
	}
	if err != nil {
		logger.Warn("starting without heat", "error", err)
	}
	return tracker
}

func describeVideo(id videoid.ID) policy.Video {
	return policy.Video{Key: id.GetHash(), SizeBytes: id.GetSizeBytes(), CreatedAt: id.GetCreatedAt()}
}

func describeReplica(replica holder.Replica) policy.Replica {
	return policy.Replica{StoredAt: replica.StoredAt, IsCommitted: replica.IsCommitted}
}

// recordHeat adds reported reads, and returns the videos that qualify for replicas in this region.
func (tracker *heatTracker) recordHeat(entries []wire.Heat) (hotIDs []videoid.ID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	tracker.isChanged = true
	for index := range entries {
		entry := &entries[index]
		if resetAt, isReset := tracker.resetAt[entry.ID]; isReset && now.Sub(resetAt) < time.Duration(entry.AgeMillis)*time.Millisecond {
			continue
		}
		video := describeVideo(entry.ID)
		tracker.engine.RecordReads(video, policy.Reads{Count: entry.ReadCount, Views: entry.Views}, now)
		if tracker.engine.ShouldPromote(video, now) {
			hotIDs = append(hotIDs, entry.ID)
		}
	}
	return hotIDs
}

func (tracker *heatTracker) shouldRelease(replica holder.Replica, now time.Time) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.ShouldRelease(describeVideo(replica.ID), describeReplica(replica), now)
}

func (tracker *heatTracker) resetHeat(id videoid.ID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.engine.Reset(describeVideo(id))
	tracker.resetAt[id] = time.Now()
}

func (tracker *heatTracker) pinVideo(id videoid.ID, duration time.Duration) (isPinned bool) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.isChanged = true
	return tracker.engine.Pin(describeVideo(id), time.Now().Add(duration))
}

func (tracker *heatTracker) explainVideo(id videoid.ID, replica *policy.Replica) policy.Explanation {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.Explain(describeVideo(id), replica, time.Now())
}

func (tracker *heatTracker) getViewRate(id videoid.ID) float64 {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.GetViewRate(describeVideo(id), time.Now())
}

// runMaintenance runs before each scan of the replicas.
func (tracker *heatTracker) runMaintenance(usage blobstore.Usage) {
	tracker.mutex.Lock()
	now := time.Now()
	// Replicas that have overflowed to the capacity disk count as pressure too.
	tracker.engine.ObservePressure(usage.ReplicaBytes, int64(fastTierBudget*float64(usage.Fast.LimitBytes)), now)
	maps.DeleteFunc(tracker.resetAt, func(_ videoid.ID, resetAt time.Time) bool { return now.Sub(resetAt) > maxReportAge })
	isSnapshotDue := now.Sub(tracker.savedAt) > tracker.snapshotInterval
	tracker.mutex.Unlock()
	if isSnapshotDue {
		tracker.saveSnapshot()
	}
}

func (tracker *heatTracker) saveSnapshot() {
	tracker.mutex.Lock()
	var snapshot []byte
	if tracker.isChanged {
		snapshot = tracker.engine.EncodeSnapshot()
	}
	tracker.savedAt, tracker.isChanged = time.Now(), false
	tracker.mutex.Unlock()
	if snapshot == nil {
		return
	}
	if err := tracker.store.SetValue(snapshotName, snapshot); err != nil {
		tracker.logger.Warn("save heat", "error", err)
	}
}
