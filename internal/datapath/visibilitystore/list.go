package visibilitystore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
)

// ListRecords returns this node's first maxCount records of a group whose IDs sort above after, in ascending order.
func (store *Store) ListRecords(group uint32, after videoid.ID, maxCount int) []visibility.Record {
	records := slices.DeleteFunc(store.listRecords(group), func(record visibility.Record) bool { return videoid.Compare(record.ID, after) <= 0 })
	return records[:min(len(records), max(maxCount, 0))]
}
