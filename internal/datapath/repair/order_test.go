package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func TestBatchesSplitFewBucketsAndTakeLeastRedundantFirst(t *testing.T) {
	codec := erasure.NewCodec(9)
	getCodec := func(uint32) *erasure.Codec { return codec }
	const videoBytes = 24_000_000 // A batch holds five fragments.
	var tasks []task
	for group, bucket := range []struct{ videoCount, margin int }{{2, 11}, {3, 11}, {3, 11}, {7, 11}, {2, 11}, {1, 10}} {
		for index := range bucket.videoCount {
			id := videotest.NewSigner().Issue(videoid.Fields{Group: uint32(group), SizeBytes: videoBytes, CreatedAt: time.Unix(int64(index), 0)})
			tasks = append(tasks, task{id: id, kind: blobstore.KindFragment, margin: bucket.margin})
		}
	}
	orderTasks(tasks, getCodec)
	if tasks[0].margin != 10 {
		t.Errorf("firstMargin=%d expectedMargin=10", tasks[0].margin)
	}
	var actualBatches [][]uint32
	for index, item := range tasks {
		if index == 0 || item.run != tasks[index-1].run {
			actualBatches = append(actualBatches, nil)
		}
		actualBatches[len(actualBatches)-1] = append(actualBatches[len(actualBatches)-1], item.id.GetGroup())
	}
	slices.SortFunc(actualBatches, slices.Compare)
	expectedBatches := [][]uint32{{0, 0, 1, 1, 1}, {2, 2, 2}, {3, 3, 3, 3, 3}, {3, 3, 4, 4}, {5}}
	if !slices.EqualFunc(actualBatches, expectedBatches, slices.Equal) {
		t.Errorf("actualBatches=%v expectedBatches=%v, as groups", actualBatches, expectedBatches)
	}
}
