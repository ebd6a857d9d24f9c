// Package pinstore replicates the records of promotions and demotions, as tombstones are replicated.
//
// A request reads the video's record from a read quorum of its nine candidates, and writes an entry of a higher version
// to all of them (quorum.go). It succeeds only if that write satisfies the durability rule, so every later read quorum
// sees it. A candidate that missed a write, or has lost its disks, pulls the records in the repair round that pulls
// the tombstones, and is part of no read quorum before that round has ended (pull.go). Each node keeps its records in
// memory, and persists them in levels (persist.go).
package pinstore

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/heat"
	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/levels"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// minRetention exceeds the time for which a failed request can be in transit, however short the half-life is.
	minRetention = 10 * time.Minute
	// maintenanceInterval is the period of the removal of obsolete records, and of the retry of a failed save.
	maintenanceInterval = time.Minute
)

// Options are the dependencies and the settings of a Store.
type Options struct {
	Network  *peer.Network
	Local    *localstore.Store
	Clock    clock.Clock
	HalfLife time.Duration
	Logger   *slog.Logger
}

// Store holds the pin records of the groups of which this node is a candidate. It is safe for concurrent use.
type Store struct {
	Options
	region      int
	onChange    func(pin.Key, pin.Entry)
	saveTrigger wait.Trigger
	writer      *levels.Writer[pin.Key]
	// hasRegionalValue is true until a level has replaced the value that releases up to 0.4.0 store. The writer owns it.
	hasRegionalValue bool

	mutex sync.Mutex
	table *pin.Table
	// pulledDigests holds each peer's digest at the last pull. The table has merged all records of that digest.
	pulledDigests map[pullSource]wire.Digest
	// evictedExpiries holds each peer's pin.Table.GetEvictedExpiry at the last pull.
	evictedExpiries map[clustermap.NodeIndex]uint32
}

// Open loads the records, and registers the store's handlers.
func Open(options Options) *Store {
	store := &Store{
		Options: options, region: options.Network.GetView().Region, saveTrigger: wait.NewTrigger(),
		table: pin.NewTable(pin.MaxRecordCount), pulledDigests: map[pullSource]wire.Digest{},
		evictedExpiries: map[clustermap.NodeIndex]uint32{},
	}
	store.writer = levels.NewWriter(store.writeLevel)
	store.loadRecords()
	peer.Handle(options.Network, wire.ReadPins, store.handleRead)
	peer.Handle(options.Network, wire.WritePins, store.handleWrite)
	peer.Handle(options.Network, wire.PullPins, store.handlePull)
	return store
}

// Subscribe sets the function that runs after a video's entry of this node's region has changed. It must precede the
// first change.
func (store *Store) Subscribe(onChange func(pin.Key, pin.Entry)) { store.onChange = onChange }

// Run saves the pulled records and removes the obsolete ones, until ctx ends.
func (store *Store) Run(ctx context.Context) {
	maintainedAt := time.Now()
	for store.saveTrigger.Wait(ctx, maintenanceInterval) {
		if time.Since(maintainedAt) >= maintenanceInterval {
			maintainedAt = time.Now()
			store.removeObsoleteRecords()
		}
		if err := store.SaveRecords(ctx); err != nil && ctx.Err() == nil {
			store.Logger.Warn("cannot save the pin records yet", "error", err)
		}
	}
}

// GetRecord returns the record of a video, or the zero value.
func (store *Store) GetRecord(key pin.Key) pin.Record {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.table.GetRecord(key)
}

// GetEntry returns the latest request for a video in this node's region.
func (store *Store) GetEntry(key pin.Key) pin.Entry {
	return store.GetRecord(key).Regions[store.region]
}

// IsPinned reports whether a video is pinned in this node's region.
func (store *Store) IsPinned(id videoid.ID) bool {
	return store.GetEntry(pin.GetKey(id)).IsActive(time.Now())
}

// IsPinnedInAnyRegion reports whether this node knows of a pin of a video.
func (store *Store) IsPinnedInAnyRegion(id videoid.ID) bool {
	return store.GetRecord(pin.GetKey(id)).HasActivePin(time.Now())
}

// IsDemoted reports whether the latest request for a video in this node's region is a demotion.
func (store *Store) IsDemoted(id videoid.ID) bool { return store.GetEntry(pin.GetKey(id)).IsDemotion() }

// GetDemotionVersions returns the wire.RestoreRequest.DemotionVersions of a promotion that this node decides now.
func (store *Store) GetDemotionVersions(ids ...videoid.ID) []int64 {
	versions := make([]int64, len(ids))
	for index, id := range ids {
		versions[index] = store.GetEntry(pin.GetKey(id)).GetDemotionVersion()
	}
	return versions
}

// IsDemotedSince reports whether the latest request for a video in this node's region is a demotion above demotionVersion.
func (store *Store) IsDemotedSince(id videoid.ID, demotionVersion int64) bool {
	entry := store.GetEntry(pin.GetKey(id))
	return entry.IsDemotion() && entry.Version > demotionVersion
}

