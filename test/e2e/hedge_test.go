package e2e

import (
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// The hedged video is read twice as often as the other, and first.
func TestHedgesPromoteNoVideo(t *testing.T) {
	c := startCluster(t, 4, 4, "heat.half_life=2s")
	videos := c.demoteVideos(c.uploadVideos(2, smallBytes))
	hedged, watched := videos[0], videos[1]
	c.waitUntil(func() error {
		for _, node := range c.getNodes("east") {
			for range 2 {
				if _, err := c.tryRequest(http.StatusOK, http.MethodGet, hedged.getURL(node), nil,
					httputil.HedgedReadField, "1", httputil.InterimField, "processing=1"); err != nil {
					return err
				}
			}
			if err := readVideo(node, watched); err != nil {
				return err
			}
		}
		placement := c.getPlacement(watched)
		return checkCondition(countReplicas(placement) == [3]int{2, 0, 0}, "placement=%+v, expected two replicas in east", placement)
	})
	placement := c.getPlacement(hedged)
	c.expect(placement.Tier == status.TierCold, "placement=%+v, expected a cold video", placement)
}
