package index

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// The commit protocol, without its I/O. The writer takes each batch through three steps:
//
//  1. A transaction evaluates the requests, and stores the result as the pending batch (beginBatch).
//  2. The writer uploads the batch as a segment, and a new marker. It then deletes the marker that the
//     batch retired, and then confirms the remaining ones.
//  3. A transaction applies the batch to the tables, and publishes its outcome (finishBatch).
//
// Step 1 fixes the content of the batch, so a fenced writer's late upload, a repeated upload and the
// upload of the next writer are all copies of one segment. Step 3 follows step 2, so the tables have
// only durable rows: no read returns a name that a rebuild would lose, and no video is released by a
// change that a rebuild would undo. Every state of the database before step 1 names a marker that
// step 2 deletes, so a database that lacks an acknowledged batch is recognized. That deletion follows the
// upload, so a rebuild that finds the marker deleted knows that the segment exists.

const (
	// markerCount is the length of MarkerIDs between two batches. One fewer remains while a batch is pending.
	markerCount = 2
	// Two takeovers delete the same half of tiebreakerCount videos with a probability of 1 in 2.7 million.
	tiebreakerCount = 24
)

const (
	// noOwnerID is no server's ID.
	noOwnerID = -1
	// noTerm is the term of no batch.
	noTerm = -1
)

// startEpoch returns the state of a newly elected writer. The time keeps the epoch above that of a
// writer whose election the database has lost.
func (s headState) startEpoch(now time.Time) headState {
	s.Epoch = max(s.Epoch+1, now.UnixMilli())
	return s
}

// beginBatch returns the state in which a batch is evaluated. The batch retires the first of s.MarkerIDs.
func (s headState) beginBatch(batchID journal.BatchID, submissions []format.Submission, now time.Time) headState {
	s.Pending = format.Position{
		Epoch:      s.Epoch,
		Sequence:   s.Applied.Sequence + 1,
		UnixMillis: now.UnixMilli(),
		BatchID:    batchID,
		ParentID:   s.Applied.BatchID,
	}
	s.MarkerIDs = s.MarkerIDs[min(len(s.MarkerIDs), 1):]
	for _, submitted := range submissions {
		if barrier := submitted.Request.Barrier; barrier != nil {
			s.OrphanCutoffMillis = max(s.OrphanCutoffMillis, barrier.OrphanCutoffMillis)
		}
	}
	return s
}

// getEvaluationParameters needs a result of beginBatch.
func (s headState) getEvaluationParameters() evaluator.Parameters {
	return evaluator.Parameters{Position: s.Pending, OrphanCutoffMillis: s.OrphanCutoffMillis, ServerID: s.OwnerID}
}

// recordEvaluation returns the state after step 1, given the batch that evaluated a prefix of submissions.
func (s headState) recordEvaluation(evaluated format.Batch, submissions []format.Submission) headState {
	hasChange := len(evaluated.Changes.Rows) > 0
	for submissionIndex, answer := range evaluated.Outcome.Responses {
		barrier := submissions[submissionIndex].Request.Barrier
		if barrier != nil && barrier.CollectionPausedUntilMillis != nil && answer.Refusal == "" {
			s.CollectionPausedUntilMillis = *barrier.CollectionPausedUntilMillis
			hasChange = true
		}
	}
	if hasChange {
		s.Lineage.LastChange = s.getBranch().GetPosition()
	}
	return s
}

func (s headState) buildSegmentState() *format.SegmentState {
	return &format.SegmentState{
		Lineage: s.Lineage, CollectionPausedUntilMillis: s.CollectionPausedUntilMillis,
		NextMarkerID: s.MarkerIDs[0], OwnerMarkerID: s.OwnerMarkerIDs[0],
	}
}

// finishBatch returns the state after step 3.
func (s headState) finishBatch(newMarkerID string) headState {
	s.Applied = s.Pending
	s.Pending = format.Position{}
	s.MarkerIDs = slices.Concat(s.MarkerIDs, []string{newMarkerID})
	return s
}

// markerSet has the new markers of a takeover.
type markerSet struct {
	markerIDs, ownerMarkerIDs, tiebreakerIDs []string
}

// announceTakeover returns the state in which a takeover deletes the owner markers and a random half of each
// set of tiebreakers, and then confirms the other markers and halves.
func (s headState) announceTakeover(next markerSet) headState {
	s.OwnerID = noOwnerID
	s.ReplacedMarkerIDs = slices.Clone(s.OwnerMarkerIDs)
	for _, tiebreakerIDs := range s.TiebreakerIDs {
		shuffledIDs := slices.Clone(tiebreakerIDs)
		rand.Shuffle(len(shuffledIDs), reflect.Swapper(shuffledIDs))
		s.ReplacedMarkerIDs = append(s.ReplacedMarkerIDs, shuffledIDs[:len(shuffledIDs)/2]...)
		s.RetainedMarkerIDs = slices.Concat(s.RetainedMarkerIDs, shuffledIDs[len(shuffledIDs)/2:])
	}
	s.OwnerMarkerIDs = next.ownerMarkerIDs
	s.TiebreakerIDs = [][]string{next.tiebreakerIDs}
	return s
}

