package localstore

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/idmap"
)

// Replica describes one replica on this node.
type Replica struct {
	ID          videoid.ID
	StoredAt    time.Time // When it was written, or when the process started.
	IsCommitted bool
}

// replicaTable mirrors the store's replicas in memory, for the scans of tiering and repair.
// Replicas are about one record in 500. No deletion relies on the table: each asks the store.
type replicaTable struct {
	store     blobstore.Store
	mutex     sync.RWMutex
	positions idmap.Map[int] // of each replica within its group
	groups    map[uint32][]Replica
}

func (table *replicaTable) reload() error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.positions, table.groups = idmap.Map[int]{}, map[uint32][]Replica{}
	entries, err := table.store.ListReplicas()
	if err != nil {
		return fmt.Errorf("list replicas: %w", err)
	}
	for _, entry := range entries {
		table.applyEntry(entry)
	}
	return nil
}

// refreshVideo copies the store's state of one video. Holding the mutex across the lookup orders
// concurrent refreshes.
func (table *replicaTable) refreshVideo(id videoid.ID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry, _ := table.store.GetEntry(id) // A replica that cannot be looked up counts as missing.
	entry.ID = id
	table.applyEntry(entry)
}

func (table *replicaTable) applyEntry(entry blobstore.Entry) {
	group := entry.ID.GetGroup()
	switch position := table.positions.Find(&entry.ID); {
	case position != nil && entry.HasReplica:
		table.groups[group][*position].IsCommitted = entry.IsCommitted
	case position != nil:
		table.removeReplica(group, *position)
	case entry.HasReplica:
		table.positions.Set(&entry.ID, len(table.groups[group]))
		table.groups[group] = append(table.groups[group], Replica{ID: entry.ID, StoredAt: time.Now(), IsCommitted: entry.IsCommitted})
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

// FindReplica looks a replica up without I/O.
func (local *Store) FindReplica(id videoid.ID) (Replica, bool) {
	local.replicas.mutex.RLock()
	defer local.replicas.mutex.RUnlock()
	if position := local.replicas.positions.Find(&id); position != nil {
		return local.replicas.groups[id.GetGroup()][*position], true
	}
	return Replica{ID: id}, false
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
