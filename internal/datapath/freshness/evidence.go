package freshness

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// An evidenceTable rotates after rotationCount entries or rotationInterval. So it stays below 16 MB, and a stale holder
// costs a gateway at most one lookup per video and rotationInterval.
const (
	rotationCount    = 1 << 15
	rotationInterval = time.Minute
)

// Scope tells which candidates have answered a lookup.
type Scope uint8

const (
	// ScopeReachable is all reachable candidates, after a loss beyond the fault budget, if holders still deliver the
	// video. It permits reads for LookupValidity.
	ScopeReachable Scope = iota
	// ScopeRegion is the candidates of an isolated node's own region. It permits reads until that isolation ends.
	ScopeRegion
	// ScopePartialRegion is ScopeRegion without the answer of some candidate. It also expires after LookupValidity.
	ScopePartialRegion
	// ScopeQuorum is a read quorum. Only it clears stale marks.
	ScopeQuorum
)

// Evidence is a lookup in which no candidate reported the video's tombstone. The zero value permits nothing.
type Evidence struct {
	// Generation is the node's at SentAt.
	Generation cache.Generation
	SentAt     time.Time
	Scope      Scope
}

// evidenceTable holds the latest lookups of one generation. A lost entry costs another lookup. The zero value is empty.
type evidenceTable struct {
	newerEntries, olderEntries map[videoid.ID]Evidence
	rotatedAt                  time.Time
}

func (table *evidenceTable) getEntry(id videoid.ID) Evidence {
	if evidence, exists := table.newerEntries[id]; exists {
		return evidence
	}
	return table.olderEntries[id]
}

func (table *evidenceTable) addEntry(id videoid.ID, evidence Evidence) {
	if len(table.newerEntries) == rotationCount {
		table.rotateEntries()
	}
	if table.newerEntries == nil {
		table.newerEntries = map[videoid.ID]Evidence{}
	}
	table.newerEntries[id] = evidence
}

func (table *evidenceTable) removeEntry(id videoid.ID) {
	delete(table.newerEntries, id)
	delete(table.olderEntries, id)
}

func (table *evidenceTable) expireEntries(now time.Time) {
	if now.Sub(table.rotatedAt) >= rotationInterval {
		table.rotateEntries()
		table.rotatedAt = now
	}
}

func (table *evidenceTable) rotateEntries() {
	table.olderEntries = table.newerEntries
	table.newerEntries = nil
}
