package simulation

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestVideoWithLatentDamageInEveryFragmentIsNotConfirmed(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(3*videoid.ChunkBytes), cluster.getSpareNode(0)
		invertLastChunk := func() {
			for slot := range cluster.getMap().GetAllSlots(0).All() {
				local := cluster.getLocalStore(slot)
				payload, err := local.ReadFragment(cold.id, slot)
				cluster.requireSuccess(err)
				offset, _ := local.Network.GetCodec(0).GetShardRange(cold.id, 2, 1)
				payload[offset] ^= 0xff
				cluster.requireSuccess(local.Blobs.Put([]blobstore.Record{{
					Key: localstore.GetFragmentKey(cold.id, slot), Profile: uint32(local.Network.GetCodec(0).GetProfile()), Payload: payload,
				}})[0])
			}
		}
		invertLastChunk()
		defer invertLastChunk()
		var violation error
		if cluster.getProcess(gateway).dataPath.CheckVideo(cluster.ctx, cold.id) == nil {
			violation = errors.New("a video whose last chunk is unreadable was confirmed")
		}
		if _, err := cluster.readSlice(gateway, cold, 2, 3); err == nil {
			t.Error("the damaged chunk is readable")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
