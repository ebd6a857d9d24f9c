package admission

import "sync/atomic"

const (
	// maxRefusalCount is the attempts of one client. That many refusals cost about as much as one small miss, so
	// further ones would only keep a popular video out of the cache, and the node overloaded by its retries.
	maxRefusalCount = 4
	// refusalEntryCount remembers a video for about a second on a node that refuses 8,000 different ones a second.
	refusalEntryCount = 1 << 13
	refusalCountMask  = 0xff
)

// refusalTable counts the recent refusals of each video. An entry holds 24 bits of the video's key and the count, and
// belongs to the latest video that maps to it. Concurrent updates may lose a count. The zero value is empty.
type refusalTable [refusalEntryCount]atomic.Uint32

// tryCountRefusal returns false if key has had maxRefusalCount refusals.
func (table *refusalTable) tryCountRefusal(key uint64) bool {
	entry := &table[key%refusalEntryCount]
	tag := uint32(key>>32) &^ refusalCountMask
	value := entry.Load()
	if value&^refusalCountMask != tag {
		value = tag
	}
	if value&refusalCountMask >= maxRefusalCount {
		return false
	}
	entry.Store(value + 1)
	return true
}
