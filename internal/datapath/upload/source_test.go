package upload

import (
	"bytes"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/buffer"
)

func readSource(t *testing.T, source *chunkSource) (content []byte) {
	t.Helper()
	for index := 0; ; index++ {
		next, err := source.getChunk(index)
		if err != nil {
			t.Fatal(err)
		}
		if content = append(content, next.data...); next.data == nil {
			return content
		}
	}
}

func TestSourceReplaysWithinItsBudget(t *testing.T) {
	const budgetChunks = 2
	for sizeBytes, canReplay := range map[int]bool{
		1: true, videoid.ChunkBytes: true, 3*videoid.ChunkBytes - 1: true, 3 * videoid.ChunkBytes: false, 5*videoid.ChunkBytes + 1: false,
	} {
		id, content := videotest.GenerateVideo(1, 0, sizeBytes)
		budget := semaphore.NewWeighted(budgetChunks)
		source := &chunkSource{body: iotest.HalfReader(bytes.NewReader(content)), buffers: &buffer.Pool{}, replayBudget: budget}
		if !bytes.Equal(readSource(t, source), content) || source.canReplay() != canReplay {
			t.Errorf("sizeBytes=%d: the content differs, or canReplay=%t", sizeBytes, source.canReplay())
		}
		if canReplay && !bytes.Equal(readSource(t, source), content) {
			t.Errorf("sizeBytes=%d: the replay differs", sizeBytes)
		}
		if source.computeRootDigest() != id.GetRootDigest() || source.sizeBytes != id.GetSizeBytes() {
			t.Errorf("sizeBytes=%d: the root digest differs, or actualBytes=%d", sizeBytes, source.sizeBytes)
		}
		if source.releaseChunks(); !budget.TryAcquire(budgetChunks) {
			t.Errorf("sizeBytes=%d: the budget was not returned", sizeBytes)
		}
	}
}
