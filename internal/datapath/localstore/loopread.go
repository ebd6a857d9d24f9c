package localstore

import (
	"errors"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A small video whose record is in memory is served on the event loop that has received the request. Everything else
// runs as a job, in read.go.

// ErrWouldBlock reports that only the blocking form of a read has its outcome.
var ErrWouldBlock = errors.New("the read would block")

// TryReadReplica is ReadReplicaForGateway for an event loop. It can return ErrWouldBlock.
func (local *Store) TryReadReplica(chunkRange wire.ChunkRange) (Span, error) {
	id := chunkRange.ID
	entry, err := local.getServingEntry(id, local.tryGetReplicaEntry)
	switch {
	case err != nil:
		return Span{}, err
	case !entry.HasReplica && entry.IsCommitted:
		return Span{}, wire.ErrCommitted
	case !entry.HasReplica || !isWholeSmallVideo(&chunkRange):
		return Span{}, ErrWouldBlock
	}
	owner := local.buffers.Get(int(id.GetSizeBytes()))
	if !local.Blobs.TryReadPayload(GetReplicaKey(id), 0, owner.Bytes()) {
		owner.Release()
		return Span{}, ErrWouldBlock
	}
	return Span{Chunks: [][]byte{owner.Bytes()}, Owners: []*buffer.Buffer{owner}}, nil
}

func (local *Store) tryGetReplicaEntry(id videoid.ID) (blobstore.Entry, error) {
	entry, isKnown := local.Blobs.TryGetReplicaEntry(id)
	if !isKnown {
		return blobstore.Entry{}, ErrWouldBlock
	}
	return translateEntry(entry, nil)
}

// isWholeSmallVideo also means that the video's records have no manifest and no trailer.
func isWholeSmallVideo(chunkRange *wire.ChunkRange) bool {
	return chunkRange.First == 0 && chunkRange.Count == 1 && chunkRange.ID.GetSizeBytes() <= videoid.SmallBytes
}

type servedShardRead = peer.Served[wire.ReadShardsRequest, wire.ReadShardsResponse]

// dispatchShardRead lets the replies of one turn share its writes. A job that waits for a disk delays no other.
func (local *Store) dispatchShardRead(loop *eventloop.Loop, served *servedShardRead) {
	ranges := served.Request.Ranges
	isLarge := func(part wire.ShardRange) bool { return part.Range.Count > 1 }
	switch response := local.tryReadShards(ranges); {
	case response != nil:
		served.SendResponse(loop, response, nil)
	case slices.ContainsFunc(ranges, isLarge):
		served.RunHandler(loop, eventloop.JobLong)
	default:
		served.RunHandler(loop, eventloop.JobShort)
	}
}

// tryReadShards returns nil unless it has read every range. The shards share one buffer.
func (local *Store) tryReadShards(ranges []wire.ShardRange) *wire.ReadShardsResponse {
	view := local.Network.GetView()
	var totalBytes int64
	for index := range ranges {
		chunkRange := &ranges[index].Range
		group := chunkRange.ID.GetGroup()
		isServing := view.HasGroup(group) && local.Groups.IsServing(group)
		if !isWholeSmallVideo(chunkRange) || !isServing || local.hidden.hasID(chunkRange.ID) {
			return nil
		}
		totalBytes += view.GetCodec(group).GetFragmentBytes(chunkRange.ID)
	}
	if totalBytes > eventloop.MaxInlineBytes {
		return nil
	}
	owner := local.buffers.Get(int(totalBytes))
	defer owner.Release()
	unused := owner.Bytes()
	response := &wire.ReadShardsResponse{Results: make([]wire.ShardResult, len(ranges))}
	for index := range ranges {
		id := ranges[index].Range.ID
		codec := view.GetCodec(id.GetGroup())
		shard := unused[:codec.GetFragmentBytes(id)]
		unused = unused[len(shard):]
		freshness := local.getFreshness(id)
		if !local.Blobs.TryReadPayload(GetFragmentKey(id, ranges[index].Fragment), uint32(codec.GetProfile()), shard) {
			return nil
		}
		response.Results[index] = wire.ShardResult{Status: wire.StatusOK, Shards: shard, Freshness: freshness}
	}
	response.DiskBacklog = local.Blobs.GetDiskBacklog()
	response.SetOwner(owner)
	return response
}
