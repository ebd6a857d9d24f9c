package localstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/idmap"
)

// Replica describes one replica on this node.
type Replica struct {
	ID          videoid.ID
	StoredAt    time.Time // When it was written, or the start of the process if it was loaded from a volume.
	IsCommitted bool
}

// replicaTable mirrors the store's replicas in memory, for the scans of tiering and repair.
// Replicas are about one record in 500. No deletion relies on the table: each asks the store.
type replicaTable struct {
	store blobstore.Store
	// refreshMutexes order the lookups and updates of one video. Readers take only mutex, which is never held across a lookup.
	refreshMutexes [videoid.BucketCount]sync.Mutex
	isStale        atomic.Bool // The last reload was incomplete, or a lookup has failed since.

	mutex     sync.RWMutex
	positions idmap.Map[int] // of each replica within its group
	groups    map[uint32][]Replica
	added     []Replica // since the last TakeNewReplicas
	onAdd     wait.Trigger
	// loadedAt is the StoredAt of the replicas that a reload adds. Each reload subtracts a nanosecond, so that StoredAt
	// distinguishes a replica that has returned from its earlier entry.
	loadedAt time.Time
}

func newReplicaTable(store blobstore.Store) *replicaTable {
	return &replicaTable{store: store, groups: map[uint32][]Replica{}, onAdd: wait.NewTrigger(), loadedAt: time.Now()}
}

// reload copies the store's list of replicas. Those that the table already has keep their StoredAt.
func (table *replicaTable) reload() error {
	for index := range table.refreshMutexes {
		table.refreshMutexes[index].Lock()
		defer table.refreshMutexes[index].Unlock()
	}
	entries, isComplete, err := table.store.ListReplicas()
	if table.isStale.Store(!isComplete); err != nil {
		return fmt.Errorf("list replicas: %w", err)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	var listedIDs idmap.Map[struct{}]
	for _, entry := range entries {
		listedIDs.Set(&entry.ID, struct{}{})
		if position := table.positions.Find(&entry.ID); position != nil && !isComplete {
			entry.IsCommitted = entry.IsCommitted || table.groups[entry.ID.GetGroup()][*position].IsCommitted
		}
		table.applyEntry(entry, table.loadedAt)
	}
	table.loadedAt = table.loadedAt.Add(-time.Nanosecond)
	for group, replicas := range table.groups {
		for position, replica := range slices.Backward(replicas) {
			if listedIDs.Find(&replica.ID) == nil {
				table.removeReplica(group, position)
			}
		}
	}
	return nil
}

// refreshVideo copies the store's state of one video.
func (table *replicaTable) refreshVideo(id videoid.ID) {
	table.refreshMutexes[id.GetBucket()].Lock()
	defer table.refreshMutexes[id.GetBucket()].Unlock()
	entry, err := table.store.GetReplicaEntry(id)
	if err != nil {
		table.isStale.Store(true)
		return
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.applyEntry(entry, time.Now())
}

func (table *replicaTable) applyEntry(entry blobstore.Entry, storedAt time.Time) {
	group := entry.ID.GetGroup()
	switch position := table.positions.Find(&entry.ID); {
	case position != nil && entry.HasReplica:
		table.groups[group][*position].IsCommitted = entry.IsCommitted
	case position != nil:
		table.removeReplica(group, *position)
	case entry.HasReplica:
		table.positions.Set(&entry.ID, len(table.groups[group]))
		replica := Replica{ID: entry.ID, StoredAt: storedAt, IsCommitted: entry.IsCommitted}
		table.groups[group], table.added = append(table.groups[group], replica), append(table.added, replica)
		table.onAdd.Fire()
	}
}

// removeReplica moves the last replica of the group into the position.
func (table *replicaTable) removeReplica(group uint32, position int) {
	replicas := table.groups[group]
	lastPosition := len(replicas) - 1
	table.positions.Set(&replicas[lastPosition].ID, position)
	table.positions.Delete(&replicas[position].ID)
	replicas[position] = replicas[lastPosition]
	table.groups[group] = replicas[:lastPosition]
	if lastPosition == 0 {
		delete(table.groups, group)
	}
}

// HasReplica reports, without I/O, whether this node has a replica. It is cheaper than FindReplica.
func (local *Store) HasReplica(id videoid.ID) bool {
	local.replicas.mutex.RLock()
	defer local.replicas.mutex.RUnlock()
	return local.replicas.positions.Find(&id) != nil
}

// CountReplicas returns the number of replicas on this node, without I/O.
func (local *Store) CountReplicas() int {
	local.replicas.mutex.RLock()
	defer local.replicas.mutex.RUnlock()
	return local.replicas.positions.CountEntries()
}

// FindReplica looks a replica up without I/O.
func (local *Store) FindReplica(id videoid.ID) (Replica, bool) {
	local.replicas.mutex.RLock()
	defer local.replicas.mutex.RUnlock()
	if position := local.replicas.positions.Find(&id); position != nil {
		return local.replicas.groups[id.GetGroup()][*position], true
	}
	return Replica{ID: id}, false
}

// TakeNewReplicas returns the replicas that were stored or loaded since its last call.
func (local *Store) TakeNewReplicas() (added []Replica) {
	local.replicas.mutex.Lock()
	defer local.replicas.mutex.Unlock()
	local.replicas.onAdd.Clear()
	added, local.replicas.added = local.replicas.added, nil
	return added
}

// WaitForNewReplica returns once TakeNewReplicas has one, or ctx ends.
func (local *Store) WaitForNewReplica(ctx context.Context) {
	select {
	case <-local.replicas.onAdd:
	case <-ctx.Done():
	}
}

// ListReplicaGroups returns the groups in which this node has a replica, ascending.
func (local *Store) ListReplicaGroups() []uint32 {
	local.replicas.mutex.RLock()
	defer local.replicas.mutex.RUnlock()
	return slices.Sorted(maps.Keys(local.replicas.groups))
}

// VisitReplicas calls visit for each replica of a group. visit must not call the holder.
func (local *Store) VisitReplicas(group uint32, visit func(Replica)) {
	local.replicas.mutex.RLock()
	defer local.replicas.mutex.RUnlock()
	for _, replica := range local.replicas.groups[group] {
		visit(replica)
	}
}
