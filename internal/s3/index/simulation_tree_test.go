package index

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// batchNode is a batch whose segment some process has begun to upload.
type batchNode struct {
	journal.Header
	parent  *batchNode
	objects map[string]model.Object
	// isDiscarded is set once the operator has ordered a rebuild up to an earlier time.
	isDiscarded bool
}

func (n *batchNode) descendsFrom(ancestor *batchNode) bool {
	for n.Sequence > ancestor.Sequence {
		n = n.parent
	}
	return n == ancestor
}

// findLastUntil returns the last of n and its ancestors that is not later than until.
func (n *batchNode) findLastUntil(until time.Time) *batchNode {
	for n.UnixMillis > until.UnixMilli() {
		n = n.parent
	}
	return n
}

func (n *batchNode) hasExtent(videoID string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(n.objects)), func(object model.Object) bool {
		return object.Extents[0].VideoID == videoID
	})
}

// batchTree is the oracle for several databases. It has every branch of the journal, and checks these invariants,
// from which only the batches that the operator has discarded are exempt:
//
//   - The visible batches, which a writer has applied or a client has seen, form one history.
//   - A read returns a state from no earlier than the last acknowledged write of its key.
//   - The store has every extent of the last visible batch, and a journal that restores that batch.
//   - No extent is deleted during a pause of collection.
type batchTree struct {
	*simulation
	nodeMutex   sync.Mutex
	nodes       map[journal.BatchID]*batchNode
	lastVisible *batchNode
	lastWrites  map[string]*batchNode
	// discardTimes has the time up to which each such rebuild has restored the index.
	discardTimes []time.Time
	// pausedAt is the zero value unless a pause is acknowledged, and the operator has not begun to end it.
	pausedAt time.Time
}

func newBatchTree(s *simulation) *batchTree {
	root := &batchNode{objects: map[string]model.Object{}}
	tree := &batchTree{simulation: s, nodes: map[journal.BatchID]*batchNode{{}: root}, lastVisible: root, lastWrites: map[string]*batchNode{}}
	for listed, err := range s.videos.List(s.t.Context()) {
		requireSuccess(s.t, err)
		video, err := s.videos.ReadPrefix(s.t.Context(), listed.ID, -1)
		requireSuccess(s.t, err)
		tree.observeUpload(video)
	}
	return tree
}

func (b *batchTree) observeUpload(video []byte) {
	header, payload, err := b.key.Decode(video)
	requireSuccess(b.t, err)
	b.nodeMutex.Lock()
	defer b.nodeMutex.Unlock()
	if header.Kind != journal.KindSegment || b.nodes[header.BatchID] != nil {
		return
	}
	var changes format.ChangeSet
	requireSuccess(b.t, format.DecodeValue(payload, &changes))
	parent := b.nodes[header.ParentID]
	node := &batchNode{Header: header, parent: parent, objects: maps.Clone(parent.objects)}
	for _, changedRow := range changes.Rows {
		if rowkey.GetKind(changedRow.Key) != rowkey.KindObject {
			continue
		}
		key := changedRow.Key[rowkey.BucketPrefixBytes:]
		delete(node.objects, key)
		if changedRow.IsPresent() {
			object, err := evaluator.DecodeObject(changedRow)
			requireSuccess(b.t, err)
			node.objects[key] = *object
		}
	}
	b.nodes[header.BatchID] = node
}

func (b *batchTree) observeCommit(server *databaseServer) {
	current, err := readHead(context.Background(), server)
	if errors.Is(err, ErrNotInitialized) {
		return
	}
	requireSuccess(b.t, err)
	b.nodeMutex.Lock()
	defer b.nodeMutex.Unlock()
	// The last batch of a rebuilt database is still pending.
	if !current.hasPendingBatch() {
		b.recordVisible(b.nodes[current.Applied.BatchID])
	}
}

// recordVisible needs b.nodeMutex.
func (b *batchTree) recordVisible(node *batchNode) {
	switch {
	case node.isDiscarded || b.lastVisible.descendsFrom(node):
	case node.descendsFrom(b.lastVisible):
		b.lastVisible = node
		b.checkJournal()
	default:
		b.reportViolation("two histories are visible: sequence=%d otherSequence=%d", node.Sequence, b.lastVisible.Sequence)
	}
}

