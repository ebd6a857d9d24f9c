package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
)

func (cluster *cluster) requireListing(gateway *node, query status.PageQuery, expectedVideos []*video) {
	var actual, expected []videoid.ID
	cluster.requireSuccess(cluster.runOperation("list", gateway, func(running *process) error {
		for after := new(videoid.ID); after != nil; {
			query.After = *after
			page, err := status.ListVideos(running.ctx, running.dataPath.Network.GetView(), query)
			if err != nil {
				return err
			}
			actual, after = append(actual, page.IDs...), page.Next
		}
		return nil
	}))
	for _, subject := range expectedVideos {
		expected = append(expected, subject.id)
	}
	if slices.SortFunc(expected, videoid.Compare); !slices.Equal(actual, expected) {
		cluster.fail(nil, "query=%+v listedCount=%d expectedCount=%d", query, len(actual), len(expected))
	}
}

func TestHiddenVideosAreListedWithEveryPageSizeAfterLossOfRegionAndTwoMachines(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.groupCount = 2
	runSimulation(t, settings, func(cluster *cluster) {
		gateway, videos := cluster.getHolder(2*settings.width+1), make([]*video, 24)
		cluster.runForIndexes(len(videos), func(index int) (err error) {
			videos[index], err = cluster.uploadVideo(gateway, uint64(index+1), 100)
			return err
		})
		requireChanges := func(videos []*video, change visibility.Change) {
			if failed := cluster.changeInBatches(gateway, videos, change); len(failed) > 0 {
				t.Fatalf("operation=%s failedCount=%d without a fault", change.Operation, len(failed))
			}
		}
		requireChanges(videos[:8], visibility.Change{Operation: visibility.Block})
		requireChanges(videos[4:12], newDeleteChange(longRetention))
		time.Sleep(time.Second)
		deletedSince := time.Now()
		requireChanges(videos[12:20], newDeleteChange(longRetention))
		requireChanges(videos[16:20], restoreChange)
		cluster.wipeNodes(append(cluster.listRegionNodes(0), cluster.getHolders(settings.width, 2*settings.width)...)...)
		for _, limit := range []int{1, 2, 5, 1000} {
			cluster.requireListing(gateway, status.PageQuery{Limit: limit}, slices.Concat(videos[:4], videos[16:]))
			cluster.requireListing(gateway, status.PageQuery{Limit: limit, ListsBlocked: true}, videos[:8])
			cluster.requireListing(gateway, status.PageQuery{Limit: limit, ListsRetained: true}, videos[4:16])
			cluster.requireListing(gateway, status.PageQuery{Limit: limit, ListsRetained: true, DeletedSince: deletedSince}, videos[12:16])
		}
	})
}

func TestPurgedVideoIsNotListedAsBlockedByCandidateWithOldDisk(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		purged, kept, gateway := cluster.createHotVideo(), cluster.createHotVideo(), cluster.getSpareNode(1)
		cluster.requireChange(gateway, purged, blockChange)
		cluster.requireChange(gateway, kept, blockChange)
		time.Sleep(deletionDelay)
		outdated, other := cluster.getHolder(0), cluster.getHolder(1)
		restoreDisk := cluster.snapshotDisk(outdated)
		cluster.requireSuccess(cluster.deleteVideo(gateway, purged))
		time.Sleep(2 * time.Minute)
		receivers := []*node{outdated}
		cluster.failSteps(func(current step) bool {
			return isDeletionTransfer(current, receivers) || isTombstoneTransfer(current, receivers)
		})
		cluster.crashNodes(outdated)
		restoreDisk()
		cluster.startNodes(outdated)
		time.Sleep(deletionDelay)
		if !cluster.getVisibilityRecord(outdated, purged).IsHidden() || cluster.getVisibilityRecord(other, purged).IsHidden() {
			cluster.fail(purged, "expected a record on node=%s, and none on node=%s", outdated.name, other.name)
		}
		for _, limit := range []int{1, 1000} {
			cluster.requireListing(gateway, status.PageQuery{Limit: limit, ListsBlocked: true}, []*video{kept})
		}
	})
}
