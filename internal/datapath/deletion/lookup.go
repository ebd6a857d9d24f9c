package deletion

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxRunningBatchCount batches of maxLookupBatchSize videos keep a node's lookups on a slow link below 330 KB.
	// Further videos wait in the queue.
	maxRunningBatchCount = 64
	maxLookupBatchSize   = 64
	// lookupBatchInterval is the least time between two rounds of batches, during which the next ones fill.
	lookupBatchInterval = 5 * time.Millisecond
	// lookupRetryDelay is the least time between a video's failed lookup and its next. A waiting read also checks that
	// often whether the node has caught up.
	lookupRetryDelay = 100 * time.Millisecond
)

// ErrNoEvidence reports a read that ended before its lookup had a result.
var ErrNoEvidence = errors.New("this node may have missed a deletion, " +
	"and too few of the video's holders have confirmed that it is not deleted")

// LookupOptions are the dependencies of Lookups.
type LookupOptions struct {
	Feed  *Feed
	Cache *cache.Cache
	// IsDiskOutdated reports whether node is known to have had a higher disk sequence number.
	IsDiskOutdated func(node clustermap.NodeIndex, diskSequence uint64) bool
	// CheckOwnSequence takes the highest disk sequence number of this node that a candidate has seen.
	CheckOwnSequence func(observedSequence uint64) (wasOutdated bool)
	// CheckRecords fails unless holders deliver the video from their disks.
	CheckRecords func(ctx context.Context, id videoid.ID) error
	Registerer   prometheus.Registerer
}

// Lookups gets the evidence that package freshness requires of reads. Only a waiting read starts a lookup, and none
// proceeds without one. It is safe for concurrent use.
type Lookups struct {
	LookupOptions
	trigger      wait.Trigger
	lookupCounts *prometheus.CounterVec

	mutex          sync.Mutex
	pendingLookups map[videoid.ID]*pendingLookup // The queued and the running ones.
	queue          []*pendingLookup
}

// pendingLookup is one attempt for one video, which all its waiting reads share.
type pendingLookup struct {
	id          videoid.ID
	done        chan struct{}
	waiterCount int // Lookups.mutex guards it.
}

// NewLookups returns a Lookups, and registers its handlers.
func NewLookups(options LookupOptions) *Lookups {
	lookups := &Lookups{LookupOptions: options, trigger: wait.NewTrigger(), pendingLookups: map[videoid.ID]*pendingLookup{}}
	lookups.lookupCounts = promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_tombstone_lookups_total",
		Help: "Videos about which this node asked their candidates, because it may have missed their deletion.",
	}, []string{"status"})
	lookups.lookupCounts.WithLabelValues(wire.StatusOK.String()) // A series that starts at zero has a rate.
	promauto.With(options.Registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "coralreel_deletion_gaps_total",
		Help: "Events after which this node may have missed deletions, and looks each video up before it serves it.",
	}, func() float64 { return float64(options.Feed.Freshness.GetGeneration() - freshness.FirstGeneration) })
	peer.Handle(options.Feed.Network, wire.RelayLookup, lookups.handleRelayLookup)
	return lookups
}

// AwaitEvidence returns nil once a read may use the video's data of generation. It returns videoid.ErrDeleted if a
// candidate has the tombstone, the error of a record that hides the video, and ErrNoEvidence if ctx ends first.
func (lookups *Lookups) AwaitEvidence(ctx context.Context, id videoid.ID, generation cache.Generation) error {
	for arrivedAt := time.Now(); ; {
		// The node may have caught up by receiving this very deletion, so the log is read second.
		isPermitted := lookups.Feed.Freshness.PermitsRead(id, generation, arrivedAt)
		refusalErr := lookups.Feed.Freshness.CheckRefusal(id, arrivedAt)
		switch {
		case lookups.Feed.IsDeleted(id):
			return videoid.ErrDeleted
		case refusalErr != nil:
			return refusalErr
		case isPermitted:
			return nil
		case ctx.Err() != nil:
			return ErrNoEvidence
		}
		lookup := lookups.joinLookup(id)
		select {
		case <-lookup.done:
		case <-ctx.Done():
		case <-time.After(lookupRetryDelay):
		}
		lookups.leaveLookup(lookup)
	}
}

func (lookups *Lookups) joinLookup(id videoid.ID) *pendingLookup {
	lookups.mutex.Lock()
	defer lookups.mutex.Unlock()
	lookup := lookups.pendingLookups[id]
	if lookup == nil {
		lookup = &pendingLookup{id: id, done: make(chan struct{})}
		lookups.pendingLookups[id] = lookup
		lookups.queue = append(lookups.queue, lookup)
		lookups.trigger.Fire()
	}
	lookup.waiterCount++
	return lookup
}

func (lookups *Lookups) leaveLookup(lookup *pendingLookup) {
	lookups.mutex.Lock()
	defer lookups.mutex.Unlock()
	lookup.waiterCount--
}

func (lookups *Lookups) endLookup(lookup *pendingLookup) {
	lookups.mutex.Lock()
	defer lookups.mutex.Unlock()
	delete(lookups.pendingLookups, lookup.id)
	close(lookup.done)
}

