package freshness

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
)

// knownRecord is what a read needs of the highest visibility record that this node has seen of a video.
type knownRecord struct {
	ballot visibility.Ballot
	// hiddenErr is visibility.Value.GetError.
	hiddenErr error
	// lookupSentAt is that of the latest complete lookup, or zero if none has ended since the record arrived.
	lookupSentAt time.Time
}

type pinnedRecord struct {
	knownRecord
	pinCount int
}

// recordTable has a knownRecord for each video that the log of deletions or a running lookup has pinned, and for the
// most recent others. The zero value is empty.
type recordTable struct {
	pinned   map[videoid.ID]pinnedRecord
	unpinned rotatingTable[knownRecord]
}

func (table *recordTable) getEntry(id videoid.ID) knownRecord {
	if entry, isPinned := table.pinned[id]; isPinned {
		return entry.knownRecord
	}
	return table.unpinned.getEntry(id)
}

func (table *recordTable) setEntry(id videoid.ID, record knownRecord) {
	if entry, isPinned := table.pinned[id]; isPinned {
		table.pinned[id] = pinnedRecord{record, entry.pinCount}
	} else if record.ballot != 0 {
		table.unpinned.addEntry(id, record)
	}
}

// PinRecord keeps the video's record, also one that arrives later, until the matching UnpinRecord.
func (state *State) PinRecord(id videoid.ID) {
	table := &state.records
	if table.pinned == nil {
		table.pinned = map[videoid.ID]pinnedRecord{}
	}
	table.pinned[id] = pinnedRecord{table.getEntry(id), table.pinned[id].pinCount + 1}
	table.unpinned.removeEntry(id)
}

// UnpinRecord reverses one PinRecord.
func (state *State) UnpinRecord(id videoid.ID) {
	table := &state.records
	entry := table.pinned[id]
	if entry.pinCount--; entry.pinCount > 0 {
		table.pinned[id] = entry
		return
	}
	delete(table.pinned, id)
	table.setEntry(id, entry.knownRecord)
}

// MergeRecord takes an accepted record. If the video IsHidden afterwards, the caller purges it from memory.
func (state *State) MergeRecord(record visibility.Record) {
	if record.AcceptedBallot <= state.records.getEntry(record.ID).ballot { // Guard: GatewayKeepsHighestBallot.
		return
	}
	state.records.setEntry(record.ID, knownRecord{ballot: record.AcceptedBallot, hiddenErr: record.GetError()})
	if record.IsHidden() { // Guard: HidingRemovesEvidence.
		state.evidence.removeEntry(record.ID)
	}
}

// IsHidden reports whether the highest known record hides the video. A later record may have ended that.
func (state *State) IsHidden(id videoid.ID) bool { return state.records.getEntry(id).hiddenErr != nil }

// CheckRefusal returns videoid.ErrBlocked or videoid.ErrRetained if a read that arrived at arrivedAt gets that answer
// without another lookup. The end of a hiding is not announced, so a refusal expires with its lookup.
func (state *State) CheckRefusal(id videoid.ID, arrivedAt time.Time) error {
	record := state.records.getEntry(id)
	if arrivedAt.Sub(record.lookupSentAt) > LookupValidity { // Guard: RefusalNeedsRecentLookup.
		return nil
	}
	return record.hiddenErr
}
