package index

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/s3/journal"
)

// The commit protocol, without its I/O. The writer takes each batch through three steps:
//
//  1. A transaction evaluates the requests, and stores the result as the pending batch (beginBatch).
//  2. The writer uploads the batch as a segment. In parallel it uploads a new marker, deletes the
//     markers that the batch retired, and then confirms the remaining ones.
//  3. A transaction applies the batch to the tables, and publishes its outcome (finishBatch).
//
// Step 1 fixes the content of the batch, so a fenced writer's late upload, a repeated upload and the
// upload of the next writer are all copies of one segment. Step 3 follows step 2, so the tables have
// only durable rows: no read returns a name that a rebuild would lose, and no video is released by a
// change that a rebuild would undo. Every state of the database before step 1 names a marker that
// step 2 deletes, so a database that lacks an acknowledged batch is recognized.

// markerCount is the number of markers between two batches. One fewer remains while a batch is pending, and a
// takeover needs two.
const markerCount = 3

// noOwnerID is the OwnerID during a takeover. It is no server's ID.
const noOwnerID = -1

// startEpoch returns the state of a newly elected writer. The time keeps the epoch above that of a
// writer whose election the database has lost.
func (s headState) startEpoch(now time.Time) headState {
	s.Epoch = max(s.Epoch+1, now.UnixMilli())
	return s
}

// beginBatch returns the state after step 1. The batch retires s.MarkerIDs.
func (s headState) beginBatch(batchID journal.BatchID, submissions []submission, now time.Time) headState {
	s.Pending = position{
		Epoch:      s.Epoch,
		Sequence:   s.Applied.Sequence + 1,
		UnixMillis: now.UnixMilli(),
		BatchID:    batchID,
		ParentID:   s.Applied.BatchID,
	}
	s.MarkerIDs = s.SpareMarkerIDs[:min(len(s.SpareMarkerIDs), 1)]
	s.SpareMarkerIDs = s.SpareMarkerIDs[len(s.MarkerIDs):]
	for _, submitted := range submissions {
		if barrier := submitted.Request.Barrier; barrier != nil {
			s.OrphanCutoffMillis = max(s.OrphanCutoffMillis, barrier.OrphanCutoffMillis)
		}
	}
	return s
}

// finishBatch returns the state after step 3.
func (s headState) finishBatch(newMarkerID string) headState {
	s.Applied = s.Pending
	s.Pending = position{}
	s.SpareMarkerIDs = slices.Concat(s.SpareMarkerIDs, []string{newMarkerID})
	return s
}

// replaceSpareMarkers returns the state after the first step of a takeover.
func (s headState) replaceSpareMarkers(newMarkerIDs []string) headState {
	s.OwnerID = noOwnerID
	s.ReplacedMarkerIDs = s.SpareMarkerIDs
	s.SpareMarkerIDs = newMarkerIDs
	return s
}

// replaceOldestMarker returns the state after the second step of a takeover.
func (s headState) replaceOldestMarker(newMarkerID string) headState {
	s.ReplacedMarkerIDs = s.MarkerIDs
	s.MarkerIDs = []string{newMarkerID}
	return s
}

// finishTakeover returns the state in which serverID may begin batches. Their epoch exceeds that of any
// writer that the former server elected before it was fenced.
func (s headState) finishTakeover(serverID int64, now time.Time) headState {
	s.OwnerID = serverID
	s.ReplacedMarkerIDs = nil
	s.InheritedSequence = s.Pending.Sequence
	return s.startEpoch(now)
}

func (s headState) hasPendingBatch() bool { return s.Pending != position{} }

// getLastSequence returns the sequence of the last batch that the database has, applied or not.
func (s headState) getLastSequence() int64 { return max(s.Applied.Sequence, s.Pending.Sequence) }

func (s headState) listMarkerIDs() []string { return slices.Concat(s.MarkerIDs, s.SpareMarkerIDs) }

func (s headState) hasMarker(markerID string) bool {
	return slices.Contains(s.listMarkerIDs(), markerID)
}

func (s headState) buildHeader(kind journal.Kind, at position) journal.Header {
	return journal.Header{
		Kind: kind, IndexID: s.IndexID,
		Epoch: at.Epoch, Sequence: at.Sequence, UnixMillis: at.UnixMillis, BatchID: at.BatchID, ParentID: at.ParentID,
	}
}

func getPosition(header journal.Header) position {
	return position{header.Epoch, header.Sequence, header.UnixMillis, header.BatchID, header.ParentID}
}
