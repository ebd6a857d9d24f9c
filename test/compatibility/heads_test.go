package compatibility

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func sumCounter(t *testing.T, cluster *testcluster.Cluster, name string) (sum int) {
	for _, node := range cluster.Nodes {
		metrics := cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.AdminURL + "/metrics"}, http.StatusOK)
		for line := range strings.Lines(string(metrics.Content)) {
			if text, isFound := strings.CutPrefix(line, name+" "); isFound {
				value, err := strconv.Atoi(strings.TrimSpace(text))
				testcluster.Require(t, err)
				sum += value
			}
		}
	}
	return sum
}

// checkHeadBackfill follows the finalization of the upgrade. The stripes of large videos must get heads, lose their
// start shards, and stay readable.
func checkHeadBackfill(t *testing.T, cluster *testcluster.Cluster, videos []storedVideo) {
	var stripes []storedVideo
	for _, stored := range videos {
		if stored.SizeBytes >= startShardVideoBytes && (stored.Tier == "cold" || stored.Tier == "promoted") {
			stripes = append(stripes, stored)
		}
	}
	if len(stripes) == 0 {
		t.Fatal("the fixture has no stripe with start shards")
	}
	testcluster.WaitUntil(t, "heads have replaced the start shards", func() error {
		headCount := sumCounter(t, cluster, "coralreel_backfilled_heads_total")
		removedCount := sumCounter(t, cluster, "coralreel_removed_start_shards_total")
		// In each region, one holder never had a start shard, and one has replaced it with the head.
		if headCount != clustermap.RegionCount*len(stripes) || removedCount != headCount*(startShardWidth-2) {
			return fmt.Errorf("headCount=%d removedCount=%d stripeCount=%d", headCount, removedCount, len(stripes))
		}
		return nil
	})
	checkStoredCluster(t, cluster, stripes)
}
