package deletion

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// logCapacity is ten minutes of deletions at 100 a second.
	logCapacity = 65536
	// maxBacklog is the most deletions that another node can catch up on. It is below logCapacity so that the
	// node's neighbors still have them all when it announces them in turn, and do not flood them again.
	maxBacklog = logCapacity / 2
	// maxHopCount is over three times the diameter of the largest overlay. It ends the flood of a burst that
	// exceeds logCapacity, in which a deletion can return to a node that has already forgotten it.
	maxHopCount = 48
)

// deletionLog holds the latest logCapacity deletions in the order of their arrival.
type deletionLog struct {
	ids []videoid.ID
	// hopCounts has, for each of ids, the number of nodes that it has passed, with this one.
	hopCounts []byte
	// addedAfter has, for each of ids, the time from createdAt to its arrival.
	addedAfter []time.Duration
	createdAt  time.Time
	// start is the sequence number of ids[0]. It begins at a random value, so that a cursor
	// into the log of an earlier process is outside this one.
	start uint64
	idSet map[videoid.ID]struct{}
}

func newDeletionLog() *deletionLog {
	return &deletionLog{createdAt: time.Now(), start: 1 + rand.Uint64N(1<<62), idSet: map[videoid.ID]struct{}{}}
}

func (log *deletionLog) getEnd() uint64 { return log.start + uint64(len(log.ids)) }

func (log *deletionLog) containsID(id videoid.ID) bool {
	_, isLogged := log.idSet[id]
	return isLogged
}

// addIDs appends and returns those of ids that the log lacks. An absent hop count is 0.
func (log *deletionLog) addIDs(ids []videoid.ID, hopCounts []byte) (newIDs []videoid.ID) {
	elapsed := time.Since(log.createdAt)
	for index, id := range ids {
		var hopCount byte
		if index < len(hopCounts) {
			hopCount = hopCounts[index]
		}
		if log.containsID(id) || hopCount >= maxHopCount {
			continue
		}
		if len(log.ids) == logCapacity {
			delete(log.idSet, log.ids[0])
			log.ids, log.hopCounts, log.addedAfter, log.start = log.ids[1:], log.hopCounts[1:], log.addedAfter[1:], log.start+1
		}
		log.ids, log.hopCounts, log.addedAfter = append(log.ids, id), append(log.hopCounts, hopCount+1), append(log.addedAfter, elapsed)
		log.idSet[id], newIDs = struct{}{}, append(newIDs, id)
	}
	return newIDs
}

// findCursor returns the sequence number of the first deletion that arrived within age.
func (log *deletionLog) findCursor(age time.Duration) uint64 {
	index, _ := slices.BinarySearch(log.addedAfter, time.Since(log.createdAt)-age)
	return log.start + uint64(index)
}

// findTail returns the sequence number of the first of the last count deletions.
func (log *deletionLog) findTail(count int) uint64 {
	return log.start + uint64(max(0, len(log.ids)-count))
}

// buildAnnouncement returns at most limit deletions from cursor on, and the cursor that follows them.
// It skips those beyond maxBacklog, and reports that as a gap. The returned IDs never change.
func (log *deletionLog) buildAnnouncement(cursor, limit uint64) (announcement wire.Announcement, end uint64) {
	first := max(cursor, log.findTail(maxBacklog))
	end = min(log.getEnd(), first+limit)
	firstIndex, endIndex := first-log.start, end-log.start
	return wire.Announcement{IDs: log.ids[firstIndex:endIndex], HopCounts: log.hopCounts[firstIndex:endIndex], HasGap: cursor < first}, end
}
