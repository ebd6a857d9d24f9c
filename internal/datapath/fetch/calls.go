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
	started.canceler = &started.pending
	started.request = *request
	started.pending.Receiver = started
	peer.StartOnLoop(fetch.loop, fetch.View, node, wire.ReadChunks, &started.request, options, &started.pending)
}

// isLateResolution reports whether a batched rebuild was refused, or took longer than its batch and its round trip explain.
func (ended *chunkCall) isLateResolution(now time.Duration) bool {
	view := &ended.view
	id := &ended.request.Range.ID
	if !ended.request.IsCommitted || !IsBatched(view.Map, view.Region, *id) {
		return false
	}
	limit := view.GetCrossRegionRoundTrip(id.GetGroup())*7/4 + view.GetLink(ended.node).GetLatencyLimit(0)
	return ended.pending.Response.Status == wire.StatusOverloaded || now-ended.sentAt > limit
}

// HandleReply implements the receiver of peer.Pending.
func (ended *chunkCall) HandleReply(loop *eventloop.Loop, _ int) {
	now := loop.GetTime()
	response := &ended.pending.Response
	callErr := ended.pending.Err
	if callErr == nil && ended.request.Mode == wire.ReadModeReplica {
		var sizeBytes int64
		if response.Status == wire.StatusOK {
			sizeBytes = ended.request.Range.GetSizeBytes()
		}
		ended.view.RecordLatency(ended.node, sizeBytes, now-ended.sentAt)
	}
	if callErr == nil && ended.isLateResolution(now) {
		ended.view.RecordLateResolver(ended.node)
	}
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
