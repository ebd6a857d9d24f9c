package rebuild

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// The resolver fetches between minLookaheadChunks and maxLookaheadChunks ahead of a view, rounded up to a
	// range. The maximum lets it move 12 MiB per cross-region round trip.
	minLookaheadChunks = 4
	maxLookaheadChunks = 5 * wire.MaxRangeChunks / 2
	// lookaheadTime is how long the lookahead lasts at the view's own rate.
	lookaheadTime = time.Second
	// maxPrefetchChunks is the most that a player reads of a video which it may never show.
	maxPrefetchChunks = 4
)

// viewProgress is how far the readers of one video have come, whichever gateways they use.
type viewProgress struct {
	startedAt  time.Time
	firstChunk int
	requestEnd int // The end of the chunks that clients have asked for; 0 before the first request.
	// isSliced says that one request of a client has continued another, so further ones are likely.
	isSliced bool
}

// addRequest returns the end of the chunks that should be fetched by now.
func (progress *viewProgress) addRequest(request *wire.ReadChunksRequest, now time.Time) (fetchEnd int) {
	first, end := request.Range.First, request.Range.GetEnd()
	limit := min(end+max(request.FollowingChunks, 0), request.Range.ID.GetChunkCount())
	if progress.requestEnd == 0 || first < progress.firstChunk || first > progress.requestEnd {
		*progress = viewProgress{startedAt: now, firstChunk: first}
	}
	takenCount := first - progress.firstChunk
	progress.isSliced = progress.isSliced || limit > progress.requestEnd && takenCount >= maxPrefetchChunks
	progress.requestEnd = max(progress.requestEnd, limit)
	if progress.isSliced {
		limit = request.Range.ID.GetChunkCount()
	}
	return max(min(getRangeEnd(end+computeLookahead(takenCount, now.Sub(progress.startedAt))-1), limit), end)
}

// computeLookahead returns how many chunks to fetch ahead of a view that has taken takenCount chunks in
// elapsed. That rate is the slower of the client and the view's share of the link. The lookahead also
// grows with takenCount, so an abandoned view wastes little.
func computeLookahead(takenCount int, elapsed time.Duration) int {
	byRate := int(time.Duration(takenCount) * lookaheadTime / max(elapsed, time.Millisecond))
	return minLookaheadChunks + min(byRate, 2*takenCount, maxLookaheadChunks-minLookaheadChunks)
}

// getRangeEnd returns the end of the largest range that the resolver fetches for the chunk at index.
func getRangeEnd(index int) int { return (index/wire.MaxRangeChunks + 1) * wire.MaxRangeChunks }

// planReadAhead returns the end of the chunks to fetch together with those of request. The flights for further ones
// start in a later task, so that they reach the gate after the request's own.
func (resolver *Resolver) planReadAhead(loop *eventloop.Loop, request *wire.ReadChunksRequest) (demandEnd int) {
	id, now, fetchEnd := request.Range.ID, time.Now(), 0
	resolver.views.update(id, now, func(progress viewProgress) viewProgress {
		fetchEnd = progress.addRequest(request, now)
		return progress
	})
	demandEnd = request.Range.GetEnd()
	if fetch.IsLocalStart(request) { // The next request comes within milliseconds, unless the viewer has left.
		return min(demandEnd+max(request.FollowingChunks, 0), resolver.getLocalChunkCount(id))
	}
	if request.Priority != wire.PriorityNew {
		demandEnd = min(getRangeEnd(demandEnd-1), fetchEnd)
	}
	if demandEnd < fetchEnd {
		goal := fetch.Goal{Request: *request, Role: fetch.RoleResolver}
		loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { resolver.startReadAhead(loop, goal, demandEnd, fetchEnd) }))
	}
	return demandEnd
}

// getLocalChunkCount returns the number of chunks that this region has of a video with heads.
func (resolver *Resolver) getLocalChunkCount(id videoid.ID) int {
	if view := resolver.Network.GetView(); view.AllowsFormat(clustermap.FormatVersion4) {
		return resolver.Local.GetHeadLayout().GetChunkCount(id, view.Region)
	}
	return 1
}

// startReadAhead starts the flights for the chunks from first up to end, as far as the gate admits them without a wait.
func (resolver *Resolver) startReadAhead(loop *eventloop.Loop, goal fetch.Goal, first, end int) {
	id := goal.Request.Range.ID
	class := admission.GetClass(goal.Request.Priority, goal.Request.IsHot)
	for ; first < end && resolver.Gate.HasRoom(class, 0); first = getRangeEnd(first) {
		goal.Request.Range = wire.ChunkRange{ID: id, First: first, Count: min(getRangeEnd(first), end) - first}
		if !resolver.Cache.Contains(id, first) {
			resolver.flights.StartReadAhead(loop, &goal)
		}
	}
}