// ListGroups returns the groups of which this node has records.
func (store *Store) ListGroups() []uint32 {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.table.ListGroups()
}

// SelectKeys returns the videos of a group whose entries of this node's region satisfy isSelected.
func (store *Store) SelectKeys(group uint32, isSelected func(pin.Entry) bool) (keys []pin.Key) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for record := range store.table.IterateRecords(group) {
		if isSelected(record.Regions[store.region]) {
			keys = append(keys, record.Key)
		}
	}
	return keys
}

// EncodeRegionalEntries returns this region's entries of ids, for wire.ShareDemand.
func (store *Store) EncodeRegionalEntries(ids []videoid.ID) []byte {
	keys := make([]pin.Key, len(ids))
	for index, id := range ids {
		keys[index] = pin.GetKey(id)
	}
	return pin.EncodeRegionalList(store.listRecords(keys).Records, store.region)
}

// ApplyDemotions merges the demotions of a forced release into this node's region. This node may have missed their write.
func (store *Store) ApplyDemotions(videos []wire.VerifiedFragments) {
	var list pin.List
	for _, video := range videos {
		stored := store.GetEntry(pin.GetKey(video.ID))
		if demotion := (pin.Entry{Version: video.PinVersion}); demotion != stored && demotion.Version >= stored.Version {
			list.Records = append(list.Records, store.newRecord(video.ID, []int{store.region}, demotion, time.Now()))
		}
	}
	store.MergeList(list)
}

// EndPins ends the pins of a deleted video. It needs no new version, because a demotion wins a tie.
func (store *Store) EndPins(id videoid.ID) {
	record := store.GetRecord(pin.GetKey(id))
	for region := range record.Regions {
		record.Regions[region].UntilUnixMillis = 0
	}
	store.MergeList(pin.List{Records: []pin.Record{record}})
}

func (store *Store) newRecord(id videoid.ID, regions []int, entry pin.Entry, now time.Time) pin.Record {
	retention := max(heat.ExpiryTime*store.HalfLife, minRetention)
	return pin.NewRecord(pin.GetKey(id), regions, entry, now.Add(retention))
}

// MergeList merges records that another table has accepted. It saves them in the background.
func (store *Store) MergeList(list pin.List) {
	store.updateTable(func(mergeRecord func(pin.Record)) {
		store.table.RaiseVersionFloor(list.VersionFloor)
		for _, record := range list.Records {
			mergeRecord(record)
		}
	})
	store.saveTrigger.Fire()
}

// mergeRequests merges the records of new requests, and refuses those for which no eviction frees space.
func (store *Store) mergeRequests(records []pin.Record) []error {
	errs := make([]error, len(records))
	store.updateTable(func(mergeRecord func(pin.Record)) {
		store.table.FreeSpace(len(records), time.Now())
		for index, record := range records {
			if store.table.HasSpace(record.Key) {
				mergeRecord(record)
			} else {
				errs[index] = wire.ErrTooManyPins
			}
		}
	})
	return errs
}

// updateTable runs update under the mutex, notes its changes for the next save, and then reports them to onChange.
func (store *Store) updateTable(update func(mergeRecord func(pin.Record))) {
	var changedRecords []pin.Record
	now := time.Now()
	store.mutex.Lock()
	previousFloor := store.table.GetVersionFloor()
	update(func(record pin.Record) {
		previous, merged := store.table.MergeRecord(record, now)
		if merged != previous {
			store.writer.MarkChanged(merged.Key)
		}
		if merged.Regions[store.region] != previous.Regions[store.region] {
			changedRecords = append(changedRecords, merged)
		}
	})
	if store.table.GetVersionFloor() != previousFloor {
		store.writer.MarkChanged()
	}
	store.mutex.Unlock()
	for _, record := range changedRecords {
		store.onChange(record.Key, record.Regions[store.region])
	}
}

// removeObsoleteRecords removes the expired records, and those of groups whose candidate slot has left this node. That
// move has ended only after the new holder had pulled them. The handoff of a remaining replica still needs its pin.
func (store *Store) removeObsoleteRecords() {
	replicaGroups := store.Local.ListReplicaGroups()
	store.mutex.Lock()
	defer store.mutex.Unlock()
	// The view is taken under the mutex, so it is no older than that of any write that the table has merged.
	view := store.Network.GetView()
	formerGroups := slices.DeleteFunc(store.table.ListGroups(), func(group uint32) bool {
		_, hasReplicas := slices.BinarySearch(replicaGroups, group)
		return hasReplicas || !view.HasGroup(group) || view.IsCandidate(group, view.Self)
	})
	store.table.RemoveExpired(time.Now())
	store.table.RemoveGroups(formerGroups)
	if len(formerGroups) > 0 {
		clear(store.pulledDigests)
	}
}
