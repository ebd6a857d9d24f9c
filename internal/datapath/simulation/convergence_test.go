package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
)

const (
	// convergenceTimeout covers a few timeouts of bulk calls and a few scrub cycles.
	convergenceTimeout = 10 * time.Minute
	// lostCallTime is the longest timeout of a call. Work that waits for a lost message resumes after it.
	lostCallTime = time.Minute
	// stableLayoutTime is how long the target layout must hold without a write. It exceeds maxStall.
	stableLayoutTime = maxStall + time.Second
)

// restoreNodes mounts every volume, starts every node, and marks those that are down as up.
func (cluster *cluster) restoreNodes() {
	cluster.mountVolumes(cluster.listNodes()...)
	cluster.startNodes(cluster.listNodes()...)
	var change placement.Change
	for _, member := range cluster.getMap().Nodes {
		if member.State == clustermap.StateDown {
			change.MarkUp = append(change.MarkUp, member.Name)
		}
	}
	if err := cluster.changeMap(change); err != nil {
		cluster.fail(nil, "mark nodes up: %v", err)
	}
}

// waitForConvergence waits until all moves have ended and every disk holds exactly its part of the
// target layout, for stableTime without a write.
func (cluster *cluster) waitForConvergence(stableTime time.Duration) {
	startedAt, changedAt, writeCount := time.Now(), time.Now(), -1
	for isConverged := false; !isConverged && !cluster.hasViolation(); {
		time.Sleep(time.Second)
		dueWork := cmp.Or(cluster.describeDueRelease(), cluster.findVisibilityDeviation())
		cluster.withLock(func() {
			subject, deviation := cluster.findDeviationLocked()
			deviation = cmp.Or(deviation, dueWork)
			if deviation != "" || writeCount != cluster.writeCount {
				changedAt, writeCount = time.Now(), cluster.writeCount
			}
			isConverged = deviation == "" && time.Since(changedAt) >= stableTime && time.Since(cluster.lastLossAt) > lostCallTime+stableTime
			if time.Since(startedAt) > convergenceTimeout {
				cluster.failLocked(subject, "no convergence within %v: %s", convergenceTimeout, deviation)
			}
		})
	}
}

// describeDueRelease names a replica that its holder's policy no longer needs, as after a missed demotion, or returns "".
func (cluster *cluster) describeDueRelease() string {
	var videos []*video
	cluster.withLock(func() { videos = slices.Clone(cluster.acknowledged) })
	for _, member := range cluster.listNodes() {
		running := cluster.getProcess(member)
		if running == nil || cluster.getMap().Nodes[member.index].State == clustermap.StateRemoved {
			continue
		}
		for _, subject := range videos {
			demoter := running.dataPath.Demoter
			if replica, exists := demoter.Local.FindReplica(subject.id); exists && demoter.Heat.ShouldRelease(replica, time.Now()) {
				return fmt.Sprintf("node=%s has yet to release video=%s", member.name, subject.id.GetLabel())
			}
		}
	}
	return ""
}

func (cluster *cluster) findDeviationLocked() (*video, string) {
	for _, subject := range cluster.videos {
		if deviation := cluster.compareWithTargetLocked(subject); deviation != "" {
			return subject, deviation
		}
	}
	if exchanges := cluster.currentMap.Exchanges; len(exchanges) > 0 {
		return nil, fmt.Sprintf("exchange=%+v has not ended", exchanges[0])
	}
	for group := range cluster.currentMap.Groups {
		for slot, holders := range cluster.currentMap.Groups[group].Slots {
			if holders.Previous != clustermap.NoNode {
				return nil, fmt.Sprintf("group=%d slot=%d is still moving from node=%s", group, slot, cluster.nodes[holders.Previous].name)
			}
		}
	}
	for _, member := range cluster.nodes {
		if member.process != nil && member.storedMap != cluster.currentMap {
			return nil, fmt.Sprintf("node=%s has epoch=%d", member.name, member.storedMap.Epoch)
		}
	}
	return nil, ""
}

// mergeRecordsLocked returns the intact records of a video on the nodes that have not been removed.
func (cluster *cluster) mergeRecordsLocked(subject *video) (records recordSet) {
	for _, member := range cluster.nodes {
		if cluster.currentMap.Nodes[member.index].State != clustermap.StateRemoved {
			records |= readRecords(member, subject)
		}
	}
	return records
}

