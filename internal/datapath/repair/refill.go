package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxTaskBatch keeps each burst of rebuilds short beside client reads.
	maxTaskBatch          = 64
	maxConcurrentBatches  = 2
	maxConcurrentCensuses = 4
	maxFailedBatches      = 8
)

// task is a record that this node lacks.
type task struct {
	id        videoid.ID
	isReplica bool
	source    clustermap.NodeIndex // A node that has the replica.
	slots     clustermap.SlotSet   // For a fragment: every slot of this region that lacks its own.
	margin    int                  // How many more records the video can lose.
}

// runBackfill rebuilds what each survey shows to be missing.
func (repairer *Repairer) runBackfill(ctx context.Context) {
	for repairer.backfillTrigger.Wait(ctx, time.Hour) {
		current := repairer.latestRound.Load()
		if current == nil {
			continue
		}
		tasks := repairer.findTasks(ctx, current)
		foundCount := len(tasks)
		tasks = repairer.prioritizeTasks(ctx, current.view, tasks)
		repairer.pendingCount.Store(int64(len(tasks)))
		// Progress calls for another round at once, and work left to other nodes for one soon.
		if repairer.executeTasks(ctx, current.view, tasks) > 0 || len(tasks) < foundCount && wait.Sleep(ctx, retryDelay) {
			repairer.RequestSync()
		}
	}
}

// prioritizeTasks surveys each video's holders, drops the tasks that belong to another node or are
// unnecessary, and sorts the rest with the least redundant first.
func (repairer *Repairer) prioritizeTasks(ctx context.Context, view peer.View, tasks []task) []task {
	forEach(ctx, slices.Collect(slices.Chunk(tasks, replicate.MaxBatchCount)), maxConcurrentCensuses, func(_ int, batch []task) {
		getSlots := func(index int) clustermap.SlotSet {
			if batch[index].isReplica {
				return view.GetResponsiveSlots(batch[index].id.GetGroup(), view.GetCandidateSlots())
			}
			return view.GetResponsiveSlots(batch[index].id.GetGroup(), view.GetAllSlots())
		}
		for index, census := range peer.Survey(ctx, view, listIDs(batch), getSlots, false, replicate.GetBulkOptions()) {
			batch[index] = assessTask(view, batch[index], census)
		}
	})
	tasks = slices.DeleteFunc(tasks, func(candidate task) bool { return candidate.slots == 0 })
	slices.SortFunc(tasks, func(left, right task) int { return cmp.Compare(left.margin, right.margin) })
	return tasks
}

// assessTask sets the task's margin, and its slots if this node is to do it.
func assessTask(view peer.View, assessed task, census peer.Census) task {
	ownSlot, _ := view.FindSlot(assessed.id.GetGroup(), view.Self)
	switch {
	case census.IsDeleted:
	case assessed.isReplica && census.Marks == 0:
		assessed.slots, assessed.margin = clustermap.SlotSet(0).With(ownSlot), census.Replicas.Count()-1
	case !assessed.isReplica && (census.Replicas != 0 || census.Fragments.Count() >= view.GetDataFragmentCount() || isMoving(view, assessed.id.GetGroup())):
		assessed.margin = census.Fragments.Count() - view.GetDataFragmentCount()
		// One rebuild serves the whole region, so of the nodes that lack a fragment only one does it.
		// It is chosen by the video, which spreads the work of refilling a region over all of it.
		var lacking []int
		for slot := range (census.Answered &^ census.Fragments & view.GetRegionSlots(view.Region)).All() {
			if previous := view.Groups[assessed.id.GetGroup()].Slots[slot].Previous; slot == ownSlot || previous == clustermap.NoNode || !view.IsResponsive(previous) {
				lacking, assessed.slots = append(lacking, slot), assessed.slots.With(slot)
			}
		}
		if len(lacking) == 0 || lacking[assessed.id.GetHash()%uint64(len(lacking))] != ownSlot {
			assessed.slots = 0
		}
	}
	return assessed
}

// isMoving reports whether previous holders, which a census leaves out, may have fragments too.
func isMoving(view peer.View, group uint32) bool {
	return slices.ContainsFunc(view.Groups[group].Slots, func(slot clustermap.Slot) bool { return slot.Previous != clustermap.NoNode })
}

// executeTasks rebuilds the tasks' records in order, and returns how many it stored.
func (repairer *Repairer) executeTasks(ctx context.Context, view peer.View, tasks []task) (storedCount int) {
	var batches [][]task
	for limited := range slices.Chunk(tasks, maxTaskBatch) {
		for len(limited) > 0 {
			var batch []task
			batch, limited = replicate.CutBatch(limited, func(item task) videoid.ID { return item.id })
			batches = append(batches, batch)
		}
	}
	var totalCount, failedBatchCount atomic.Int64
	forEach(ctx, batches, maxConcurrentBatches, func(_ int, batch []task) {
		// A full disk or a newer map fails every batch, and each would be rebuilt for nothing.
		if failedBatchCount.Load() >= maxFailedBatches {
			return
		}
		count := repairer.executeBatch(ctx, view, batch)
		if totalCount.Add(int64(count)); count == 0 {
			failedBatchCount.Add(1)
		}
	})
	return int(totalCount.Load())
}

func (repairer *Repairer) executeBatch(ctx context.Context, view peer.View, batch []task) (storedCount int) {
	var costBytes int64
	var encodeTasks []replicate.EncodeTask
	replicasBySource := map[clustermap.NodeIndex][]videoid.ID{}
	for _, item := range batch {
		costBytes += max(item.id.GetSizeBytes(), minRecordCostBytes)
		if item.isReplica {
			replicasBySource[item.source] = append(replicasBySource[item.source], item.id)
		} else {
			encodeTasks = append(encodeTasks, replicate.EncodeTask{ID: item.id, Slots: item.slots})
		}
	}
	repairer.waitForRateLimit(ctx, costBytes)
	repairer.Pacer.Wait(ctx)
	count := func(recordCount int, recordBytes int64) {
		storedCount += recordCount
		repairer.repairedCount.Add(float64(recordCount))
		repairer.repairedBytes.Add(float64(int64(recordCount) * recordBytes))
		repairer.pendingCount.Add(-int64(min(recordCount, 1)))
	}
	var deletedIDs []videoid.ID
	for source, ids := range replicasBySource {
		for index, err := range repairer.Replicator.RestoreReplicas(ctx, &wire.RestoreRequest{IDs: ids, Source: source}) {
			if err == nil {
				count(1, ids[index].GetSizeBytes())
			} else if errors.Is(err, videoid.ErrDeleted) {
				deletedIDs = append(deletedIDs, ids[index])
			}
		}
	}
	// A source refuses a video whose deletion was announced, even if every tombstone has been lost since.
	repairer.Local.PutTombstones(deletedIDs)
	for index, encoding := range repairer.Replicator.EncodeFragments(ctx, view, encodeTasks) {
		count(encoding.Stored.Count(), repairer.Local.Codec.GetFragmentBytes(encodeTasks[index].ID))
	}
	return storedCount
}

func listIDs(tasks []task) []videoid.ID {
	ids := make([]videoid.ID, len(tasks))
	for index, item := range tasks {
		ids[index] = item.id
	}
	return ids
}
