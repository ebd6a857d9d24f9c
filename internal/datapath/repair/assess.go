package repair

import (
	"cmp"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// redundancy describes a group's replicas or fragments by the digests in its holders' summaries.
type redundancy struct {
	// minMargin is the margin of a video that every incomplete holder lacks.
	minMargin    int
	videoCount   int
	missingCount int // Over all slots that should hold the videos.
	answered     clustermap.SlotSet
	complete     clustermap.SlotSet // The other slots whose digests show a record of each of the videos.
}

// assessRedundancy evaluates the summaries of one group's holders, by slot. The holder of ownSlot
// counts as incomplete, because only the videos that it lacks are of interest.
func assessRedundancy(clusterMap *clustermap.Map, group uint32, kind blobstore.Kind, ownSlot int, summaries map[int]wire.Summary) (result redundancy) {
	recordDigests, isVideoDigest := map[int]wire.Digest{}, map[wire.Digest]bool{}
	for slot, summary := range summaries {
		records, videos := summary.Fragments, summary.CommitMarkers
		if kind == blobstore.KindReplica {
			records, videos = summary.Hot, summary.Hot
		}
		recordDigests[slot], isVideoDigest[videos] = records, true
		result.videoCount, result.answered = max(result.videoCount, int(videos.Count)), result.answered.With(slot)
	}
	result.minMargin = -clusterMap.GetDataFragmentCount(group)
	if kind == blobstore.KindReplica {
		result.minMargin = -1
	}
	for slot := range getTargetSlots(clusterMap, group, kind).All() {
		records, summary := recordDigests[slot], summaries[slot]
		// Records of other videos, or fragments of another slot, may hide missing ones.
		hasNoSurplus := isVideoDigest[records] && (kind == blobstore.KindReplica || summary.HasOnlyFragmentsOf(slot))
		if int(records.Count) < result.videoCount {
			result.missingCount += result.videoCount - int(records.Count)
		} else if slot != ownSlot && hasNoSurplus {
			result.minMargin, result.complete = result.minMargin+1, result.complete.With(slot)
		}
	}
	result.complete &= result.answered
	return result
}

// getTargetSlots returns the slots that should hold a hot video's replicas, or a committed video's fragments.
func getTargetSlots(clusterMap *clustermap.Map, group uint32, kind blobstore.Kind) clustermap.SlotSet {
	if kind == blobstore.KindReplica {
		return clusterMap.GetPrimarySlots(group)
	}
	return clusterMap.GetAllSlots(group)
}

// supersedes reports whether what was found out under previous is outdated: a holder has returned, so
// failed repairs may succeed, or records have been lost, so margins are lower. A loss of less than one
// bucket's records may be only writes in flight, and the node that lost them repairs them soon.
func (current redundancy) supersedes(previous redundancy) bool {
	return current.answered&^previous.answered != 0 || current.missingCount > previous.missingCount+current.videoCount/videoid.BucketCount
}

// task is a record that this node lacks.
type task struct {
	id     videoid.ID
	kind   blobstore.Kind
	source clustermap.NodeIndex // The node that listed the video.

	// The fields below are set by assessTask.

	// slots are those to write: this node's, and for a fragment every other one of the region that
	// lacks its own, because one rebuild yields them all.
	slots clustermap.SlotSet
	// sumSources have their fragments. It is empty if the region has a replica, which is cheaper to encode.
	sumSources clustermap.SlotSet
	margin     int
	// rank is this node's position among the holders of slots, in an order that the ID rotates. Each
	// holder starts with its lowest ranks, so they share the rebuilds, and none waits for another.
	rank  int
	state taskState
	// isLost is set, with taskFailed, if no member of the cluster can supply what the video's stripe lacks.
	isLost bool
	// run is set by orderTasks.
	run uint32
	// demand is set for a replica, by assessReplicas.
	demand demand
}

type taskState int

const (
	taskPending    taskState = iota
	taskDone                 // This node has the record, or no longer needs it.
	taskFailed               // The record cannot be repaired at present.
	taskSuperseded           // A peer has a tombstone or a commit marker that this node has yet to pull, or is about to commit.
)

// assessTask completes a task of the holder of ownSlot from an inspection of the video's holders.
// responsive are the slots whose holders could serve a rebuild, whether or not they were inspected.
func assessTask(clusterMap *clustermap.Map, assessed task, ownSlot int, responsive clustermap.SlotSet, locations peer.RecordLocations) task {
	group := assessed.id.GetGroup()
	assessed.slots = clustermap.SlotSet(0).With(ownSlot)
	if locations.IsDeleted || assessed.kind == blobstore.KindReplica && locations.CommitMarkers != 0 {
		assessed.state = taskSuperseded
		return assessed
	}
	if assessed.kind == blobstore.KindReplica {
		assessed.margin = locations.Replicas.Count() - 1
		return assessed
	}
	assessed.margin = locations.Fragments.Count() - clusterMap.GetDataFragmentCount(group)
	if assessed.margin < 0 && locations.Replicas|locations.MisplacedFragments == 0 && hasEveryHolderAnswered(clusterMap, group, locations.Answered) {
		assessed.state, assessed.isLost = taskFailed, true
		return assessed
	}
	// An inspection leaves out the previous holders of moving slots, which may have records too.
	var moving, awaitingHandoff clustermap.SlotSet
	for slot, holders := range clusterMap.Groups[assessed.id.GetGroup()].Slots {
		if holders.Previous != clustermap.NoNode {
			moving = moving.With(slot)
			if clusterMap.Nodes[holders.Previous].State != clustermap.StateRemoved {
				awaitingHandoff = awaitingHandoff.With(slot)
			}
		}
	}
	if uninspected := responsive &^ locations.Answered; locations.Replicas == 0 && moving == 0 && assessed.margin+uninspected.Count() < 0 {
		assessed.state = taskFailed
		return assessed
	}
	if locations.Replicas&clusterMap.GetRegionSlots(group, clusterMap.GetSlotRegion(group, ownSlot)) == 0 {
		assessed.sumSources = locations.Fragments
	}
	// The holder of a moving slot decides for itself between the handoff and a rebuild. A removed node hands off nothing.
	assessed.slots |= locations.Answered & clusterMap.GetRegionSlots(group, clusterMap.GetSlotRegion(group, ownSlot)) &^ locations.Fragments &^ awaitingHandoff
	lacking := slices.Collect(assessed.slots.All())
	assessed.rank = (slices.Index(lacking, ownSlot) + int(assessed.id.GetHash()%uint64(len(lacking)))) % len(lacking)
	return assessed
}

// hasEveryHolderAnswered reports whether the current holders of answered are the only holders of group, current
// or previous, that are not removed.
func hasEveryHolderAnswered(clusterMap *clustermap.Map, group uint32, answered clustermap.SlotSet) bool {
	isMember := func(node clustermap.NodeIndex) bool {
		return node != clustermap.NoNode && clusterMap.Nodes[node].State != clustermap.StateRemoved
	}
	for slot, holders := range clusterMap.Groups[group].Slots {
		if isMember(holders.Previous) || isMember(holders.Node) && !answered.Has(slot) {
			return false
		}
	}
	return true
}

// compareTasks orders the least redundant videos first, and of equal margins the replicas, the most watched first.
func compareTasks(left, right task) int {
	return cmp.Or(cmp.Compare(left.margin, right.margin), cmp.Compare(left.kind, right.kind), cmp.Compare(left.rank, right.rank),
		cmp.Compare(right.demand.viewsPerSecond, left.demand.viewsPerSecond))
}

// addOutcomes adds the tasks that are not done to the outcomes of their buckets.
func addOutcomes(outcomes map[bucketKey]outcome, tasks []task) {
	for _, item := range tasks {
		key := getBucketKey(item.id, item.kind)
		result := outcomes[key]
		switch item.state {
		case taskDone:
			continue
		case taskSuperseded:
			result.hasFailed = true
		case taskFailed:
			result.hasFailed = true
			result.missingCount++
			if item.isLost {
				result.lostCount++
			}
		case taskPending:
			if !result.hasDeferred || item.margin < result.deferredMargin {
				result.hasDeferred, result.deferredMargin = true, item.margin
			}
			result.missingCount++
		}
		outcomes[key] = result
	}
}
