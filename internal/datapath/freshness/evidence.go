package freshness

import (
	"time"

	"github.com/coralreel/coralreel/internal/storage/cache"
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

// evidenceTable holds the latest lookups of one generation. A lost entry costs another lookup.
type evidenceTable = rotatingTable[Evidence]
