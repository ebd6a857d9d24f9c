package freshness

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A rotatingTable rotates after rotationCount entries or rotationInterval. So it stays below 20 MB, and a stale holder
// costs a gateway at most one lookup per video and rotationInterval.
const (
	rotationCount    = 1 << 15
	rotationInterval = time.Minute
)

// rotatingTable holds the latest entries. The zero value is empty.
type rotatingTable[Entry any] struct {
	newerEntries, olderEntries map[videoid.ID]Entry
	rotatedAt                  time.Time
}

func (table *rotatingTable[Entry]) getEntry(id videoid.ID) Entry {
	if entry, exists := table.newerEntries[id]; exists {
		return entry
	}
	return table.olderEntries[id]
}

func (table *rotatingTable[Entry]) addEntry(id videoid.ID, entry Entry) {
	if len(table.newerEntries) == rotationCount {
		table.rotateEntries()
	}
	if table.newerEntries == nil {
		table.newerEntries = map[videoid.ID]Entry{}
	}
	table.newerEntries[id] = entry
}

func (table *rotatingTable[Entry]) removeEntry(id videoid.ID) {
	delete(table.newerEntries, id)
	delete(table.olderEntries, id)
}

func (table *rotatingTable[Entry]) expireEntries(now time.Time) {
	if now.Sub(table.rotatedAt) >= rotationInterval {
		table.rotateEntries()
		table.rotatedAt = now
	}
}

func (table *rotatingTable[Entry]) rotateEntries() {
	table.olderEntries = table.newerEntries
	table.newerEntries = nil
}