// replaceRemainingMarkers returns the state in which a takeover deletes all that it has confirmed.
func (s headState) replaceRemainingMarkers(next markerSet) headState {
	s.ReplacedMarkerIDs = slices.Concat(s.MarkerIDs, s.RetainedMarkerIDs)
	s.RetainedMarkerIDs = nil
	s.MarkerIDs = next.markerIDs
	return s
}

// finishTakeover returns the state in which serverID may begin batches, in a new term.
func (s headState) finishTakeover(serverID int64, now time.Time) headState {
	// The former server may have uploaded one more segment, but can no longer acknowledge it.
	if former := s.getBranch(); former.Lineage.Term != noTerm && former.Sequence > 0 {
		s.Lineage = former.Lineage.Supersede(journal.Position{Term: former.Lineage.Term, Sequence: former.Sequence + 1})
	}
	s = s.startEpoch(now)
	s.Lineage.Term = s.Epoch
	s.OwnerID = serverID
	s.ReplacedMarkerIDs = nil
	s.InheritedSequence = s.Pending.Sequence
	return s
}

// abandonMarkers returns a state that needs a takeover, and in which unreadableIDs need not be readable.
func (s headState) abandonMarkers(unreadableIDs []string) headState {
	moveUnreadable := func(source, destination *[]string) {
		var readableIDs []string
		for _, markerID := range *source {
			if slices.Contains(unreadableIDs, markerID) {
				*destination = slices.Concat(*destination, []string{markerID})
			} else {
				readableIDs = append(readableIDs, markerID)
			}
		}
		*source = readableIDs
	}
	moveUnreadable(&s.MarkerIDs, &s.RetainedMarkerIDs)
	moveUnreadable(&s.OwnerMarkerIDs, &s.ReplacedMarkerIDs)
	s.OwnerID = noOwnerID
	return s
}

// isOwnedBy reports whether serverID has finished the last takeover.
func (s headState) isOwnedBy(serverID int64) bool { return s.OwnerID == serverID && s.Lineage.Term > 0 }

// hasJournaledTerm reports whether a segment records the last takeover, and with it the choice of a rebuild.
func (s headState) hasJournaledTerm() bool { return s.Applied.Epoch >= s.Lineage.Term }

// awaitsJournaledRebuild holds until the last batch of a rebuild is durable, and a segment records what it has
// discarded. Until then, another history may need the videos that this one has released. An exact rebuild need not wait,
// and cannot in a full store, which lets it take over only after collection.
func (s headState) awaitsJournaledRebuild() bool {
	if s.Lineage.Term == noTerm && s.IsExactRebuild && s.InheritedSequence != s.Pending.Sequence {
		return false
	}
	return s.Lineage.Term == noTerm || s.Pending == s.Applied || len(s.Lineage.Discarded) > 0 && !s.hasJournaledTerm()
}

// isUnchangedImport holds for an index from `rebuild --until` before its first change. It may be at a standby site, whose
// next import can need any video that it has. So it neither expires a row nor releases a journal by itself.
func (s headState) isUnchangedImport() bool {
	return s.Lineage.Discarded.ContainsBatch(s.Lineage.LastChange)
}

// getBranch returns the history that ends with the last batch of the database, applied or not.
func (s headState) getBranch() journal.Branch {
	last := s.Applied
	if s.hasPendingBatch() {
		last = s.Pending
	}
	branch := journal.Branch{Header: s.buildHeader(journal.KindSegment, last), Lineage: s.Lineage}
	if s.Lineage.Term == 0 {
		branch.Lineage = journal.BuildVersion2Lineage(s.IndexID, last.Epoch, last.Sequence)
	}
	return branch
}

func (s headState) hasPendingBatch() bool { return s.Pending != format.Position{} }

// getLastSequence returns the sequence of the last batch that the database has, applied or not.
func (s headState) getLastSequence() int64 { return max(s.Applied.Sequence, s.Pending.Sequence) }

// listMarkerIDs returns the markers that must be readable.
func (s headState) listMarkerIDs() []string { return slices.Concat(s.MarkerIDs, s.OwnerMarkerIDs) }

// listConfirmedIDs returns the markers whose deletion makes the database outdated.
func (s headState) listConfirmedIDs() []string {
	return slices.Concat(s.listMarkerIDs(), s.RetainedMarkerIDs)
}

func (s headState) hasMarker(markerID string) bool {
	return slices.Contains(s.listConfirmedIDs(), markerID)
}

func (s headState) hasTiebreaker(videoID string) bool {
	return slices.Contains(slices.Concat(s.TiebreakerIDs...), videoID)
}

func (s headState) buildHeader(kind journal.Kind, at format.Position) journal.Header {
	return journal.Header{
		Kind: kind, IndexID: s.IndexID,
		Epoch: at.Epoch, Sequence: at.Sequence, UnixMillis: at.UnixMillis, BatchID: at.BatchID, ParentID: at.ParentID,
	}
}

func getPosition(header journal.Header) format.Position {
	return format.Position{Epoch: header.Epoch, Sequence: header.Sequence, UnixMillis: header.UnixMillis, BatchID: header.BatchID, ParentID: header.ParentID}
}
