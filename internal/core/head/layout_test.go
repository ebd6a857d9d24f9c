package head

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestGetPrefetchBytes(t *testing.T) {
	for _, testCase := range []struct {
		headBytes, videoBytes, expectedBytes int64
	}{
		{0, 1, 256 << 10},
		{0, MinVideoBytes, 256 << 10},
		{1 << 20, MinVideoBytes - 1, 256 << 10},
		{1 << 20, MinVideoBytes, 1 << 20},
		{300_000, MinVideoBytes, 512 << 10},
		{4 << 20, MinVideoBytes, MinVideoBytes},
	} {
		id, _ := videotest.GenerateVideo(1, 0, int(testCase.videoBytes))
		if actualBytes := (Layout{SizeBytes: testCase.headBytes}).GetPrefetchBytes(id); actualBytes != testCase.expectedBytes {
			t.Errorf("testCase=%+v: actualBytes=%d", testCase, actualBytes)
		}
	}
}

func TestEveryRegionHasOneHeadAndRegionCountHaveLongOnes(t *testing.T) {
	const width = 9
	var longCounts [clustermap.RegionCount]int
	for seed := range uint64(30) {
		id, _ := videotest.GenerateVideo(seed, 0, MinVideoBytes)
		layout := Layout{SizeBytes: 4 * videoid.ChunkBytes, RegionCount: int(seed%clustermap.RegionCount) + 1}
		var headCounts [clustermap.RegionCount]int
		longCount := 0
		for slot := range clustermap.RegionCount * width {
			chunkCount := layout.GetSlotChunkCount(id, width, slot)
			headCounts[slot/width] += min(chunkCount, 1)
			longCount += chunkCount / 4
			if layout.RegionCount == 1 {
				longCounts[slot/width] += chunkCount / 4
			}
		}
		if headCounts != [...]int{1, 1, 1} || longCount != layout.RegionCount {
			t.Errorf("layout=%+v: headCounts=%v longCount=%d", layout, headCounts, longCount)
		}
	}
	if min(longCounts[0], longCounts[1], longCounts[2]) == 0 {
		t.Errorf("longCounts=%v, expected long heads in every region", longCounts)
	}
}
