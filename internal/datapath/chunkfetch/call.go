package chunkfetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// DiskTimeout bounds a call whose handler only reads its node's disks. Transfer time does not count.
const DiskTimeout = 3500 * time.Millisecond

// IsFinal reports whether trying another source after err would be wrong or harmful.
func IsFinal(err error) bool {
	return err == nil || errors.Is(err, videoid.ErrDeleted) || errors.Is(err, wire.ErrOverloaded)
}

// Answer is the outcome of one ReadChunks request.
type Answer struct {
	// Span is verified. It is set only if Err is nil and the answer is no redirect.
	Span localstore.Span
	Err  error
	// Parent is the gateway that serves the range instead, or clustermap.NoNode.
	Parent clustermap.NodeIndex
	// Resolver is the node that rebuilds the video, or clustermap.NoNode. Only wire.ErrCommitted has one.
	Resolver clustermap.NodeIndex
}

func newFailure(err error) Answer {
	return Answer{Err: err, Parent: clustermap.NoNode, Resolver: clustermap.NoNode}
}

// Call asks nodes for a range, one at a time and in order. It moves on early from a node that is suspect,
// and, as far as Hedges allows, from one that is slow or late.
type Call struct {
	View    peer.View
	Nodes   []clustermap.NodeIndex
	Request wire.ReadChunksRequest
	Options peer.Options
	Hedges  *health.HedgeBudget
	// IsDecisive reports whether an answer with this error ends the call.
	IsDecisive func(err error) bool

	attempts []attempt
	replies  chan reply // Buffers every reply, so that no callback blocks.
}

type attempt struct {
	node           clustermap.NodeIndex
	link           peer.Link
	sentAt, lateAt time.Time
	cancel         func()
	isHedged       bool
}

type reply struct {
	node     clustermap.NodeIndex
	response *wire.ReadChunksResponse
	err      error
}

// Run returns the first decisive answer. Without one, the error is wire.ErrCommitted if any node
// answered so, and otherwise the last one.
func (call *Call) Run(ctx context.Context) Answer {
	if err := ctx.Err(); err != nil {
		return newFailure(err)
	}
	call.replies = make(chan reply, len(call.Nodes))
	defer call.cancelAttempts()
	call.Hedges.AddRequest()
	result := newFailure(wire.ErrFailed)
	timer := time.NewTimer(DiskTimeout)
	defer timer.Stop()
	for call.startAttempts(); slices.ContainsFunc(call.attempts, call.isResponsive); call.startAttempts() {
		newest := &call.attempts[len(call.attempts)-1]
		timer.Reset(GetCheckDelay(time.Now(), newest.sentAt, newest.lateAt, newest.link.RoundTrip+call.Options.HandlerTime))
		select {
		case received := <-call.replies:
			answer := call.acceptReply(received)
			if call.IsDecisive(answer.Err) {
				return answer
			}
			if !errors.Is(result.Err, wire.ErrCommitted) {
				result = answer
			}
		case <-timer.C:
		case <-ctx.Done():
			return newFailure(ctx.Err())
		}
	}
	return result
}

func (call *Call) isResponsive(pending attempt) bool { return call.View.IsResponsive(pending.node) }

// isMeasured excludes the modes whose handlers wait for other nodes.
func (call *Call) isMeasured() bool {
	return call.Request.Mode == wire.ReadModeReplica || call.Request.Mode == wire.ReadModeStatus
}

// startAttempts asks further nodes until one attempt can be counted on.
func (call *Call) startAttempts() {
	for len(call.Nodes) > 0 && !call.hasReliableAttempt() {
		node := call.Nodes[0]
		if call.Nodes = call.Nodes[1:]; !call.View.IsResponsive(node) {
			continue
		}
		request, replies := call.Request, call.replies
		call.Request.CanJoinTree = false // A gateway joins one tree per range.
		started := attempt{node: node, link: call.View.GetLink(node), sentAt: time.Now()}
		started.lateAt = started.sentAt.Add(call.Options.HandlerTime + started.link.GetLatencyLimit(request.Range.GetSizeBytes()))
		started.cancel = peer.Start(call.View, node, wire.ReadChunks, &request, call.Options, func(response *wire.ReadChunksResponse, err error) {
			replies <- reply{node: node, response: response, err: err}
		})
		call.attempts = append(call.attempts, started)
	}
}

func (call *Call) hasReliableAttempt() bool {
	for index := range call.attempts {
		pending := &call.attempts[index]
		if pending.isHedged || call.View.GetHealth(pending.node) != health.Responsive {
			continue
		}
		isLate := call.View.IsSlow(pending.node) || !time.Now().Before(pending.lateAt)
		if pending.isHedged = isLate && call.Hedges.TrySpend(); !pending.isHedged {
			return true
		}
	}
	return false
}

// GetCheckDelay returns the time after which an outstanding request should be judged again: when it
// becomes late, or when its peer can have become suspect. expectedLatency is what a healthy peer needs.
func GetCheckDelay(now, sentAt, lateAt time.Time, expectedLatency time.Duration) time.Duration {
	elapsed := now.Sub(sentAt)
	pollInterval := min(max(elapsed/4, health.DetectionDelay), health.UnresponsiveTimeout)
	delay := max(expectedLatency+health.DetectionDelay-elapsed, pollInterval)
	if now.Before(lateAt) {
		return min(delay, lateAt.Sub(now))
	}
	return delay
}

func (call *Call) acceptReply(received reply) Answer {
	index := slices.IndexFunc(call.attempts, func(pending attempt) bool { return pending.node == received.node })
	answered := call.attempts[index]
	call.attempts = slices.Delete(call.attempts, index, index+1)
	if received.err != nil {
		return newFailure(received.err)
	}
	if call.isMeasured() {
		var sizeBytes int64
		if len(received.response.Chunks) > 0 {
			sizeBytes = call.Request.Range.GetSizeBytes()
		}
		answered.link.RecordResponse(answered.node, sizeBytes, answered.sentAt, answered.lateAt)
	}
	return call.parseResponse(received.node, received.response)
}

func (call *Call) parseResponse(node clustermap.NodeIndex, response *wire.ReadChunksResponse) Answer {
	isTargetKnown := response.Target >= 0 && int(response.Target) < len(call.View.Nodes)
	answer := newFailure(response.Status.GetError())
	switch {
	case response.Status == wire.StatusRedirect && isTargetKnown:
		answer.Parent, answer.Err = response.Target, nil
	case response.HasResolver && isTargetKnown:
		answer.Resolver = response.Target
	case answer.Err == nil && call.Request.Mode != wire.ReadModeStatus:
		span := localstore.Span{Manifest: response.Manifest, Chunks: response.Chunks}
		if node != call.View.Self { // This node's own handler has verified the same memory.
			answer.Err = span.Verify(call.Request.Range)
		}
		if answer.Err == nil {
			answer.Span = span
		}
	}
	return answer
}

func (call *Call) cancelAttempts() {
	for _, pending := range call.attempts {
		if call.isMeasured() && !time.Now().Before(pending.lateAt) {
			call.View.RecordLateCall(pending.node)
		}
		pending.cancel()
	}
}
