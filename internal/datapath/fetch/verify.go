package fetch

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// keepChunks takes the range from the response of the source at index, which may have further chunks.
func (machine *Machine) keepChunks(now time.Duration, index int, response *wire.ReadChunksResponse) {
	chunkCount := machine.goal.Request.Range.Count
	span := &machine.answer.Span
	span.Manifest = response.Manifest
	span.Generation = freshness.GetReceivedGeneration(response.Freshness, machine.generation)
	span.Chunks = append(span.Chunks, response.Chunks[:min(chunkCount, len(response.Chunks))]...)
	for _, owner := range response.Owners[:min(chunkCount, len(response.Owners))] {
		span.Owners = append(span.Owners, owner.Retain())
	}
	if machine.state == stateDelegate {
		machine.recordLateResolver(index)
	}
	// A node verifies what it answers, except as a gateway's candidate. Its answer to itself crosses no link.
	if replied := &machine.plan.sources[index]; replied.node == machine.self && !machine.needsRouteFrom(replied) {
		machine.finishFetch(now, nil)
		return
	}
	machine.verifiedIndex = index
	machine.startVerification(now)
}

func (machine *Machine) startVerification(now time.Duration) {
	machine.verifiedState = machine.state
	machine.enterState(now, stateVerify)
	machine.driver.StartVerification()
}

// verifyBytes is the computation of stateVerify. Decoded chunks get their memory from buffers.
func (machine *Machine) verifyBytes(buffers *buffer.Pool) {
	chunkRange := &machine.goal.Request.Range
	span := &machine.answer.Span
	if machine.verifiedState != stateGather {
		machine.verifyErr = span.Verify(*chunkRange)
		return
	}
	for index := chunkRange.First; index < chunkRange.GetEnd(); index++ {
		owner := buffers.Get(chunkRange.ID.GetChunkBytes(index))
		span.Owners = append(span.Owners, owner)
		span.Chunks = append(span.Chunks, owner.Bytes())
	}
	span.Manifest = machine.shards.manifest
	span.Generation = machine.getShardGeneration()
	first := &machine.firstShards
	if first.fragments != 0 {
		span.Manifest = first.manifest
		span.Generation = min(span.Generation, first.generation)
	}
	machine.wrongShards, machine.verifyErr = machine.codec.Decode(
		chunkRange.ID, span.Manifest, chunkRange.First, span.Chunks, machine.shards.shards)
	// The second decode may have avoided the wrong shard, and has no start shards.
	if first.fragments != 0 && machine.verifyErr == nil {
		machine.wrongShards = machine.codec.FindBadShards(chunkRange.ID, chunkRange.First, span.Chunks, first.shards)
	}
}

// applyVerification follows verifyBytes.
func (machine *Machine) applyVerification(now time.Duration) {
	err := machine.verifyErr
	if machine.verifiedState == stateHead {
		machine.applyVerifiedHead(err)
	}
	if err == nil {
		for _, wrong := range machine.wrongShards {
			machine.driver.ReportWrongShard(wrong)
		}
		// After the hedge of a local start, another node remains the video's resolver.
		isLocalHedge := machine.goal.Request.IsHedge && machine.isLocalStart()
		machine.answer.IsRebuilt = machine.verifiedState == stateGather && !machine.isBackground() && !isLocalHedge
		machine.finishFetch(now, nil)
		return
	}
	machine.answer.releaseChunks()
	machine.answer.Span.Manifest = nil
	machine.wrongShards = nil
	switch {
	case machine.verifiedState != stateGather:
		node := machine.plan.sources[machine.verifiedIndex].node
		if machine.verifiedState != stateHead {
			machine.driver.ReportWrongReplica(node)
		}
		machine.excludedNodes = append(machine.excludedNodes, node)
		machine.enterState(now, machine.verifiedState)
	case errors.Is(err, videoid.ErrDigestMismatch) && machine.firstShards.fragments == 0:
		// A fragment passed its own checksum and is wrong all the same. Any further ones help to identify it.
		machine.firstShards, machine.shards = machine.shards, machine.firstShards
		machine.enterState(now, stateGather)
	default:
		machine.failGather(now, err)
	}
}
