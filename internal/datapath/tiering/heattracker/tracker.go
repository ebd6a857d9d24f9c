// Package heattracker runs the tiering policy for the groups of which this node is a primary: it gives
// the pure engine a clock, a mutex, a persistent snapshot and the pins.
package heattracker

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/heat"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	snapshotName        = blobstore.HeatValueName
	minSnapshotInterval = time.Minute
	// maxReportAge is how long a report can be on its way, through every aggregator.
	maxReportAge = 10 * time.Second
	// releaseLeadIntervals is policy.Config.ReleaseLeadTime in evaluation intervals: one each for the report of the last read,
	// the scan that finds the replica due, the scan that starts its release, and the release.
	releaseLeadIntervals = 4
	// prefetchCount is the number of a report's entries whose heat is loaded together. It fits the first-level cache.
	prefetchCount = 64
)

// Options are the dependencies and the settings of a Tracker.
type Options struct {
	Network  *peer.Network
	Local    *localstore.Store
	Pins     *pinstore.Store
	HalfLife time.Duration
	Logger   *slog.Logger
	// BatchLeadTime is policy.Config.BatchLeadTime.
	BatchLeadTime time.Duration
	// MaxStorageRatio, unless it is 0, limits replicas to the bytes that this ratio leaves beside the stripes. It keeps
	// a cluster at its ratio while the fast disks are larger than its library or its older widths warrant. It is off by
	// default, because it leaves installed disks unused at the cost of more rebuilds, and narrow stripes alone exceed 1.9.
	// Turn it on where stored bytes are billed. See journal/storage-ratio-budget.md.
	MaxStorageRatio float64
}

// Tracker holds the heat of this node's videos in its region. It is safe for concurrent use.
type Tracker struct {
	Options
	snapshotInterval time.Duration
	stripeSample     atomic.Pointer[stripeSample]

	mutex           sync.Mutex
	engine          *policy.Engine
	currentRates    *heat.RateMeter
	resets          map[pin.Key]heatReset
	resetsRemovedAt time.Time
	savedAt         time.Time
	isChanged       bool
	// needsEarlySnapshot shortens snapshotInterval to minSnapshotInterval until the next snapshot.
	needsEarlySnapshot bool
	pinRevision        uint64                   // Counts the calls of handlePinChange.
	videoLocks         map[uint64]chan struct{} // By ID.GetHash. Each channel closes when its lock ends.
}

// Open restores the heat from its snapshot, and registers the tracker's handlers.
func Open(options Options) *Tracker {
	now := time.Now()
	tracker := &Tracker{
		Options: options, snapshotInterval: max(options.HalfLife/4, minSnapshotInterval),
		resets: map[pin.Key]heatReset{}, currentRates: heat.NewRateMeter(now),
		savedAt: now, videoLocks: map[uint64]chan struct{}{},
	}
	leadTime := min(releaseLeadIntervals*tracker.GetEvaluationInterval(), options.HalfLife)
	config := policy.Config{HalfLife: options.HalfLife, ReleaseLeadTime: leadTime, BatchLeadTime: options.BatchLeadTime}
	tracker.engine = policy.NewEngine(config, now)
	var info policy.SnapshotInfo
	snapshot, err := options.Local.Blobs.GetValue(snapshotName)
	if err == nil && snapshot != nil {
		info, err = tracker.engine.RestoreSnapshot(snapshot, now)
	}
	if err != nil {
		options.Logger.Warn("starting without heat", "error", err)
	}
	options.Pins.Subscribe(tracker.handlePinChange)
	tracker.reconcileSnapshot(info, now)
	peer.Handle(options.Network, wire.Explain, tracker.handleExplain)
	return tracker
}

// GetEvaluationInterval returns the period at which the policy's decisions are worth evaluating again.
func (tracker *Tracker) GetEvaluationInterval() time.Duration {
	return min(max(tracker.HalfLife/4, 100*time.Millisecond), 10*time.Second)
}

// Run reports the fast tier's fill to the policy and saves snapshots, until ctx ends.
func (tracker *Tracker) Run(ctx context.Context) {
	var sampling sync.WaitGroup
	defer sampling.Wait()
	sampling.Go(func() { wait.RunOnTicks(ctx, sampleInterval, func() { tracker.updateStripeSample(ctx) }) })
	wait.RunOnTicks(ctx, tracker.GetEvaluationInterval(), func() { tracker.runMaintenance(tracker.Local.Blobs.GetUsage()) })
	tracker.saveSnapshot()
}

