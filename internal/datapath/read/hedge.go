package read

import (
	"context"
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// resolverHedgeDelay leaves a new read half of its time for another resolver. It is long, because that hedge crosses regions again.
const resolverHedgeDelay = startTimeout / 2

// runHedgedCall asks resolver, and also alternates if that is late or overloaded. Only they can tell a slow node
// from a full link, on which they refuse.
func (stream *stream) runHedgedCall(
	ctx context.Context, call chunkfetch.Call, resolver clustermap.NodeIndex, alternates []clustermap.NodeIndex,
) chunkfetch.Answer {
	hedge, chunkRange, delay := call, call.Request.Range, resolverHedgeDelay
	hedge.Request.IsHedge, hedge.Request.CanJoinTree, hedge.HedgeDelay = true, false, resolverHedgeDelay
	isLocalStart := chunkRange.First == 0 && chunkRange.Count == 1 && call.Request.IsCommitted && stream.reader.HasStartShards(stream.id)
	if isLocalStart && call.View.GetHealth(resolver) != health.Responsive {
		delay = 0
	} else if isLocalStart {
		delay = min(delay, health.DetectionDelay+call.View.GetLink(resolver).GetLatencyLimit(videoid.ChunkBytes))
	}
	raceCtx, endRace := context.WithCancel(ctx)
	hedgeAnswers := make(chan chunkfetch.Answer, 1)
	timer := time.AfterFunc(delay, func() {
		defer endRace()
		answer := hedge.Run(raceCtx, alternates...)
		for answer.Err != nil && wait.Sleep(raceCtx, resolverHedgeDelay) {
			answer = hedge.Run(raceCtx, alternates...)
		}
		hedgeAnswers <- answer
	})
	answer := stream.runCall(raceCtx, call, resolver)
	endRace()
	hedgeAnswer := chunkfetch.Answer{Err: wire.ErrFailed}
	if !timer.Stop() {
		hedgeAnswer = <-hedgeAnswers
	}
	// A small video's resolver is overloaded for lack of cores, and another would rebuild it outside the batches.
	if hedgeAnswer.Err != nil && errors.Is(answer.Err, wire.ErrOverloaded) && stream.id.GetSizeBytes() > videoid.SmallBytes {
		if isLocalStart { // Start shards would admit the view whatever the state of the links, so the next chunk must arrive too.
			hedge.Request.Range.Count, isLocalStart = 2, false
		}
		if hedgeAnswer = hedge.Run(ctx, alternates...); hedgeAnswer.Err == nil {
			hedgeAnswer.Span = truncateSpan(hedgeAnswer.Span, chunkRange.Count)
		}
	}
	if hedgeAnswer.Err != nil || answer.Err == nil || errors.Is(answer.Err, videoid.ErrDeleted) {
		hedgeAnswer.Span.Release()
		return answer
	}
	if !isLocalStart { // That hedge is too early to justify a second rebuild of the rest.
		stream.lateResolver = resolver
	}
	return hedgeAnswer
}

// truncateSpan releases the chunks after the first chunkCount.
func truncateSpan(span localstore.Span, chunkCount int) localstore.Span {
	ownerCount := min(chunkCount, len(span.Owners))
	localstore.Span{Owners: span.Owners[ownerCount:]}.Release()
	span.Chunks, span.Owners = span.Chunks[:chunkCount], span.Owners[:ownerCount]
	return span
}
