package localstore

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type constantMapSource struct {
	peer.MapSource
	clusterMap *clustermap.Map
}

func (source constantMapSource) GetMap() *clustermap.Map { return source.clusterMap }

func TestShardReadOnLoopKeepsTheGuardsOfAJob(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	network := peer.NewNetwork(t.Context(), clusterMap.Groups[0].Slots[0].Node, constantMapSource{clusterMap: clusterMap}, nil)
	isCurrent := false
	local, err := Open(Options{
		Blobs: memorystore.New(memorystore.Options{}), Network: network, Logger: slog.New(slog.DiscardHandler),
		AreRecordsCurrent: func(uint32) bool { return isCurrent },
	})
	testsupport.RequireSuccess(t, err)
	var id videoid.ID
	for seed, isInMemory := uint64(0), false; !isInMemory; seed++ {
		id, _ = videotest.GenerateVideo(seed, 0, 9)
		_, isInMemory = local.Blobs.TryGetReplicaEntry(id)
	}
	record := blobstore.Record{Key: GetFragmentKey(id, 0), Profile: uint32(network.GetCodec(0).GetProfile()), Payload: []byte("abc")}
	testsupport.RequireSuccess(t, local.Blobs.Put([]blobstore.Record{record})[0])
	ranges := []wire.ShardRange{{Range: wire.ChunkRange{ID: id, Count: 1}}}

	if local.tryReadShards(ranges) != nil {
		t.Error("a group was served before its tombstones were synchronized")
	}
	local.Groups.StartObservation(network.GetView()).MarkReady([]uint32{0})
	for _, expected := range []wire.Freshness{wire.FreshnessStale, wire.FreshnessVisible} {
		isCurrent = expected == wire.FreshnessVisible
		result := local.tryReadShards(ranges).Results[0]
		if !bytes.Equal(result.Shards, record.Payload) || result.Freshness != expected {
			t.Errorf("isCurrent=%t: result=%+v", isCurrent, result)
		}
	}
	local.hidden.addID(id)
	if local.tryReadShards(ranges) != nil {
		t.Error("a deleted video without a tombstone was served")
	}
}
