// Package visibilitystore replicates the records that block a video, or delete it until a time.
//
// A request changes a video's record in two phases, and each needs the votes of a durable set of the candidates (change.go,
// vote.go). A candidate keeps its records in memory (table.go) and on every volume (persist.go), pulls those that it has missed
// in the round that pulls the tombstones (pull.go), and turns a deletion whose retention has ended into a tombstone (expiry.go).
//
// A comment "Guard: NAME" marks the condition that implements a guard of spec/deletion/register.
package visibilitystore

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/levels"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// MaxRecordCount is the number of records from which a candidate refuses requests for further videos.
const MaxRecordCount = 1 << 19

// Options are the dependencies of a Store.
type Options struct {
	Network *peer.Network
	Local   *localstore.Store
	Clock   clock.Clock
	// PublishRecords takes the hidden records that this candidate has newly accepted, and the results of this node's requests.
	PublishRecords func(records []visibility.Record)
	// AnnounceRecords sends the hidden ones of records to this node's neighbors, and returns the function that waits for them.
	AnnounceRecords func(ctx context.Context, records []visibility.Record) (awaitNeighbors func())
	// RequestSync starts a round of pulls soon.
	RequestSync func()
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Store holds the records of the groups of which this node is a candidate. It is safe for concurrent use.
type Store struct {
	Options
	writer       *levels.Writer[videoid.ID]
	files        storedFiles
	saveTrigger  wait.Trigger
	gate         voteGate
	expiredCount prometheus.Counter

	mutex sync.RWMutex
	table table
	// pulledDigests holds each peer's digest at the last pull. The table has merged all records of that digest.
	pulledDigests map[pullSource]wire.Digest // It is replaced when a group is removed.
}

// Open loads the records, and registers the store's handlers. It must precede the node's first answer to a peer.
func Open(options Options) *Store {
	store := &Store{Options: options, saveTrigger: wait.NewTrigger(), table: newTable(), pulledDigests: map[pullSource]wire.Digest{}}
	store.writer = levels.NewWriter(store.writeLevel)
	store.loadRecords()
	// Disks that no process has caught up on, and that replace none, hold every vote that this node has given.
	if store.Local.Sequences.GetOwn() > 0 || store.Local.Groups.IsReplaced() || store.files.hasUnsavedLoss {
		store.HandleLostVotes()
	}
	factory := promauto.With(options.Registerer)
	store.expiredCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "coralreel_expired_videos_total", Help: "Deleted videos that this node has purged at the end of their retention.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_visibility_records", Help: "Records of this node for videos that are or were blocked, or deleted with a retention.",
	}, func() float64 { return float64(store.CountRecords()) })
	peer.Handle(options.Network, wire.PrepareVisibility, store.handlePrepare)
	peer.Handle(options.Network, wire.AcceptVisibility, store.handleAccept)
	peer.Handle(options.Network, wire.ReadVisibility, store.handleRead)
	peer.Handle(options.Network, wire.PullVisibility, store.handlePull)
	return store
}

// Run saves the merged records, ends retentions and removes the obsolete records, until ctx ends.
func (store *Store) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { store.runSaves(ctx) })
	loops.Go(func() { wait.RunOnTicks(ctx, time.Second, func() { store.expireDueRecords(ctx) }) })
	loops.Go(func() { wait.RunOnTicks(ctx, cleanupInterval, func() { store.removeObsoleteRecords(ctx) }) })
	loops.Wait()
}

// GetRecord returns this node's record of a video, or the zero value. It does no I/O.
func (store *Store) GetRecord(id videoid.ID) visibility.Record {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.table.getRecord(id)
}

// CountRecords returns the number of this node's records.
func (store *Store) CountRecords() int {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.table.recordCount
}

// MergeAnnounced merges records that a request has proposed, which is no vote. It saves them in the background.
func (store *Store) MergeAnnounced(records []visibility.Record) { store.mergeRecords(records) }

// mergeRecords is MergeAnnounced, and returns the records that hide their videos and were new to this node.
func (store *Store) mergeRecords(records []visibility.Record) (hidden []visibility.Record) {
	for _, record := range records {
		// A purged video gets no record back from a candidate that has not removed its own yet.
		if store.GetRecord(record.ID).PromisedBallot == 0 && store.Local.HasTombstone(record.ID) {
			continue
		}
		store.mutex.Lock()
		hidden = store.mergeRecordLocked(record, hidden)
		store.mutex.Unlock()
	}
	store.saveTrigger.Fire()
	return hidden
}

// mergeRecordLocked merges record, and appends it to hidden if that must be announced. The tombstone announces an expired one.
func (store *Store) mergeRecordLocked(record visibility.Record, hidden []visibility.Record) []visibility.Record {
	previous, merged := store.table.mergeRecord(record)
	if merged != previous {
		store.writer.MarkChanged(record.ID)
	}
	if merged.AcceptedBallot > previous.AcceptedBallot && merged.IsHidden() && !merged.IsExpired {
		return append(hidden, *merged.GetAccepted())
	}
	return hidden
}

func (store *Store) getUnixMillis() int64 { return store.Clock.GetInstant().GetWallTime().UnixMilli() }
