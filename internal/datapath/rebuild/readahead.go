package rebuild

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// sliceChunks is 1 MiB: what a gateway asks for at once, a CDN's slice, and the longest prefetch of a player.
	sliceChunks = 4
	// maxShortVideoChunks is the longest view that is fetched at once, whatever its rate.
	maxShortVideoChunks = 2 * sliceChunks
	// maxLookaheadChunks, rounded up to a range, lets the resolver move 12 MiB per cross-region round trip.
	maxLookaheadChunks = 5 * wire.MaxRangeChunks / 2
	// lookaheadTime is how long the lookahead lasts at the view's own rate.
	lookaheadTime = time.Second
	// maxLookaheadFactor bounds the lookahead by the chunks that a view has taken, so an abandoned one wastes little.
	maxLookaheadFactor = 4
	// maxViewCount is the number of positions in one video that get read-ahead. Further viewers find its chunks cached.
	maxViewCount = 4
)

// viewProgress is how far one view has come since its start or its last seek, whichever gateways it uses.
type viewProgress struct {
	startedAt  time.Time
	firstChunk int
	lastFirst  int // The first chunk of the latest range.
	requestEnd int // The end of the chunks that the client has asked for; 0 before the first request.
	fetchEnd   int
	// isSliced says that one request of a client has continued another, so further ones are likely.
	isSliced bool
}

// viewSet has the views of one video, the most recently active first.
type viewSet [maxViewCount]viewProgress

// addRequest passes request to the view that it continues, or else to a new one. It returns the end of the chunks that
// should be fetched by now.
func (views *viewSet) addRequest(request *wire.ReadChunksRequest, now time.Time) (fetchEnd int, isNewView bool) {
	first := request.Range.First
	index := -1
	for other := range views { // Of several, the nearest one behind the request.
		view := &views[other]
		if view.requestEnd > 0 && view.lastFirst <= first && first <= view.fetchEnd && (index < 0 || view.lastFirst > views[index].lastFirst) {
			index = other
		}
	}
	if isNewView = index < 0; isNewView {
		index = len(views) - 1
		views[index] = viewProgress{startedAt: now, firstChunk: first}
	}
	selected := views[index]
	fetchEnd = selected.addRequest(request, now)
	copy(views[1:], views[:index])
	views[0] = selected
	return fetchEnd, isNewView
}

func (progress *viewProgress) addRequest(request *wire.ReadChunksRequest, now time.Time) (fetchEnd int) {
	first, end, chunkCount := request.Range.First, request.Range.GetEnd(), request.Range.ID.GetChunkCount()
	limit := min(end+max(request.FollowingChunks, 0), chunkCount)
	takenCount := first - progress.firstChunk
	progress.isSliced = progress.isSliced || limit > progress.requestEnd && takenCount >= sliceChunks
	progress.requestEnd = max(progress.requestEnd, limit)
	progress.lastFirst = first

	// A client that names an end, or starts near the end of the video, probably reads its whole range.
	isSelectedRange := limit < chunkCount || progress.firstChunk >= sliceChunks
	lookahead := computeLookahead(takenCount, now.Sub(progress.startedAt))
	fetchEnd = max((end+lookahead)/sliceChunks*sliceChunks, end)
	switch {
	case lookahead >= wire.MaxRangeChunks: // Long ranges take fewer messages.
		fetchEnd = getRangeEnd(end + lookahead - 1)
	case progress.isSliced: // The client has no socket buffer that would hide the round trip of its next slice.
		fetchEnd = max(fetchEnd, min(limit, end+sliceChunks)+sliceChunks)
	case limit-progress.firstChunk <= maxShortVideoChunks, isSelectedRange && limit-first <= wire.MaxRangeChunks:
		fetchEnd = limit
	case request.Range.Count == 1 && takenCount == 0: // A socket buffer takes this chunk, so the next range follows at once.
		fetchEnd = (end/sliceChunks + 1) * sliceChunks
	}
	if progress.isSliced {
		limit = chunkCount
	}
	fetchEnd = min(fetchEnd, limit)
	progress.fetchEnd = max(progress.fetchEnd, fetchEnd)
	return fetchEnd
}

// computeLookahead returns how many chunks to fetch ahead of a view that has taken takenCount chunks in elapsed. That
// rate is the slower of the client and the view's share of the link. The first chunks only fill a socket buffer, and
// show no rate. A slow client needs no lookahead, because that buffer outlasts a round trip.
func computeLookahead(takenCount int, elapsed time.Duration) int {
	if takenCount < sliceChunks-1 {
		return 0
	}
	byRate := int(time.Duration(takenCount) * lookaheadTime / max(elapsed, time.Millisecond))
	return min(byRate, maxLookaheadFactor*takenCount, maxLookaheadChunks)
}

// getRangeEnd returns the end of the largest range that the resolver fetches for the chunk at index.
func getRangeEnd(index int) int { return (index/wire.MaxRangeChunks + 1) * wire.MaxRangeChunks }

// planReadAhead returns the end of the chunks to fetch together with those of request. The flights for further ones
// start in a later task, so that they reach the gate after the request's own.
func (resolver *Resolver) planReadAhead(loop *eventloop.Loop, request *wire.ReadChunksRequest) (demandEnd int) {
	id, now := request.Range.ID, time.Now()
	var fetchEnd int
	var isNewView bool
	resolver.views.update(id, now, func(views viewSet) viewSet {
		fetchEnd, isNewView = views.addRequest(request, now)
		return views
	})
	demandEnd = request.Range.GetEnd()
	if fetch.IsLocalStart(request) { // The next request comes within milliseconds, unless the viewer has left.
		return min(demandEnd+max(request.FollowingChunks, 0), resolver.getLocalChunkCount(id))
	}
	if isSeek := isNewView && request.Range.First > 0 && request.Priority == wire.PriorityNew; isSeek {
		resolver.flights.CancelReadAhead(loop, id, request.Range.First, fetchEnd)
	}
	if request.Priority != wire.PriorityNew && (!request.IsBatch || resolver.Gate.HasRoom(workclass.Batch, 0)) {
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
	class := admission.GetClass(&goal.Request)
	for ; first < end; first++ {
		if resolver.flights.HasChunk(id, first) || resolver.Cache.Contains(id, first) {
			continue
		}
		if !resolver.Gate.HasRoom(class, 0) {
			return
		}
		goal.Request.Range = wire.ChunkRange{ID: id, First: first, Count: min(getRangeEnd(first), end) - first}
		resolver.flights.StartReadAhead(loop, &goal)
		first = goal.Request.Range.GetEnd() - 1
	}
}
