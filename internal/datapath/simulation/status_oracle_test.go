package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

const statusSeedCount = 24

// TestStatusSeeds polls the status during random schedules, and checks each verdict against the disks.
func TestStatusSeeds(t *testing.T) {
	runSeeds(t, statusSeedCount, func(cluster *cluster, random *rand.Rand) {
		ctx, cancel := context.WithCancel(cluster.ctx)
		pollRandom := rand.New(rand.NewPCG(cluster.seed, 2))
		var polls sync.WaitGroup
		polls.Go(func() {
			for wait.Sleep(ctx, drawDuration(pollRandom, 2*time.Second)) {
				if running := cluster.getProcess(chooseElement(pollRandom, cluster.listNodes())); running != nil {
					cluster.collectCheckedStatus(running)
				}
			}
		})
		(&schedule{cluster: cluster, isFaultFree: cluster.seed%8 == 0, damagedRegion: -1}).run(random)
		cancel()
		polls.Wait()
	}, []string{"whole video checked", "degraded video checked", "video at risk checked"})
}

// indexedRecords has the records that the stores of the running nodes list, undetected corrupt ones included.
type indexedRecords map[*video]map[clustermap.NodeIndex]recordSet

func (cluster *cluster) addIndexedRecordsLocked(indexed indexedRecords) {
	for subject, recordsByNode := range indexed {
		for _, member := range cluster.nodes {
			entry, _ := member.disk.GetEntry(subject.id) // That of a stopped node is empty.
			recordsByNode[member.index] |= convertEntry(entry)
		}
	}
}

// addReplicasOfUnfinishedDrops covers a drop that is concurrent with a status: its node reports the replica until the store returns.
func (cluster *cluster) addReplicasOfUnfinishedDrops(indexed indexedRecords) {
	for write, holder := range cluster.unfinishedDrops.Range {
		for subject, recordsByNode := range indexed {
			if slices.Contains(write.(*memorystore.Write).Keys, localstore.GetReplicaKey(subject.id)) {
				recordsByNode[holder.(clustermap.NodeIndex)] |= replicaRecord
			}
		}
	}
}

// collectCheckedStatus fails the run if the status is safer than the records of an acknowledged video. It leaves out the
// videos that are written meanwhile, and counts each record that existed at the start or at the end.
func (cluster *cluster) collectCheckedStatus(running *process) status.Cluster {
	indexed, view := indexedRecords{}, running.dataPath.Network.GetView()
	var eventCount, crashCount int
	cluster.withLock(func() {
		for _, subject := range cluster.acknowledged {
			indexed[subject] = map[clustermap.NodeIndex]recordSet{}
		}
		cluster.addIndexedRecordsLocked(indexed)
		cluster.addReplicasOfUnfinishedDrops(indexed)
		eventCount, crashCount = len(cluster.events), cluster.counts["crashes"]
	})
	actual := status.CollectStatus(running.ctx, view)
	cluster.withLock(func() {
		// A status describes the newest map that its reports reveal, which may be newer than view.
		mapIndex := slices.IndexFunc(cluster.publishedMaps, func(published *clustermap.Map) bool { return uint64(published.Epoch) == actual.Epoch })
		if mapIndex < 0 || actual.Epoch < uint64(view.Epoch) {
			cluster.failLocked(nil, "the status of node=%s has epoch=%d, expected a published epoch of at least %d", running.name, actual.Epoch, view.Epoch)
			return
		}
		if cluster.counts["crashes"] != crashCount { // A node may have run at neither instant.
			return
		}
		for _, past := range cluster.events[eventCount:] {
			delete(indexed, past.video)
		}
		cluster.addIndexedRecordsLocked(indexed)
		assessedMap := cluster.publishedMaps[mapIndex]
		for subject, recordsByNode := range indexed {
			switch group := subject.id.GetGroup(); {
			case subject.isDeleteRequested:
			case int(group) < len(assessedMap.Groups):
				cluster.checkVerdictLocked(&actual, assessedMap, subject, recordsByNode)
			case actual.IsFaultBudgetWhole: // A later map has added the group, so none of its holders has reported.
				cluster.failLocked(subject, "the status of epoch=%d lacks group=%d, but has a whole fault budget", actual.Epoch, group)
			}
		}
	})
	return actual
}

func (cluster *cluster) checkVerdictLocked(actual *status.Cluster, assessedMap *clustermap.Map, subject *video,
	recordsByNode map[clustermap.NodeIndex]recordSet) {
	group := assessedMap.Groups[subject.id.GetGroup()]
	slots := group.Slots
	var machines layout
	for _, holders := range slots {
		for _, holder := range []clustermap.NodeIndex{holders.Node, holders.Previous} {
			if holder != clustermap.NoNode {
				machines = machines.add(cluster.nodes[holder].region, cluster.nodes[holder].machine, recordsByNode[holder])
			}
		}
	}
	width := len(slots) / clustermap.RegionCount
	allRecords, hasTargetLayout := machines.mergeAll(), true
	for slot, holders := range slots {
		required, _ := getTargetRecords(allRecords|replicaRecord, slot, slot%width)
		hasTargetLayout = hasTargetLayout && required&^recordsByNode[holders.Node] == 0
	}
	isReadable := func(records recordSet) bool {
		return records&replicaRecord != 0 || records&markerRecord != 0 && records.countFragments() >= 2*width-3
	}
	switch {
	case hasTargetLayout:
		cluster.counts["whole video checked"]++
		return
	case actual.IsFaultBudgetWhole || actual.DegradedVideos+actual.UnassessedGroups == 0:
		cluster.failLocked(subject, "the status has no degraded video, but this one lacks its target layout: records=%v", recordsByNode)
	case machines.survivesFailures(isReadable):
		cluster.counts["degraded video checked"]++
	case actual.AtRiskVideos+actual.UnassessedGroups == 0:
		cluster.failLocked(subject, "the status has no video at risk, but this one is: records=%v", recordsByNode)
	default:
		cluster.counts["video at risk checked"]++
	}
	for _, member := range cluster.nodes {
		isSafeToStop := slices.ContainsFunc(actual.Nodes, func(reported status.Node) bool { return reported.Name == member.name && reported.IsSafeToStop })
		isOnMachine := func(held machineRecords) bool { return held.machine == member.machine }
		isInOtherCell := int(member.index) < len(assessedMap.Nodes) && assessedMap.Nodes[member.index].Cell != group.Cell
		if isInOtherCell && actual.AtRiskVideos == 0 && !slices.ContainsFunc(machines, isOnMachine) {
			continue // The group is unassessed, and this node neither holds the video nor can receive its repair.
		}
		if isSafeToStop && !slices.DeleteFunc(slices.Clone(machines), isOnMachine).survivesFailures(isReadable) {
			cluster.failLocked(subject, "the status calls node=%s safe to stop, but this video needs it: records=%v", member.name, recordsByNode)
		}
	}
}
