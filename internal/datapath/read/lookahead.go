package read

import (
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// A stream fetches between minLookaheadChunks and maxLookaheadChunks ahead, rounded up to a range. The
	// maximum lets it move 12 MiB per cross-region round trip.
	minLookaheadChunks = 5
	maxLookaheadChunks = 3 * wire.MaxRangeChunks
	// lookaheadTime is how long the lookahead lasts at the stream's own rate.
	lookaheadTime = time.Second
)

// computeLookahead returns how many chunks to fetch ahead for a client that has taken takenCount chunks in
// elapsed. That rate is the slower of the client and the stream's share of the link. The lookahead also
// grows no faster than takenCount, so an abandoned view wastes little.
func computeLookahead(takenCount int, elapsed time.Duration) int {
	byRate := int(time.Duration(takenCount) * lookaheadTime / max(elapsed, time.Millisecond))
	return minLookaheadChunks + min(byRate, 2*takenCount, maxLookaheadChunks-minLookaheadChunks)
}

// getRangeEnd returns the end of the range that starts at index. Ranges end on fixed boundaries, so that
// the gateways of a viral video ask for the same ones. The first chunk of a run is a range of its own,
// because the client waits for it.
func getRangeEnd(index, runStart int) int {
	if index == runStart {
		return index + 1
	}
	return (index/wire.MaxRangeChunks + 1) * wire.MaxRangeChunks
}
