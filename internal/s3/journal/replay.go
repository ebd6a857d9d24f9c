package journal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

var (
	// ErrEmpty means that no video is a segment.
	ErrEmpty = errors.New("the store has no journal segment")
	// ErrGap means that a batch is neither in a segment nor in a complete checkpoint.
	ErrGap = errors.New("the journal has a gap")
)

// Video is a journal video in the store.
type Video struct {
	Header
	ID        string
	SizeBytes int64
	// StartSequence and PageIDs are set for KindCheckpoint. The pages contain every batch up to
	// StartSequence, and any subset of the changes of the batches from there to Header.Sequence.
	StartSequence int64
	PageIDs       []string
}

// Replay lists the videos whose rows, applied in order, reproduce the index.
type Replay struct {
	// Checkpoint is the zero value if Segments starts with the first batch.
	Checkpoint Video
	// Segments follow the pages of Checkpoint. There is at least one.
	Segments []Video
}

// PlanReplay returns the videos that reproduce the index after the batch last. Following ParentID from there
// skips duplicated uploads, and the segments of other branches.
func PlanReplay(videos []Video, last Header) (Replay, error) {
	history := FindHistory(videos, last.BatchID)
	if len(history) == 0 {
		return Replay{}, fmt.Errorf("%w: missingSequence=%d", ErrGap, last.Sequence)
	}
	firstSequence := history[0].Sequence
	checkpoint := selectCheckpoint(videos, history)
	if checkpoint.ID == "" && firstSequence > 1 {
		return Replay{}, fmt.Errorf("%w: missingSequence=%d", ErrGap, firstSequence-1)
	}
	// Replay is idempotent, so the segment at StartSequence is included although the pages contain it.
	return Replay{Checkpoint: checkpoint, Segments: history[max(0, checkpoint.StartSequence-firstSequence):]}, nil
}

// ListSegmentIDs returns the video IDs of r.Segments.
func (r Replay) ListSegmentIDs() []string {
	videoIDs := make([]string, len(r.Segments))
	for segmentIndex, segment := range r.Segments {
		videoIDs[segmentIndex] = segment.ID
	}
	return videoIDs
}

// CollectVideoIDs returns the set of all videos that the replay reads.
func (r Replay) CollectVideoIDs() map[string]bool {
	videoIDs := map[string]bool{}
	for _, videoID := range slices.Concat([]string{r.Checkpoint.ID}, r.Checkpoint.PageIDs, r.ListSegmentIDs()) {
		videoIDs[videoID] = true
	}
	return videoIDs
}

// FindHistory returns the segment of lastBatchID and its consecutive ancestors, the oldest first.
func FindHistory(videos []Video, lastBatchID BatchID) (history []Video) {
	segments := map[BatchID]*Video{}
	for videoIndex, video := range videos {
		if video.Kind == KindSegment {
			segments[video.BatchID] = &videos[videoIndex]
		}
	}
	for segment := segments[lastBatchID]; segment != nil; segment = segments[segment.ParentID] {
		history = append(history, *segment)
	}
	slices.Reverse(history)
	return history
}

// CompareBatches orders two headers by epoch, and then by sequence.
func CompareBatches(left, right Header) int {
	return cmp.Or(cmp.Compare(left.Epoch, right.Epoch), cmp.Compare(left.Sequence, right.Sequence))
}

// selectCheckpoint returns the complete checkpoint of history with the highest StartSequence, if any.
func selectCheckpoint(videos, history []Video) Video {
	storedPages := map[string]bool{}
	for _, video := range videos {
		if video.Kind == KindPage {
			storedPages[video.ID] = true
		}
	}
	firstSequence := history[0].Sequence
	var selected Video
	for _, video := range videos {
		if video.Kind != KindCheckpoint || video.StartSequence < max(firstSequence-1, selected.StartSequence) {
			continue
		}
		endIndex := video.Sequence - firstSequence
		isInHistory := endIndex >= 0 && endIndex < int64(len(history)) && history[endIndex].BatchID == video.BatchID
		lacksPage := slices.ContainsFunc(video.PageIDs, func(pageID string) bool { return !storedPages[pageID] })
		if isInHistory && !lacksPage {
			selected = video
		}
	}
	return selected
}
