package diskstore

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/idmap"
)

// inlineRecordCount covers a fragment and a commit marker, and with the fingerprint fills one cache line.
const inlineRecordCount = 2

// inlineRecords holds the first records of an entry. An unused element has the segment number 0.
type inlineRecords [inlineRecordCount]indexdb.Location

// entryTable holds index entries in 85 to 171 bytes each, which the garbage collector need not scan.
type entryTable struct {
	inline   idmap.Map[inlineRecords]
	overflow idmap.Map[indexdb.Locations] // the records after the inline ones
}

// appendEntry appends the records of a video to destination.
func (table *entryTable) appendEntry(destination indexdb.Locations, id *videoid.ID) (entry indexdb.Locations, isFound bool) {
	records := table.inline.Find(id)
	if records == nil {
		return destination, false
	}
	for index := range records {
		if records[index].Segment == 0 {
			return destination, true
		}
		destination = append(destination, records[index])
	}
	if remainder := table.overflow.Find(id); remainder != nil {
		destination = append(destination, *remainder...)
	}
	return destination, true
}

// setEntry retains entry only if it is longer than inlineRecordCount.
func (table *entryTable) setEntry(id *videoid.ID, entry indexdb.Locations) {
	var records inlineRecords
	if copy(records[:], entry) < len(entry) {
		table.overflow.Set(id, entry[inlineRecordCount:])
	} else {
		table.overflow.Delete(id)
	}
	table.inline.Set(id, records)
}

func (table *entryTable) deleteEntry(id *videoid.ID) {
	table.inline.Delete(id)
	table.overflow.Delete(id)
}
