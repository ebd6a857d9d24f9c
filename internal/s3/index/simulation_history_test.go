package index

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// appliedState is the content of the tables after one batch.
type appliedState struct {
	batchID journal.BatchID
	objects map[string]model.Object
}

// history has every state that a read could have seen. The simulation checks these invariants against it:
//
//   - A state is in the journal before it is in the tables, and is never replaced by another history.
//   - A read returns a state from no earlier than the last acknowledged write of its key.
//   - The store has every extent of the latest state.
type history struct {
	mutex                 sync.Mutex
	states                map[int64]appliedState
	lastSequence          int64
	acknowledgedSequences map[string]int64
	// isBehind holds from the loss of commits until the database has them again. Reads may be stale
	// until then, and for cacheValidity after recoveredAt. With changesServer, no read may be stale.
	isBehind    bool
	recoveredAt time.Time
	lossCount   int

	readCount, writeCount, rebuildCount atomic.Int64
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	if !s.t.Failed() {
		s.t.Errorf("%s time=%s", fmt.Sprintf(format, arguments...), time.Now().Format("04:05.000"))
	}
}

func (s *simulation) recordHead(server *databaseServer, current head) {
	s.mutex.Lock()
	defer s.checkExtents()
	defer s.mutex.Unlock()
	sequence := current.Applied.Sequence
	if s.isBehind {
		s.recoveredAt = time.Now()
	}
	s.isBehind = sequence < s.lastSequence
	if known, isKnown := s.states[sequence]; isKnown {
		if known.batchID != current.Applied.BatchID {
			s.reportViolation("a visible batch is replaced: sequence=%d", sequence)
		}
		return
	}
	rows, err := readRange(context.Background(), server, scanRowsStatement, rowkey.GetPrefixRange(rowkey.KindObject), simulatedKeyCount)
	requireSuccess(s.t, err)
	state := appliedState{current.Applied.BatchID, map[string]model.Object{}}
	for _, objectRow := range rows {
		object, err := evaluator.DecodeObject(objectRow)
		requireSuccess(s.t, err)
		state.objects[objectRow.Key[rowkey.BucketPrefixBytes:]] = *object
	}
	s.states[sequence] = state
	s.lastSequence = sequence
	if !current.hasPendingBatch() {
		s.checkDurability(current.Applied)
	}
}

// checkDurability checks that the acknowledged uploads alone suffice to rebuild applied.
func (s *simulation) checkDurability(applied format.Position) {
	videos := s.listDurableVideos()
	replay, err := s.planReplay(videos)
	if !slices.ContainsFunc(replay.Segments, func(video journal.Video) bool { return video.BatchID == applied.BatchID }) {
		s.reportViolation("a rebuild would lose a visible batch: sequence=%d error=%v", applied.Sequence, err)
		return
	}
	last := replay.Segments[len(replay.Segments)-1]
	for _, video := range videos {
		// A marker proves that the parent of its batch was durable.
		provesGap := video.Kind == journal.KindMarker && video.Epoch >= last.Epoch && video.Sequence-1 > last.Sequence
		if provesGap || video.IndexID != last.IndexID {
			s.reportViolation("a rebuild would refuse the journal: header=%+v lastSequence=%d", video.Header, last.Sequence)
		}
	}
}

// listDurableVideos returns the journal videos whose uploads have succeeded.
func (s *simulation) listDurableVideos() []journal.Video {
	inventory, err := s.readInventory(context.Background(), nil)
	requireSuccess(s.t, err)
	return slices.DeleteFunc(inventory.videos, func(video journal.Video) bool {
		_, isUnacknowledged := s.unacknowledgedVideoIDs.Load(video.ID)
		return isUnacknowledged
	})
}

func (s *simulation) planReplay(videos []journal.Video) (journal.Replay, error) {
	ends, err := s.readBranchEnds(context.Background(), videos, RebuildOptions{})
	requireSuccess(s.t, err)
	candidates, err := journal.SelectBranches(ends.branches, "")
	if err != nil {
		return journal.Replay{}, err
	}
	return journal.PlanReplay(videos, candidates[0].Header)
}

func (s *simulation) observeUpload([]byte) {}

func (s *simulation) observeDeletion(string) { s.checkExtents() }

func (s *simulation) checkExtents() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, object := range s.states[s.lastSequence].objects {
		if err := s.videos.Stat(context.Background(), object.Extents[0].VideoID); err != nil {
			s.reportViolation("an extent is missing: key=%s error=%v", key, err)
		}
	}
}

func (s *simulation) recordLoss() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBehind = true
	s.lossCount++
}

func (s *simulation) recordAcknowledgement(key string, result model.Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acknowledgedSequences[key] = max(s.acknowledgedSequences[key], result.Version)
	s.writeCount.Add(1)
}

func (s *simulation) beginRead(key string) func(model.Summary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	minSequence := s.acknowledgedSequences[key]
	wasBehind := s.isBehind || time.Since(s.recoveredAt) < cacheValidity
	lossCount := s.lossCount
	return func(result model.Summary) {
		version := result.Version
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if (wasBehind || lossCount != s.lossCount) && !s.changesServer {
			return
		}
		s.readCount.Add(1)
		for sequence := minSequence; sequence <= s.lastSequence; sequence++ {
			if s.states[sequence].objects[key].Version == version {
				return
			}
		}
		s.reportViolation("a read is stale: key=%s version=%d acknowledgedSequence=%d", key, version, minSequence)
	}
}