// takeQueue empties the queue, and returns the lookups for which a read still waits.
func (lookups *Lookups) takeQueue() (awaitedLookups []*pendingLookup) {
	lookups.mutex.Lock()
	defer lookups.mutex.Unlock()
	for _, lookup := range lookups.queue {
		if lookup.waiterCount > 0 {
			awaitedLookups = append(awaitedLookups, lookup)
		} else {
			delete(lookups.pendingLookups, lookup.id)
		}
	}
	lookups.queue = nil
	return awaitedLookups
}

// Run sends the queued lookups in batches until ctx ends.
func (lookups *Lookups) Run(ctx context.Context) {
	var batches errgroup.Group
	batches.SetLimit(maxRunningBatchCount)
	for lookups.trigger.WaitForRequest(ctx) {
		view := lookups.Feed.Network.GetView()
		lookupsByRelay := map[clustermap.NodeIndex][]*pendingLookup{}
		for _, lookup := range lookups.takeQueue() {
			relay := selectRelay(view, lookup.id)
			lookupsByRelay[relay] = append(lookupsByRelay[relay], lookup)
		}
		for _, relay := range slices.Sorted(maps.Keys(lookupsByRelay)) {
			for batch := range slices.Chunk(lookupsByRelay[relay], maxLookupBatchSize) {
				batches.Go(func() error {
					lookups.runBatch(ctx, relay, batch)
					return nil
				})
			}
		}
		wait.Sleep(ctx, lookupBatchInterval)
	}
	_ = batches.Wait() // No batch returns an error.
}

func (lookups *Lookups) runBatch(ctx context.Context, relay clustermap.NodeIndex, batch []*pendingLookup) {
	evidence := freshness.Evidence{Generation: lookups.Feed.Freshness.GetGeneration(), SentAt: time.Now()}
	ids := make([]videoid.ID, len(batch))
	for index, lookup := range batch {
		ids[index] = lookup.id
	}
	defer lookups.pinRecords(ids)() // Guard: HidingVoidsLookup.
	var failures sync.WaitGroup
	defer failures.Wait()
	isIsolated := lookups.Feed.Freshness.IsIsolated()
	receive := func(index int, status wire.Status, record visibility.Record) {
		lookups.lookupCounts.WithLabelValues(status.String()).Inc()
		if record.AcceptedBallot != 0 {
			lookups.Feed.applyRecords([]visibility.Record{record})
		}
		switch {
		case status == wire.StatusDeleted:
			lookups.Feed.recordTombstone(ids[index])
		case status == wire.StatusOK:
			lookups.recordEvidence(ids[index], evidence, freshness.ScopeQuorum)
		case isIsolated && status == wire.StatusUnreachable:
			lookups.recordEvidence(ids[index], evidence, freshness.ScopeRegion)
		case isIsolated:
			lookups.recordEvidence(ids[index], evidence, freshness.ScopePartialRegion)
		default:
			failures.Go(func() {
				lookups.handleMissingQuorum(ctx, ids[index], status, evidence)
				lookups.endLookup(batch[index])
			})
			return
		}
		lookups.endLookup(batch[index])
	}
	if view := lookups.Feed.Network.GetView(); isIsolated {
		lookups.askCandidates(ctx, view, ids, freshness.ScopeRegion, receive)
	} else {
		lookups.readThroughRelay(ctx, view, relay, ids, receive)
	}
}

// pinRecords makes each record that is known now, or that arrives before unpinRecords, count for the lookups of ids.
func (lookups *Lookups) pinRecords(ids []videoid.ID) (unpinRecords func()) {
	updateRecords := func(update func(*freshness.State, videoid.ID)) {
		lookups.Feed.Freshness.UpdateState(func(state *freshness.State) {
			for _, id := range ids {
				update(state, id)
			}
		})
	}
	updateRecords((*freshness.State).PinRecord)
	return func() { updateRecords((*freshness.State).UnpinRecord) }
}

// handleMissingQuorum permits reads after a loss beyond the fault budget, but only of a video that holders still deliver.
// A cache alone may have kept a video whose deletion was lost with them.
func (lookups *Lookups) handleMissingQuorum(ctx context.Context, id videoid.ID, status wire.Status, evidence freshness.Evidence) {
	lookups.Feed.monitorTrigger.Fire() // This node may be isolated.
	ctx, cancel := context.WithTimeout(ctx, freshness.LookupValidity)
	defer cancel()
	if status == wire.StatusUnreachable && lookups.CheckRecords(ctx, id) == nil {
		lookups.recordEvidence(id, evidence, freshness.ScopeReachable)
		return
	}
	wait.Sleep(ctx, lookupRetryDelay)
}

func (lookups *Lookups) recordEvidence(id videoid.ID, evidence freshness.Evidence, scope freshness.Scope) {
	evidence.Scope = scope
	isAccepted := false
	lookups.Feed.Freshness.UpdateState(func(state *freshness.State) { isAccepted = state.RecordLookup(id, evidence) })
	if lookups.Feed.IsDeleted(id) { // A deletion that arrived during the lookup is visible by now.
		lookups.Feed.purgeVideos([]videoid.ID{id})
	} else if isAccepted && scope == freshness.ScopeQuorum {
		lookups.Cache.RaiseGeneration(id, evidence.Generation)
		if lookups.Feed.Freshness.IsHidden(id) { // Stale chunks can enter the cache between that record's purge and the line above.
			lookups.Feed.Purge(id)
		}
	}
}
