package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// readAndLeave requests the rest of a video from first, takes chunkCount chunks with a pause after each, and disconnects.
func (cluster *cluster) readAndLeave(gateway *node, subject *video, first, chunkCount int, pause time.Duration) (int, error) {
	stream := cluster.getProcess(gateway).dataPath.OpenStream(subject.id, subject.id.GetChunkCount()-1, false)
	defer stream.Close()
	for index := range chunkCount {
		chunk, err := stream.ReadChunk(cluster.ctx, first+index)
		if err != nil {
			return index, err
		}
		chunk.Release()
		time.Sleep(pause)
	}
	return chunkCount, nil
}

func TestSlowViewerWhoLeavesCostsOnlyItsRanges(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		cold, gateway := cluster.createColdVideoOfSize(48*videoid.ChunkBytes), cluster.getSpareNode(0)
		_, exactBytes := cluster.measureRead(func() (int, error) { return cluster.readSlice(gateway, cold, 0, 8) })
		_, slowBytes := cluster.measureRead(func() (int, error) { return cluster.readAndLeave(gateway, cold, 0, 7, 500*time.Millisecond) })
		if slowBytes > exactBytes*13/10 {
			t.Errorf("slowBytes=%d exactBytes=%d", slowBytes, exactBytes)
		}
	})
}
