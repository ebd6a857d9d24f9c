package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
)

var restoredCountFlag = flag.Int("restored-videos", 300, "the number of videos in TestDeletesAreUndoneAfterLossOfRegionAndTwoMachines")

// changeInBatches applies change to videos, and returns those for which it has failed.
func (cluster *cluster) changeInBatches(gateway *node, videos []*video, change visibility.Change) (failed []*video) {
	running := cluster.getProcess(gateway)
	for batch := range slices.Chunk(videos, visibilitystore.MaxBatchCount) {
		ids, endChanges := make([]videoid.ID, len(batch)), make([]func(error), len(batch))
		for index, subject := range batch {
			ids[index], endChanges[index] = subject.id, cluster.startChange(gateway, subject, change)
		}
		for index, outcome := range running.dataPath.ChangeVisibility(running.ctx, ids, change) {
			if endChanges[index](outcome.Err); outcome.Err != nil {
				failed = append(failed, batch[index])
			}
		}
	}
	return failed
}

// runForIndexes runs action for each index below count, with a client's concurrency.
func (cluster *cluster) runForIndexes(count int, action func(index int) error) {
	var clients errgroup.Group
	clients.SetLimit(32)
	for index := range count {
		clients.Go(func() error { return action(index) })
	}
	cluster.requireSuccess(clients.Wait())
}

// The lost region never returns. The groups of the two other machines take restores once the controller has moved their slots.
func TestDeletesAreUndoneAfterLossOfRegionAndTwoMachines(t *testing.T) {
	t.Parallel()
	settings := settings{width: 5, machinesPerRegion: 10, nodesPerMachine: 1, groupCount: 12, halfLife: longHalfLife}
	runSimulation(t, settings, func(cluster *cluster) {
		nodes, videos := cluster.listNodes(), make([]*video, *restoredCountFlag)
		cluster.runForIndexes(len(videos), func(index int) (err error) {
			gateway := nodes[index%len(nodes)]
			if videos[index], err = cluster.uploadVideo(gateway, uint64(index), smallVideoBytes); err == nil && index%2 == 0 {
				err = cluster.demoteVideo(gateway, videos[index])
			}
			return err
		})
		if failed := cluster.changeInBatches(nodes[0], videos, newDeleteChange(longRetention)); len(failed) > 0 {
			t.Fatalf("failedCount=%d deletes without a fault", len(failed))
		}
		lostMachines := cluster.getHolders(settings.width, 2*settings.width)
		cluster.wipeNodes(append(cluster.listRegionNodes(0), lostMachines...)...)
		survivors, lostAt := cluster.listRunningNodes(), time.Now()
		readAll := func(expectedErr error) {
			time.Sleep(2 * downTimeout)
			cluster.runForIndexes(len(videos), func(index int) error {
				cluster.requireReadOutcome(videos[index], expectedErr, survivors[index%len(survivors)])
				return nil
			})
		}
		time.AfterFunc(repairDelay, func() {
			if err := cluster.changeMap(placement.Change{MarkDown: listNames(lostMachines...)}); err != nil {
				cluster.fail(nil, "mark nodes down: %v", err)
			}
		})
		readAll(videoid.ErrRetained)
		for pending := videos; len(pending) > 0; time.Sleep(deletionDelay) {
			pending = cluster.changeInBatches(survivors[0], pending, restoreChange)
			t.Logf("elapsed=%v pendingCount=%d", time.Since(lostAt), len(pending))
			if time.Since(lostAt) > convergenceTimeout {
				t.Fatalf("pendingCount=%d restores after timeout=%v", len(pending), convergenceTimeout)
			}
		}
		readAll(nil)
	})
}
