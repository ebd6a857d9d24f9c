package deletion

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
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

// logEntry is a deletion, or a visibility record that hides a video.
type logEntry struct {
	id videoid.ID
	// hopCount is the number of nodes that the entry has passed, with this one.
	hopCount byte
	record   *visibility.Record // Nil for a deletion.
	// addedAfter is the time from the log's createdAt to the entry's arrival.
	addedAfter time.Duration
}

// recordKey identifies a logged record. A video can be hidden again, and then has another ballot.
type recordKey struct {
	id     videoid.ID
	ballot visibility.Ballot
}

func getRecordKey(record *visibility.Record) recordKey {
	return recordKey{record.ID, record.AcceptedBallot} // Guard: LogKeyHasBallot.
}

// deletionLog holds the latest logCapacity entries in the order of their arrival.
type deletionLog struct {
	entries   []logEntry
	createdAt time.Time
	// start is the sequence number of entries[0]. It begins at a random value, so that a cursor
	// into the log of an earlier process is outside this one.
	start     uint64
	idSet     map[videoid.ID]struct{} // Of the deletions.
	recordSet map[recordKey]struct{}
	// tracker keeps a video's record while this log has one, because a candidate may not have received it yet.
	tracker *freshness.Tracker
}

func newDeletionLog(tracker *freshness.Tracker) *deletionLog {
	return &deletionLog{
		createdAt: time.Now(), start: 1 + rand.Uint64N(1<<62),
		idSet: map[videoid.ID]struct{}{}, recordSet: map[recordKey]struct{}{}, tracker: tracker,
	}
}

func (log *deletionLog) getEnd() uint64 { return log.start + uint64(len(log.entries)) }

// containsID reports whether the log has the video's deletion.
func (log *deletionLog) containsID(id videoid.ID) bool {
	_, isLogged := log.idSet[id]
	return isLogged
}

func (log *deletionLog) containsRecord(record visibility.Record) bool {
	_, isLogged := log.recordSet[getRecordKey(&record)]
	return isLogged
}

// addIDs appends and returns those of ids that the log lacks.
func (log *deletionLog) addIDs(ids []videoid.ID, hopCounts []byte) (newIDs []videoid.ID) {
	for index, id := range ids {
		if !log.containsID(id) && log.tryAppendEntry(logEntry{id: id}, hopCounts, index) {
			log.idSet[id] = struct{}{}
			newIDs = append(newIDs, id)
		}
	}
	return newIDs
}

// addRecords appends and returns those of records that hide their videos, and that the log lacks.
func (log *deletionLog) addRecords(records []visibility.Record, hopCounts []byte) (newRecords []visibility.Record) {
	for index, record := range records {
		if record.IsHidden() && !log.containsRecord(record) && log.tryAppendEntry(logEntry{id: record.ID, record: &record}, hopCounts, index) {
			log.recordSet[getRecordKey(&record)] = struct{}{}
			log.tracker.UpdateState(func(state *freshness.State) { state.PinRecord(record.ID) }) // Guard: TableKeepsLoggedRecord.
			newRecords = append(newRecords, record)
		}
	}
	return newRecords
}

// tryAppendEntry appends entry, unless it has passed maxHopCount nodes. An absent element of hopCounts is 0.
func (log *deletionLog) tryAppendEntry(entry logEntry, hopCounts []byte, index int) (isAppended bool) {
	if index < len(hopCounts) {
		entry.hopCount = hopCounts[index]
	}
	if entry.hopCount >= maxHopCount {
		return false
	}
	if len(log.entries) == logCapacity {
		log.removeOldestEntry()
	}
	entry.hopCount++
	entry.addedAfter = time.Since(log.createdAt)
	log.entries = append(log.entries, entry)
	return true
}

func (log *deletionLog) removeOldestEntry() {
	oldest := log.entries[0]
	if oldest.record == nil {
		delete(log.idSet, oldest.id)
	} else {
		delete(log.recordSet, getRecordKey(oldest.record))
		log.tracker.UpdateState(func(state *freshness.State) { state.UnpinRecord(oldest.id) })
	}
	log.entries = log.entries[1:]
	log.start++
}

// findCursor returns the sequence number of the first entry that arrived within age.
func (log *deletionLog) findCursor(age time.Duration) uint64 {
	index, _ := slices.BinarySearchFunc(log.entries, time.Since(log.createdAt)-age, func(entry logEntry, addedAfter time.Duration) int {
		return cmp.Compare(entry.addedAfter, addedAfter)
	})
	return log.start + uint64(index)
}

// findTail returns the sequence number of the first of the last count entries.
func (log *deletionLog) findTail(count int) uint64 {
	return log.start + uint64(max(0, len(log.entries)-count))
}

// buildAnnouncement returns at most limit entries from cursor on, and the cursor that follows them.
// It skips those beyond maxBacklog, and reports that as a gap.
func (log *deletionLog) buildAnnouncement(cursor, limit uint64) (announcement wire.Announcement, end uint64) {
	first := max(cursor, log.findTail(maxBacklog))
	end = min(log.getEnd(), first+limit)
	announcement.HasGap = cursor < first
	appendEntries(&announcement, log.entries[first-log.start:end-log.start])
	return announcement, end
}

func appendEntries(announcement *wire.Announcement, entries []logEntry) {
	for _, entry := range entries {
		if entry.record == nil { // Guard: AnnouncementIsNoDeletion.
			announcement.IDs = append(announcement.IDs, entry.id)
			announcement.HopCounts = append(announcement.HopCounts, entry.hopCount)
		} else {
			announcement.Hidden = append(announcement.Hidden, *entry.record)
			announcement.HiddenHopCounts = append(announcement.HiddenHopCounts, entry.hopCount)
		}
	}
}

func countEntries(announcement *wire.Announcement) int {
	return len(announcement.IDs) + len(announcement.Hidden)
}
