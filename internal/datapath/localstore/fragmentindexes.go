package localstore

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// fragmentIndexTable bounds the fragment indexes that the store has in each group. The store's digest of fragments
// covers videos and no indexes, so it describes a slot only while the node has no fragment of another slot.
type fragmentIndexTable struct {
	mutex  sync.Mutex
	groups map[uint32]fragmentIndexes
}

type fragmentIndexes struct {
	seen clustermap.SlotSet // Found by a scan, or written by this process.
	// scannedAfter is the Store.lostAt at the start of the latest scan. A volume that returns replaces that pointer.
	scannedAfter *time.Time
}

// addIndexes must precede the write of a fragment. scannedAfter is nil unless indexes is the result of a scan.
func (table *fragmentIndexTable) addIndexes(group uint32, indexes clustermap.SlotSet, scannedAfter *time.Time) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.groups == nil {
		table.groups = map[uint32]fragmentIndexes{}
	}
	known := table.groups[group]
	table.groups[group] = fragmentIndexes{seen: known.seen | indexes, scannedAfter: cmp.Or(scannedAfter, known.scannedAfter)}
}

// getFragmentIndexes returns a superset of the group's fragment indexes, without I/O.
func (local *Store) getFragmentIndexes(group uint32) (indexes clustermap.SlotSet, isKnown bool) {
	if state := local.Groups.GetState(group); state.IsClean {
		return indexes.With(state.Slot), true
	}
	local.fragmentIndexes.mutex.Lock()
	defer local.fragmentIndexes.mutex.Unlock()
	if known := local.fragmentIndexes.groups[group]; known.scannedAfter == local.lostAt.Load() {
		return known.seen, true
	}
	return 0, false
}

// ScanFragmentIndexes lets the summaries of a group state its fragment indexes. It reads the index unless they are known.
func (local *Store) ScanFragmentIndexes(group uint32) {
	if _, isKnown := local.getFragmentIndexes(group); isKnown {
		return
	}
	lostAt, indexes := local.lostAt.Load(), clustermap.SlotSet(0)
	// After an error they stay unknown, which is the safe state.
	if local.visitFragments(group, func(entry blobstore.Entry) { indexes |= clustermap.SlotSet(entry.Fragments) }) == nil {
		local.fragmentIndexes.addIndexes(group, indexes, lostAt)
	}
}

// HasOnlyFragmentsOf reports whether the node is known to have no fragment of another slot of group.
func (local *Store) HasOnlyFragmentsOf(group uint32, slot int) bool {
	indexes, isKnown := local.getFragmentIndexes(group)
	return isKnown && indexes.Without(slot) == 0
}

// DigestSlotFragments returns, per bucket, the digest of the videos whose fragment of slot this node has.
// It reads the index only if the node may have fragments of another slot.
func (local *Store) DigestSlotFragments(group uint32, slot int) ([]wire.Digest, error) {
	digests := local.DigestBuckets(group, wire.InventoryFragments)
	if local.HasOnlyFragmentsOf(group, slot) {
		return digests, nil
	}
	clear(digests)
	return digests, local.visitFragments(group, func(entry blobstore.Entry) {
		if clustermap.SlotSet(entry.Fragments).Has(slot) {
			digests[entry.ID.GetBucket()].AddVideo(entry.ID)
		}
	})
}

// visitFragments visits the entries of each bucket of group that has a fragment.
func (local *Store) visitFragments(group uint32, visit func(blobstore.Entry)) error {
	for bucket, digest := range local.Blobs.GetDigests(group, blobstore.KindFragment) {
		if digest.Count == 0 {
			continue
		}
		entries, err := local.Blobs.ListBucket(group, bucket)
		if err != nil {
			return fmt.Errorf("list fragments: group=%d bucket=%d: %w", group, bucket, err)
		}
		for _, entry := range entries {
			visit(entry)
		}
	}
	return nil
}
