package simulation

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func TestPartsListEveryVideoOnce(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.groupCount = 5
	runSimulation(t, settings, func(cluster *cluster) {
		gateway := cluster.listNodes()[0]
		var ids []videoid.ID
		for seed := range uint64(20) {
			subject, err := cluster.uploadVideo(gateway, seed+1, 100)
			cluster.requireSuccess(err)
			ids = append(ids, subject.id)
		}
		slices.SortFunc(ids, videoid.Compare)
		for _, part := range []videoid.Part{{}, {Index: 0, Count: 2}, {Index: 1, Count: 2}, {Index: 4, Count: 7}, {Index: 6, Count: 7}} {
			var actual []videoid.ID
			cluster.requireSuccess(cluster.runOperation("list", gateway, func(running *process) error {
				for after := new(videoid.ID); after != nil; {
					query := status.PageQuery{After: *after, Limit: 7, Part: part}
					page, err := status.ListVideos(running.ctx, running.dataPath.Network.GetView(), query)
					if err != nil {
						return err
					}
					actual, after = append(actual, page.IDs...), page.Next
				}
				return nil
			}))
			expected := slices.DeleteFunc(slices.Clone(ids), func(id videoid.ID) bool { return !part.Contains(id) })
			if !slices.Equal(actual, expected) {
				t.Errorf("part=%s listedCount=%d expectedCount=%d", part, len(actual), len(expected))
			}
		}
	})
}
