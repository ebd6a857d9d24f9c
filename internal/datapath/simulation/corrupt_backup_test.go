package simulation

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The local candidates are slow, and the first candidate of another region returns one wrong byte.
// The read must take the next backup, instead of waiting for the local candidates or asking the first one again.
func TestReadSkipsRemoteBackupThatReturnsWrongBytes(t *testing.T) {
	const localDelay = 3 * time.Second
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		hotVideo := cluster.createHotVideo()
		time.Sleep(time.Second)
		corruptContent := slices.Clone(hotVideo.content)
		corruptContent[0]++
		var corruptResponseCount atomic.Int32
		peer.Handle(cluster.getProcess(cluster.getHolder(3)).dataPath.Network, wire.ReadChunks,
			func(context.Context, peer.Origin, *wire.ReadChunksRequest) (*wire.ReadChunksResponse, error) {
				corruptResponseCount.Add(1)
				return &wire.ReadChunksResponse{Status: wire.StatusOK, Chunks: [][]byte{corruptContent}}, nil
			})
		localHolders := cluster.getHolders(0, 1, 2)
		cluster.delaySteps(localDelay, func(current step) bool { return isRequest(current, wire.ReadChunks, localHolders...) })

		startedAt := time.Now()
		cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), hotVideo))
		if elapsed := time.Since(startedAt); elapsed >= localDelay || corruptResponseCount.Load() == 0 {
			t.Errorf("elapsed=%v corruptResponseCount=%d, expected under %v and at least 1",
				elapsed, corruptResponseCount.Load(), localDelay)
		}
	})
}