// checkJournal needs b.nodeMutex.
func (b *batchTree) checkJournal() {
	replay, err := b.planReplay(b.listDurableVideos())
	if err != nil || !b.nodes[replay.Segments[len(replay.Segments)-1].BatchID].descendsFrom(b.lastVisible) {
		b.reportViolation("a rebuild would lose a visible batch: sequence=%d error=%v", b.lastVisible.Sequence, err)
	}
}

func (b *batchTree) observeDeletion(videoID string) {
	if hasMarkerSize(videoID) {
		return
	}
	b.nodeMutex.Lock()
	defer b.nodeMutex.Unlock()
	var wasReferenced, isReleasedByDiscardedBatch bool
	for _, node := range b.nodes {
		wasReferenced = wasReferenced || node.hasExtent(videoID)
		// The former database collects what a discarded batch has replaced until it is fenced.
		isReleasedByDiscardedBatch = isReleasedByDiscardedBatch || node.isDiscarded && (node.parent.hasExtent(videoID) || node.hasExtent(videoID))
	}
	id := parseVideoID(videoID)
	switch {
	case b.lastVisible.hasExtent(videoID) && !isReleasedByDiscardedBatch:
		b.reportViolation("an extent is missing: sequence=%d", b.lastVisible.Sequence)
	case wasReferenced && !b.pausedAt.IsZero() && id.GetCreatedAt().After(b.pausedAt):
		b.reportViolation("an extent is deleted during a pause")
	case !wasReferenced:
		b.checkJournal()
	}
}

// findNode needs b.nodeMutex.
func (b *batchTree) findNode(sequence int64, modifiedAt time.Time) *batchNode {
	for _, node := range b.nodes {
		if node.Sequence == sequence && node.UnixMillis == modifiedAt.UnixMilli() {
			return node
		}
	}
	b.reportViolation("a client has seen a batch that has no segment: sequence=%d", sequence)
	return b.lastVisible
}

func (b *batchTree) recordAcknowledgement(key string, result model.Result) {
	b.nodeMutex.Lock()
	defer b.nodeMutex.Unlock()
	b.writeCount.Add(1)
	node := b.findNode(result.Version, result.ModifiedAt)
	b.recordVisible(node)
	if last := b.lastWrites[key]; !node.isDiscarded && (last == nil || last.Sequence < node.Sequence) {
		b.lastWrites[key] = node
	}
}

func (b *batchTree) beginRead(key string) func(model.Summary) {
	b.nodeMutex.Lock()
	defer b.nodeMutex.Unlock()
	lastWrite, discardCount := b.lastWrites[key], len(b.discardTimes)
	return func(result model.Summary) {
		b.nodeMutex.Lock()
		defer b.nodeMutex.Unlock()
		b.readCount.Add(1)
		if result.Version != 0 {
			b.recordVisible(b.findNode(result.Version, result.ModifiedAt))
		}
		if lastWrite == nil {
			return
		}
		for _, until := range b.discardTimes[discardCount:] {
			lastWrite = lastWrite.findLastUntil(until)
		}
		for _, node := range b.nodes {
			object := node.objects[key]
			isInHistory := func() bool {
				return node.isDiscarded || b.lastVisible.descendsFrom(node) || node.descendsFrom(b.lastVisible)
			}
			if object.Version == result.Version && object.ETag == result.ETag && node.descendsFrom(lastWrite) && isInHistory() {
				return
			}
		}
		b.reportViolation("a read is stale: key=%s version=%d acknowledgedSequence=%d", key, result.Version, lastWrite.Sequence)
	}
}

// recordDiscard permits the loss of the batches from until to now.
func (b *batchTree) recordDiscard(until time.Time, restoredID journal.BatchID) {
	b.nodeMutex.Lock()
	defer b.nodeMutex.Unlock()
	b.discardTimes = append(b.discardTimes, until)
	for _, node := range b.nodes {
		// The rebuild may restore a batch that was never visible, and that a discarded one has superseded.
		isSuperseded := !b.lastVisible.descendsFrom(node) && !node.descendsFrom(b.lastVisible)
		node.isDiscarded = node.isDiscarded || isSuperseded && b.nodes[restoredID].descendsFrom(node) || node.UnixMillis > until.UnixMilli()
	}
	b.lastVisible = b.lastVisible.findLastUntil(until)
	for key, node := range b.lastWrites {
		b.lastWrites[key] = node.findLastUntil(until)
	}
}

func (b *batchTree) setPausedAt(pausedAt time.Time) {
	b.nodeMutex.Lock()
	defer b.nodeMutex.Unlock()
	b.pausedAt = pausedAt
}
