package fetch

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// call is a fetch's request to one node. It is pooled with its message, whose reply can outlast the fetch.
type call struct {
	fetch  *Fetch // nil once the call is abandoned.
	index  int    // In fetch.calls.
	tag    int
	node   clustermap.NodeIndex
	sentAt time.Duration
	// canceler is nil if the reply costs less than the message that would cancel it.
	canceler interface{ CancelCall(loop *eventloop.Loop) }
}

type chunkCall struct {
	call
	fetcher *Fetcher
	view    peer.View
	request wire.ReadChunksRequest
	pending peer.Pending[wire.ReadChunksResponse]
	// isTimed marks a call of peer.View.RecordRequest. It is never canceled, so its whole duration is known.
	isTimed bool
}

func (fetch *Fetch) addCall(added *call, tag int, node clustermap.NodeIndex) {
	*added = call{fetch: fetch, index: len(fetch.calls), tag: tag, node: node, sentAt: fetch.loop.GetTime()}
	fetch.calls = append(fetch.calls, added)
}

func (fetch *Fetch) removeCall(removed *call, now time.Duration) {
	last := fetch.calls[len(fetch.calls)-1]
	last.index = removed.index
	fetch.calls[removed.index] = last
	fetch.calls = fetch.calls[:len(fetch.calls)-1]
	removed.fetch = nil
	fetch.machine.answer.Trace.RecordReply(int32(removed.node), now-removed.sentAt)
}

// addPeerTrace explains the wait for a reply that the fetch needed. peerTrace may be nil.
func (fetch *Fetch) addPeerTrace(peerTrace *readtrace.Trace) {
	trace := &fetch.machine.answer.Trace
	trace.EndPhase(fetch.loop.GetTime())
	trace.AddNested(peerTrace)
}

// AbandonCalls implements driver.
func (fetch *Fetch) AbandonCalls() {
	for len(fetch.calls) > 0 {
		abandoned := fetch.calls[0]
		fetch.removeCall(abandoned, fetch.loop.GetTime())
		if abandoned.canceler != nil {
			fetch.abandonedCalls = append(fetch.abandonedCalls, abandoned)
		}
	}
}

func (fetch *Fetch) cancelAbandonedCalls() {
	for _, abandoned := range fetch.abandonedCalls {
		abandoned.canceler.CancelCall(fetch.loop)
	}
	fetch.abandonedCalls = fetch.abandonedCalls[:0]
}

// StartChunkRead implements driver.
func (fetch *Fetch) StartChunkRead(tag int, node clustermap.NodeIndex, request *wire.ReadChunksRequest, options peer.Options) {
	started := fetch.fetcher.chunkCalls.Get().(*chunkCall)
	fetch.addCall(&started.call, tag, node)
	started.fetcher = fetch.fetcher
	started.view = fetch.View
	started.isTimed = request.Mode == wire.ReadModeReplica && fetch.machine.isTimed() && fetch.IsConnected(node)
	if started.isTimed {
		fetch.RecordRequest(node)
	} else {
		started.canceler = &started.pending
	}
	started.request = *request
	started.pending.Receiver = started
	peer.StartOnLoop(fetch.loop, fetch.View, node, wire.ReadChunks, &started.request, options, &started.pending)
}

// recordDuration tells the latency model how long the node has taken.
func (ended *chunkCall) recordDuration(duration time.Duration) {
	view, request, status := &ended.view, &ended.request, ended.pending.Response.Status
	group, isAnswered := request.Range.ID.GetGroup(), ended.pending.Err == nil
	// Any candidate but the first may have waited for the owner.
	mayHaveWaited := request.NeedsResolver && status == wire.StatusCommitted && ended.node != view.GetNode(group, view.Region*view.GetWidth(group))
	if ended.isTimed && isAnswered && !mayHaveWaited {
		view.RecordDuration(ended.node, duration, status == wire.StatusOK)
	} else if ended.isTimed {
		view.RecordEnd(ended.node)
	}
	switch {
	case !isAnswered:
	case request.Mode == wire.ReadModeReplica && status == wire.StatusOK:
		view.RecordLatency(ended.node, request.Range.GetSizeBytes(), duration)
	case request.Mode == wire.ReadModeReplica:
		view.RecordLatency(ended.node, 0, duration)
	case request.IsCommitted && !request.IsBatch && IsBatched(view.Map, view.Region, request.Range.ID):
		view.RecordRebuild(ended.node, group, duration, status == wire.StatusOverloaded)
	}
}

// HandleReply implements the receiver of peer.Pending.
func (ended *chunkCall) HandleReply(loop *eventloop.Loop, _ int) {
	now := loop.GetTime()
	response := &ended.pending.Response
	callErr := ended.pending.Err
	ended.recordDuration(now - ended.sentAt)
	if fetch := ended.fetch; fetch != nil {
		fetch.removeCall(&ended.call, now)
		fetch.runEventStep(func() {
			if callErr == nil {
				fetch.addPeerTrace(response.Trace)
			}
			fetch.machine.applyChunks(now, ended.tag, response, callErr)
			fetch.advanceMachine()
		})
	}
	if callErr == nil {
		response.Release()
	}
	ended.fetcher.chunkCalls.Put(ended)
}
