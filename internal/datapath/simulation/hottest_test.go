package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
)

func TestHottestVideosShowCurrentRateAtDefaultHalfLife(t *testing.T) {
	simulateWithHalfLife(t, policy.DefaultHalfLife, func(cluster *cluster) {
		const expectedRate = 500
		idle, viral, gateway := cluster.createHotVideo(), cluster.createColdVideo(), cluster.getSpareNode(0)
		cluster.recordViews(gateway, idle, 100_000)
		time.Sleep(2 * time.Minute)
		for range 30 {
			cluster.recordViews(gateway, viral, expectedRate)
			time.Sleep(time.Second)
		}
		hottest := cluster.getHeatTracker(0).ListHottestVideos(10)
		if len(hottest) != 1 || hottest[0].ID != viral.id.String() || math.Abs(hottest[0].ViewsPerSecond/expectedRate-1) > 0.1 {
			t.Errorf("hottest=%v, expected only video=%s with viewsPerSecond=%d", hottest, viral.id, expectedRate)
		}
	})
}
