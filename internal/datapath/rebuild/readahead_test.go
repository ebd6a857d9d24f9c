package rebuild

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestViewProgress(t *testing.T) {
	type request struct {
		first, count, followingChunks int
		elapsed                       time.Duration
		expectedEnd                   int
	}
	const chunkCount, fast = 180, time.Millisecond
	id := videotest.NewSigner().Issue(videoid.Fields{SizeBytes: chunkCount * videoid.ChunkBytes})
	for name, requests := range map[string][]request{
		"a whole video":           {{0, 1, 179, 0, 4}, {1, 3, 176, fast, 4}, {4, 4, 172, 100 * fast, 32}, {8, 4, 168, 200 * fast, 48}, {40, 4, 136, 300 * fast, 96}},
		"a player at 256 KiB/s":   {{0, 1, 179, 0, 4}, {1, 3, 176, fast, 4}, {4, 4, 172, 2500 * fast, 8}, {8, 4, 168, 6500 * fast, 12}},
		"a player at 2 MiB/s":     {{0, 1, 179, 0, 4}, {1, 3, 176, fast, 4}, {4, 4, 172, 400 * fast, 16}, {8, 4, 168, 900 * fast, 20}},
		"its first eighth":        {{0, 1, 21, 0, 4}, {1, 3, 18, fast, 4}, {4, 4, 14, fast, 22}, {20, 2, 0, fast, 22}},
		"a prefetch of 1 MiB":     {{0, 1, 0, 0, 1}, {0, 1, 3, fast, 4}, {1, 3, 0, fast, 4}},
		"slices of 1 MiB":         {{0, 1, 3, 0, 4}, {1, 3, 0, fast, 4}, {4, 4, 0, fast, 32}, {8, 4, 0, fast, 48}, {12, 4, 0, fast, 64}},
		"slow slices":             {{0, 1, 3, 0, 4}, {1, 3, 0, fast, 4}, {4, 4, 0, 3 * time.Second, 12}, {8, 4, 0, 6 * time.Second, 16}},
		"slices after a prefetch": {{1, 3, 1, 0, 5}, {4, 1, 0, 100 * fast, 5}, {5, 3, 1, 100 * fast, 32}},
		"a seek in slices":        {{0, 1, 3, 0, 4}, {100, 4, 0, fast, 104}, {104, 4, 0, fast, 128}, {20, 4, 0, fast, 24}},
		"seeks to the end":        {{0, 1, 179, 0, 4}, {101, 1, 78, fast, 104}, {102, 2, 76, fast, 104}, {23, 1, 156, fast, 28}},
		"a range of 4 MiB":        {{20, 1, 15, 0, 36}, {164, 1, 15, 0, 180}},
		"two viewers":             {{0, 4, 176, 0, 4}, {100, 4, 76, 0, 104}, {4, 4, 172, fast, 32}, {104, 4, 72, fast, 128}},
		"an invalid hint":         {{4, 4, -9, 0, 8}, {176, 4, 1 << 40, fast, 180}},
	} {
		var views viewSet
		for _, next := range requests {
			sent := wire.ReadChunksRequest{Range: wire.ChunkRange{ID: id, First: next.first, Count: next.count}}
			sent.FollowingChunks = next.followingChunks
			if actualEnd, _ := views.addRequest(&sent, time.Unix(0, 0).Add(next.elapsed)); actualEnd != next.expectedEnd {
				t.Errorf("%s: request=%+v actualEnd=%d", name, next, actualEnd)
			}
		}
	}
}

func TestRecentTableForgetsWithTheResolver(t *testing.T) {
	var table recentTable[int]
	now := time.Now()
	for index, step := range []struct {
		delay    time.Duration
		expected int
	}{{0, 0}, {RetentionPeriod - 1, 1}, {RetentionPeriod - 1, 2}, {RetentionPeriod / 2, 3}, {RetentionPeriod, 0}} {
		now = now.Add(step.delay)
		table.update(videoid.ID{}, now, func(updateCount int) int {
			if updateCount != step.expected {
				t.Errorf("index=%d updateCount=%d expected=%d", index, updateCount, step.expected)
			}
			return updateCount + 1
		})
	}
}
