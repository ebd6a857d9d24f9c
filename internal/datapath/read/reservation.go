package read

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// reservation is the share of a memory budget that a stream acquired to start a fetch. The bytes stay
// in memory while the fetch runs or any stream uses its result, so the last of those releases it.
type reservation struct {
	referenceCount atomic.Int32
	release        atomic.Pointer[func()]
}

func (reservation *reservation) addReference() { reservation.referenceCount.Add(1) }

func (reservation *reservation) dropReference() {
	if reservation.referenceCount.Add(-1) == 0 {
		if release := reservation.release.Swap(nil); release != nil {
			(*release)()
		}
	}
}

// joinFetch returns the fetch in progress that covers a chunk, with a reference, or nil.
func (reader *Reader) joinFetch(chunkRange wire.ChunkRange) *flight {
	joined := reader.fetches.findFlight(chunkRange.ID, chunkRange.First)
	if joined != nil {
		joined.reservation.addReference()
	}
	return joined
}

// startFetch starts or joins the fetch of the first chunk of chunkRange, and returns it with a
// reference. It takes over the size of chunkRange, which the caller has acquired from budget.
func (reader *Reader) startFetch(chunkRange wire.ChunkRange, budget *semaphore.Weighted) *flight {
	release := func() { budget.Release(chunkRange.GetSizeBytes()) }
	joined, isNew := reader.fetches.joinFlight(chunkRange)
	joined.reservation.addReference()
	if !isNew {
		release()
		return joined
	}
	joined.reservation.release.Store(&release)
	joined.reservation.addReference()
	go func() {
		defer joined.reservation.dropReference()
		reader.runFetch(joined)
	}()
	return joined
}
