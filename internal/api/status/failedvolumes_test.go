package status

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestGroupIsUnassessedWhileFailedFastVolumesMayHideVideos(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	for _, isRebuilt := range []bool{false, true} {
		summaries := slices.Repeat([]*wire.Summary{{IsSynced: true, HasAllVolumes: isRebuilt, LacksVideos: !isRebuilt}}, 27)
		if health := assessSummaries(clusterMap, summaries, Report{FailedVolumes: 1}); clusterMap.IsWithinFaultBudget(0, health.silentCandidates) != isRebuilt {
			t.Errorf("isRebuilt=%t health=%+v", isRebuilt, health)
		}
	}
}
