package rebuild

import (
	"context"
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/flight"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type servedRead = peer.Served[wire.ReadChunksRequest, wire.ReadChunksResponse]

// resolution is a request of wire.ReadModeResolve, on its loop. It takes its range from the cache, or else from one
// flight after another.
type resolution struct {
	resolver  *Resolver
	served    *servedRead
	wasBehind bool
	// demandEnd is the end of the chunks to fetch together with those of the request.
	demandEnd        int
	isCached         bool
	replacesResolver bool
	waiter           flight.Waiter

	// Most responses have one chunk, and so need no further allocation.
	response   wire.ReadChunksResponse
	firstChunk [1][]byte
	firstOwner [1]*buffer.Buffer
}

// A resolution is several tasks, each of which needs a type of its own.
type (
	cacheCopyJob resolution
	cancelTask   resolution
)

func (resolver *Resolver) startResolution(loop *eventloop.Loop, served *servedRead) {
	started := &resolution{resolver: resolver, served: served, wasBehind: resolver.Freshness.IsBehind()}
	requested := &served.Request.Range
	started.waiter = flight.Waiter{Loop: loop, Task: started, End: requested.GetEnd()}
	started.waiter.Span.Chunks = started.firstChunk[:0]
	started.waiter.Span.Owners = started.firstOwner[:0]
	if requested.Count == 0 || resolver.Cache.Contains(requested.ID, requested.GetEnd()-1) {
		loop.RunSized((*cacheCopyJob)(started), int(requested.GetSizeBytes()), admission.GetJobClass(&served.Request, true))
		return
	}
	started.startFlights(loop)
}

// RunOffLoop implements eventloop.Job.
func (job *cacheCopyJob) RunOffLoop() {
	job.waiter.Span, job.isCached = flight.CopyFromCache(job.resolver.Cache, &job.resolver.buffers, job.served.Request.Range)
}

// RunOnLoop implements eventloop.Job.
func (job *cacheCopyJob) RunOnLoop(loop *eventloop.Loop) {
	if job.isCached {
		(*resolution)(job).sendResponse(loop, nil)
	} else {
		(*resolution)(job).startFlights(loop)
	}
}

func (resolution *resolution) startFlights(loop *eventloop.Loop) {
	resolver := resolution.resolver
	request := &resolution.served.Request
	requested := &request.Range
	class := admission.GetClass(request)
	if resolver.shouldRefuse(class, requested) {
		resolution.sendResponse(loop, wire.ErrOverloaded)
		return
	}
	resolution.demandEnd = requested.GetEnd()
	switch {
	case requested.Count == 0:
		resolution.waiter.Mode = flight.ModePrivate
	case request.IsHedge:
		resolution.replacesResolver = !fetch.IsLocalStart(request)
	case requested.ID.GetChunkCount() > 1:
		resolution.demandEnd = resolver.planReadAhead(loop, request)
	}
	// On a full link every resolver is late, and a second rebuild would add to the cause.
	if resolution.replacesResolver && !resolver.flights.HasChunk(requested.ID, requested.First) &&
		resolver.Gate.IsCongested(class) {
		resolution.sendResponse(loop, wire.ErrOverloaded)
		return
	}
	resolution.served.SetCancelTask((*cancelTask)(resolution))
	resolution.joinNextFlight(loop)
}

// shouldRefuse reports whether a request starts a rebuild for a new view, for which this node lacks the cores.
func (resolver *Resolver) shouldRefuse(class workclass.Class, requested *wire.ChunkRange) bool {
	return class == workclass.NewCold && resolver.Gate.IsRefusing(class) &&
		!resolver.flights.HasChunk(requested.ID, requested.First) && !resolver.Gate.AdmitRequest(class, requested.ID.GetHash())
}

func (resolution *resolution) joinNextFlight(loop *eventloop.Loop) {
	goal := fetch.Goal{Request: resolution.served.Request, Role: fetch.RoleResolver}
	goal.HasOwnDiskBacklog = resolution.resolver.Local.Blobs.GetDiskBacklog() > 0
	next := &goal.Request.Range
	next.First += len(resolution.waiter.Span.Chunks)
	next.Count = min(getRangeEnd(next.First), resolution.demandEnd) - next.First
	if hasAnswer := resolution.resolver.flights.JoinFlight(&goal, &resolution.waiter); hasAnswer {
		resolution.RunOnLoop(loop)
	}
}

// RunOnLoop takes the answer of a flight.
func (resolution *resolution) RunOnLoop(loop *eventloop.Loop) {
	waiter := &resolution.waiter
	requested := &resolution.served.Request.Range
	// A flight on another loop can be refused before it learns of this request's priority.
	isOutranking := resolution.served.Request.IsHot || waiter.Class == workclass.Batch && !resolution.served.Request.IsBatch
	mustRetry := !waiter.HasStarted && isOutranking && errors.Is(waiter.Err, wire.ErrOverloaded)
	if mustRetry || waiter.Err == nil && len(waiter.Span.Chunks) < requested.Count {
		resolution.joinNextFlight(loop)
		return
	}
	if waiter.Err == nil && resolution.replacesResolver {
		resolution.resolver.assignToSelf(requested.ID)
	}
	resolution.sendResponse(loop, waiter.Err)
}

// RunOnLoop implements eventloop.Task.
func (task *cancelTask) RunOnLoop(loop *eventloop.Loop) {
	if hasLeft := task.resolver.flights.LeaveFlight(&task.waiter); hasLeft {
		task.waiter.Release()
		task.served.SendResponse(loop, nil, context.Canceled)
	}
}

// countRefusal reports whether so many views of the video were refused that it is popular. A candidate may not know
// that, because it counts only its own requests, and gateways avoid one that is slow.
func (resolution *resolution) countRefusal() (isPopular bool) {
	request := &resolution.served.Request
	if request.Priority != wire.PriorityNew || request.IsHedge || request.IsBatch {
		return false
	}
	now := time.Now()
	resolution.resolver.refusals.update(request.Range.ID, now, func(refusals health.DecayingCounter) health.DecayingCounter {
		refusals.AddEvent(now, RetentionPeriod)
		isPopular = refusals.Count >= minPopularStartCount
		return refusals
	})
	return isPopular
}

func (resolution *resolution) sendResponse(loop *eventloop.Loop, err error) {
	resolver := resolution.resolver
	served := resolution.served
	if errors.Is(err, wire.ErrOverloaded) && resolution.countRefusal() {
		served.Request.IsHot = true
		served.Request.Priority = wire.PriorityStarted
		resolution.startFlights(loop)
		return
	}
	if err != nil {
		resolution.waiter.Release()
	}
	if err != nil && resolver.ctx.Err() != nil { // A node that shuts down must not say that the holders have failed.
		served.SendResponse(loop, nil, resolver.ctx.Err())
		return
	}
	resolution.response = resolver.buildResponse(served.Request.Range.ID, resolution.waiter.Span, err, resolution.wasBehind)
	if served.Request.WantsTrace {
		resolution.response.Trace = &resolution.waiter.Trace
	}
	served.SendResponse(loop, &resolution.response, nil)
}
