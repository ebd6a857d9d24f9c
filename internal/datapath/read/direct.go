package read

import (
	"math/bits"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The cost of a large range is TCP's congestion window, which limits the bytes per round trip of each
// connection. So the owner asks the remote holders themselves: six connections instead of a relay's
// one, and one copy fewer. journal/real-size.md has the measurements.
const (
	// initialWindowBytes is what Linux sends in the first round trip of a new or idle connection.
	initialWindowBytes = 10 * 1400
	// handshakeRoundTripCount opens a connection: one for TCP, and one for TLS.
	handshakeRoundTripCount = 2
)

// isReadDirectly reports whether the remote cells of a range come from their holders, not from a relay.
func isReadDirectly(chunkRange wire.ChunkRange) bool {
	return chunkRange.GetSizeBytes() > maxBatchedBytes
}

// countRoundTrips returns the round trips in which a connection in slow start delivers one fragment's
// part of a range. Up to that many signal neither a slow holder nor congestion.
func countRoundTrips(chunkRange wire.ChunkRange, dataFragmentCount int) int {
	if !isReadDirectly(chunkRange) {
		return 1
	}
	windowCount := (chunkRange.GetSizeBytes()/int64(dataFragmentCount))/initialWindowBytes + 1
	return bits.Len64(uint64(windowCount))
}

// askHolders asks the holders of deficit more slots of a remote region, and returns the slots that
// they are likely to deliver.
func (gathering *gathering) askHolders(queue *relayQueue, deficit int, now time.Time) (expected clustermap.SlotSet) {
	view, options := gathering.view, gathering.options
	roundTripCount := countRoundTrips(gathering.chunkRange, view.GetDataFragmentCount())
	if gathering.chunkRange.Count > 1 {
		// Read-ahead would fill the window ahead of the chunks and small videos that clients wait for.
		options.Class = rpc.ClassBulk
	}
	if options.Class == rpc.ClassBulk {
		roundTripCount += handshakeRoundTripCount
	} else if gathering.remoteSlots == view.GetAllSlots()&^view.GetRegionSlots(view.Region) {
		deficit++ // A spare cell in the first attempt hides one lost packet or slow disk.
	}
	overdueAt := now.Add(time.Duration(roundTripCount)*gathering.roundTrip + gathering.slowDelay)
	for slot := range (gathering.remoteSlots & view.GetRegionSlots(queue.region)).All() {
		if expected.Count() == deficit {
			break
		}
		queue.attemptCount++
		expected |= gathering.askSlot(slot, options, overdueAt)
	}
	return expected
}