func (tracker *Tracker) describeVideo(id videoid.ID) policy.Video {
	return policy.Video{
		Key: id.GetHash(), SizeBytes: id.GetSizeBytes(), CreatedAt: id.GetCreatedAt(),
		StripeWidth: tracker.Network.GetView().GetWidth(id.GetGroup()),
		PinnedUntil: time.UnixMilli(tracker.Pins.GetEntry(pin.GetKey(id)).UntilUnixMillis),
	}
}

func (tracker *Tracker) describeReplicaLocked(replica localstore.Replica) policy.Replica {
	// Without a stripe, the forced demotion is still encoding it or was refused. The policy must not compete with either.
	isDemoted := replica.IsCommitted && tracker.isDemotedLocked(replica)
	return policy.Replica{StoredAt: replica.StoredAt, IsCommitted: replica.IsCommitted, IsDemoted: isDemoted}
}

// RecordHeat adds reported reads, and returns the videos that qualify for replicas in this region.
func (tracker *Tracker) RecordHeat(entries []wire.Heat) (hotIDs []videoid.ID) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	tracker.isChanged = true
	for index := range entries {
		if index%prefetchCount == 0 {
			tracker.prefetchHeatLocked(entries[index:min(index+prefetchCount, len(entries))])
		}
		entry := &entries[index]
		tracker.currentRates.AddViews(entry.ID.GetHash(), float64(entry.Views), now)
		if reset, isReset := tracker.resets[pin.GetKey(entry.ID)]; isReset && now.Sub(reset.appliedAt) < time.Duration(entry.AgeMillis)*time.Millisecond {
			continue
		}
		video := tracker.describeVideo(entry.ID)
		tracker.engine.RecordViews(video, float64(entry.Views), now)
		if tracker.engine.ShouldPromote(video, now) {
			tracker.recordPromotionLocked(entry.ID)
			hotIDs = append(hotIDs, entry.ID)
		}
	}
	return hotIDs
}

func (tracker *Tracker) prefetchHeatLocked(entries []wire.Heat) {
	keys := make([]uint64, 0, prefetchCount)
	for index := range entries {
		keys = append(keys, entries[index].ID.GetHash())
	}
	tracker.currentRates.PrefetchKeys(keys)
	tracker.engine.PrefetchHeat(keys)
}

// ShouldRelease reports whether this region no longer needs replica.
func (tracker *Tracker) ShouldRelease(replica localstore.Replica, now time.Time) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.ShouldRelease(tracker.describeVideo(replica.ID), tracker.describeReplicaLocked(replica), now)
}

func (tracker *Tracker) explainVideo(id videoid.ID, replica localstore.Replica, hasReplica bool) policy.Explanation {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	var policyReplica *policy.Replica
	if hasReplica {
		policyReplica = new(tracker.describeReplicaLocked(replica))
	}
	return tracker.engine.Explain(tracker.describeVideo(id), policyReplica, time.Now())
}

// GetViewRate returns a video's current views per second in this region.
func (tracker *Tracker) GetViewRate(id videoid.ID) float64 {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.currentRates.GetViewsPerSecond(id.GetHash(), time.Now())
}

func (tracker *Tracker) runMaintenance(usage blobstore.Usage) {
	budgetBytes := tracker.computeBudgetBytes(usage)
	tracker.mutex.Lock()
	now := time.Now()
	// Replicas that have overflowed to the capacity disk count as pressure too.
	tracker.engine.ObservePressure(usage.ReplicaBytes, budgetBytes, now)
	tracker.removeOldResetsLocked(now)
	snapshotAge := now.Sub(tracker.savedAt)
	isSnapshotDue := snapshotAge > tracker.snapshotInterval || tracker.needsEarlySnapshot && snapshotAge > minSnapshotInterval
	tracker.mutex.Unlock()
	if isSnapshotDue {
		tracker.saveSnapshot()
	}
}

func (tracker *Tracker) saveSnapshot() {
	tracker.mutex.Lock()
	var snapshot []byte
	if tracker.isChanged {
		snapshot = tracker.engine.EncodeSnapshot()
	}
	tracker.savedAt, tracker.isChanged = time.Now(), false
	tracker.needsEarlySnapshot = false
	tracker.mutex.Unlock()
	if snapshot == nil {
		return
	}
	// The previous snapshot may be the only stored copy of a pin. See reconcileSnapshot.
	err := tracker.Pins.SaveRecords(context.Background())
	if err == nil {
		err = tracker.Local.Blobs.SetValue(snapshotName, snapshot)
	}
	if err != nil {
		tracker.Logger.Warn("save heat", "error", err)
	}
}
