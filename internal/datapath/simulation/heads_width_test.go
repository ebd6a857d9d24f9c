package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// These scenarios have the widths of a deployment. The others with heads have width 5.

func simulateDeployedWidths(t *testing.T, formatVersion clustermap.FormatVersion, scenario func(*cluster)) {
	t.Helper()
	for _, width := range []int{9, 12} {
		t.Run(fmt.Sprint("width=", width), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.width, settings.machinesPerRegion, settings.formatVersion = width, width+2, formatVersion
			runSimulation(t, settings, scenario)
		})
	}
}

func (cluster *cluster) getHeadHolders(subject *video) []*node {
	return cluster.getHolders(cluster.getHeadSlot(0, subject), cluster.getHeadSlot(1, subject), cluster.getHeadSlot(2, subject))
}

func (cluster *cluster) requireOneReadPerPrefetch(subject *video) {
	cluster.t.Helper()
	for region := range clustermap.RegionCount {
		latency, readCount := cluster.measurePrefetch(cluster.getSpareNode(region), subject, 1)
		if readCount != 1 || latency >= crossRegionRoundTrip/2 {
			cluster.t.Errorf("region=%d: readCount=%d latency=%v", region, readCount, latency)
		}
	}
}

func TestLossOfEveryHeadIsRepairedAtDeployedWidths(t *testing.T) {
	t.Parallel()
	simulateDeployedWidths(t, 0, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(headVideoBytes)
		cluster.wipeNodes(cluster.getHeadHolders(cold)...)
		cluster.finishScenario()
		cluster.requireOneReadPerPrefetch(cold)
	})
}

// The holder of a head has read its fragment before the delete, and rewrites it afterwards.
func TestBackfillRestoresNoDeletedVideoAtDeployedWidths(t *testing.T) {
	t.Parallel()
	simulateDeployedWidths(t, clustermap.FormatVersion3, func(cluster *cluster) {
		cold, deleted := cluster.createVideoWithStartShards(), cluster.createVideoWithStartShards()
		key := localstore.GetFragmentKey(deleted.id, cluster.getHeadSlot(0, deleted))
		rewriteContext, signalRewrite := context.WithCancel(cluster.ctx)
		cluster.delaySteps(time.Second, func(current step) bool {
			isRewrite := current.write != nil && !current.write.IsApplied && slices.Contains(current.write.Keys, key)
			if isRewrite {
				signalRewrite()
			}
			return isRewrite
		})
		cluster.finalizeUpgrade()
		if wait.Sleep(rewriteContext, scrubInterval) {
			cluster.fail(deleted, "the backfill has not started")
		}
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), deleted))
		time.Sleep(scrubInterval)
		cluster.finishScenario()
		cluster.requireOneReadPerPrefetch(cold)
	})
}

// The first rewrite is followed by the loss of a region, and of the holders of the other two heads.
func TestBackfillSurvivesFaultBudgetAtDeployedWidths(t *testing.T) {
	t.Parallel()
	simulateDeployedWidths(t, clustermap.FormatVersion3, func(cluster *cluster) {
		cold := cluster.createVideoWithStartShards()
		gateway, holders := cluster.getSpareNode(0), cluster.getHeadHolders(cold)
		lost := append(cluster.listRegionNodes(2), holders[0], holders[1])
		var loss sync.Once
		cluster.setInterceptor(func(current step) error {
			if current.write != nil && current.write.IsApplied {
				loss.Do(func() { cluster.wipeNodes(lost...) })
			}
			return nil
		})
		cluster.finalizeUpgrade()
		time.Sleep(scrubInterval)
		if cluster.getProcess(holders[0]) != nil {
			cluster.fail(cold, "the backfill has not started")
		}
		cluster.requireSuccess(cluster.readVideo(gateway, cold))
		cluster.finishScenario()
		cluster.requireOneReadPerPrefetch(cold)
	})
}
