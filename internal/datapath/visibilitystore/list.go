package visibilitystore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
)

// ListRecords returns this node's first maxCount records of a group whose IDs sort above after, in ascending order.
func (store *Store) ListRecords(group uint32, after videoid.ID, maxCount int) []visibility.Record {
	records := store.selectRecords(group, func(record visibility.Record) bool { return videoid.Compare(record.ID, after) > 0 })
	return records[:min(len(records), max(maxCount, 0))]
}

func (store *Store) listGroups() []uint32 {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.table.listGroups()
}

// visitRecords passes this node's records of a group to visit, in no particular order. visit runs under the mutex.
func (store *Store) visitRecords(group uint32, visit func(visibility.Record)) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	for record := range store.table.iterateRecords(group) {
		visit(record)
	}
}

// selectRecords returns the selected records of a group, ascending by ID. isSelected runs under the mutex.
func (store *Store) selectRecords(group uint32, isSelected func(visibility.Record) bool) (records []visibility.Record) {
	store.visitRecords(group, func(record visibility.Record) {
		if isSelected(record) {
			records = append(records, record)
		}
	})
	slices.SortFunc(records, func(left, right visibility.Record) int { return videoid.Compare(left.ID, right.ID) })
	return records
}

// listIDs returns the videos of a group's records, in no particular order.
func (store *Store) listIDs(group uint32) []videoid.ID {
	ids := make([]videoid.ID, 0, store.GetDigest(group).Count)
	store.visitRecords(group, func(record visibility.Record) { ids = append(ids, record.ID) })
	return ids
}
