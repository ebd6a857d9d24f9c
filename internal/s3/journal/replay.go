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

// PlanReplay selects the history that contains every acknowledged batch.
//
// A writer starts a batch only after the parent's segment is durable, so every acknowledged batch is
// an ancestor of the newest one, or is that batch. The newest has the highest epoch and, within it,
// the highest sequence. Following ParentID from there skips duplicated uploads, and the late segment
// of a writer whose database was replaced.
func PlanReplay(videos []Video) (Replay, error) {
	history, err := findHistory(videos)
	if err != nil {
		return Replay{}, err
	}
	firstSequence := history[0].Sequence
	checkpoint := selectCheckpoint(videos, history)
	if checkpoint.ID == "" && firstSequence > 1 {
		return Replay{}, fmt.Errorf("%w: missingSequence=%d", ErrGap, firstSequence-1)
	}
	// Replay is idempotent, so the segment at StartSequence is included although the pages contain it.
	return Replay{Checkpoint: checkpoint, Segments: history[max(0, checkpoint.StartSequence-firstSequence):]}, nil
}

// findHistory returns the newest segment and its consecutive ancestors, the oldest first.
func findHistory(videos []Video) ([]Video, error) {
	segments := map[BatchID]*Video{}
	var newest *Video
	for videoIndex := range videos {
		video := &videos[videoIndex]
		if video.IndexID != videos[0].IndexID {
			return nil, fmt.Errorf("the store has the journals of several indexes: indexID=%d otherIndexID=%d",
				videos[0].IndexID, video.IndexID)
		}
		if video.Kind != KindSegment {
			continue
		}
		segments[video.BatchID] = video
		if newest == nil || CompareBatches(video.Header, newest.Header) > 0 {
			newest = video
		}
	}
	if newest == nil {
		return nil, ErrEmpty
	}
	// A marker proves that the parent of its batch was durable.
	for _, video := range videos {
		if video.Kind == KindMarker && video.Epoch >= newest.Epoch && video.Sequence-1 > newest.Sequence {
			return nil, fmt.Errorf("%w: missingSequence=%d", ErrGap, video.Sequence-1)
		}
	}
	var history []Video
	for segment := newest; segment != nil; segment = segments[segment.ParentID] {
		history = append(history, *segment)
	}
	slices.Reverse(history)
	return history, nil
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