func (cluster *cluster) compareWithTargetLocked(subject *video) (deviation string) {
	allRecords := cluster.mergeRecordsLocked(subject)
	if cluster.halfLife != longHalfLife && allRecords&replicaRecord != 0 {
		return "an unwatched video has replicas"
	}
	for _, member := range cluster.nodes {
		var required, optional recordSet
		if slot, isHolder := cluster.currentMap.FindSlot(subject.id.GetGroup(), member.index); isHolder {
			required, optional = getTargetRecords(allRecords, slot, slot%cluster.currentMap.GetWidth(subject.id.GetGroup()))
		}
		actual := readRecords(member, subject)
		if actual&^optional != required && cluster.currentMap.Nodes[member.index].State != clustermap.StateRemoved {
			return fmt.Sprintf("node=%s has records=%v, expected %v", member.name, actual, required)
		}
		if deviation := cluster.compareTrailerLocked(member, subject); deviation != "" && required != 0 {
			return deviation
		}
	}
	return ""
}

// getTargetRecords returns what the holder of a slot, at position in its region, must and may hold.
func getTargetRecords(allRecords recordSet, slot, position int) (required, optional recordSet) {
	var replica, marker recordSet
	if position < clustermap.PrimaryCount {
		replica = replicaRecord
	}
	if position < clustermap.CandidateCount {
		marker = markerRecord
	}
	switch {
	case allRecords&tombstoneRecord != 0 && position < clustermap.CandidateCount:
		return tombstoneRecord, 0
	case allRecords&tombstoneRecord != 0:
		return 0, 0
	case allRecords&markerRecord != 0:
		return 1<<slot | marker, replica
	default:
		// The fragments of an interrupted demotion stay for the next attempt.
		return allRecords & replica, 1 << slot
	}
}

// checkStatus compares the operator's view of a converged cluster with the disks.
func (cluster *cluster) checkStatus(gateway *node) {
	actual := cluster.collectStatus(gateway)
	listedIDs, err := cluster.listVideos(gateway, 100)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	var hotCount, committedCount, deletedCount int
	for _, subject := range cluster.videos {
		records := cluster.mergeRecordsLocked(subject)
		switch {
		case records&tombstoneRecord != 0 && subject.id.IsAbortMarker():
			deletedCount--
		case records&tombstoneRecord != 0:
			deletedCount++
		case records&markerRecord != 0:
			committedCount++
		case records&replicaRecord != 0:
			hotCount++
		}
		if isListed := slices.Contains(listedIDs, subject.id); records&(markerRecord|replicaRecord) != 0 && !isListed || records&tombstoneRecord != 0 && isListed {
			cluster.failLocked(subject, "the list disagrees with the disks: isListed=%t err=%v", isListed, err)
		}
	}
	const format = "hot=%d committed=%d deleted=%d degraded=%d atRisk=%d movingSlots=%d unreadyGroups=%d repairQueue=%d"
	expectedText := fmt.Sprintf(format, hotCount, committedCount, deletedCount, 0, 0, 0, 0, 0)
	actualText := fmt.Sprintf(format, actual.HotVideos, actual.CommittedVideos, actual.DeletedVideos,
		actual.DegradedVideos, actual.AtRiskVideos, actual.MovingSlots, actual.Totals.UnreadyGroups, actual.Totals.RepairQueue)
	if actualText != expectedText {
		cluster.failLocked(nil, "the status disagrees with the disks: %s, expected %s", actualText, expectedText)
	}
}

// checkQuiescence runs action on a converged cluster, which must not write or drop a record meanwhile.
func (cluster *cluster) checkQuiescence(action func()) {
	var eventCount, writeCount int
	cluster.withLock(func() { eventCount, writeCount = len(cluster.events), cluster.writeCount })
	action()
	cluster.withLock(func() {
		if cluster.writeCount != writeCount {
			index := slices.IndexFunc(cluster.events[eventCount:], func(past event) bool { return past.video != nil })
			cluster.failLocked(cluster.events[eventCount+index].video, "a converged cluster made writeCount=%d writes", cluster.writeCount-writeCount)
		}
	})
}

// checkReads expects the bytes of every live video, and no bytes of a deleted or hidden one, from a gateway, whether or not all
// nodes are connected.
func (cluster *cluster) checkReads(gateway *node) {
	var videos []*video
	cluster.withLock(func() { videos = slices.Clone(cluster.acknowledged) })
	for _, subject := range videos {
		var isDeleted bool
		cluster.withLock(func() { isDeleted = !subject.deletedAt.IsZero() })
		window := visibilityhistory.Window{SettledAt: cluster.getElapsed() - deletionDelay}
		err := cluster.readVideo(gateway, subject)
		window.End = cluster.getElapsed()
		cluster.withLock(func() { cluster.checkReadVisibilityLocked(gateway, subject, window, err == nil, err) })
		switch {
		case isDeleted && !errors.Is(err, videoid.ErrDeleted):
			cluster.fail(subject, "gateway=%s answered err=%v for a deleted video", gateway.name, err)
		case err != nil && !isRefusal(err):
			cluster.fail(subject, "gateway=%s cannot read an acknowledged video: %v", gateway.name, err)
		}
	}
}
