package simulation

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

// crashNodes kills processes at one instant. Their peers see the connections close.
func (cluster *cluster) crashNodes(targets ...*node) {
	cluster.withLock(func() { cluster.stopNodesLocked(false, targets) })
}

// powerOffNodes is crashNodes, except that the peers see only silence.
func (cluster *cluster) powerOffNodes(targets ...*node) {
	cluster.withLock(func() { cluster.stopNodesLocked(true, targets) })
}

func (cluster *cluster) stopNodesLocked(isPoweredOff bool, targets []*node) {
	for _, target := range targets {
		stopped := target.process
		if stopped == nil {
			continue
		}
		cluster.traceLocked(nil, "crash %s (isPoweredOff=%t)", target.name, isPoweredOff)
		cluster.counts["crashes"]++
		target.disk.Crash()
		stopped.cancel()
		target.process, target.isPoweredOff = nil, isPoweredOff
		for _, state := range stopped.peers {
			stopped.failCallsLocked(state)
		}
	}
	cluster.handleTopologyChangeLocked()
}

// pauseNode freezes a process at its next write or message, and returns the function that resumes it.
func (cluster *cluster) pauseNode(target *node) (resume func()) {
	paused := cluster.getProcess(target)
	setPaused := func(isPaused bool) {
		cluster.withLock(func() {
			if paused != nil {
				cluster.traceLocked(nil, "%s: isPaused=%t", target.name, isPaused)
				if paused.isPaused = isPaused; isPaused {
					cluster.counts["pauses"]++
				}
				cluster.handleTopologyChangeLocked()
			}
		})
	}
	setPaused(true)
	return func() { setPaused(false) }
}

// cutLinks silences the links from region to otherRegions, and returns the function that heals them.
func (cluster *cluster) cutLinks(region int, otherRegions ...int) (heal func()) {
	addCuts := func(count int) {
		cluster.withLock(func() {
			cluster.traceLocked(nil, "links from region %d to %v: %+d cut", region, otherRegions, count)
			for _, otherRegion := range otherRegions {
				cluster.cutCounts[region][otherRegion] += count
				cluster.cutCounts[otherRegion][region] += count
			}
			cluster.handleTopologyChangeLocked()
		})
	}
	cluster.countEvent("cuts")
	addCuts(1)
	return func() { addCuts(-1) }
}

func (cluster *cluster) isolateRegion(region int) (heal func()) {
	return cluster.cutLinks(region, (region+1)%clustermap.RegionCount, (region+2)%clustermap.RegionCount)
}

// addMessageFaults sets the rates of lost and stalled messages, and adds count to the active faults.
func (cluster *cluster) addMessageFaults(count int, lossRate, stallRate float64) {
	cluster.withLock(func() {
		cluster.traceLocked(nil, "lossRate=%g stallRate=%g", lossRate, stallRate)
		cluster.lossRate, cluster.stallRate = lossRate, stallRate
		cluster.messageFaultCount += count
		cluster.updateConnectivityLocked()
	})
}

// recordLossLocked tells the oracle that a fault is about to destroy all records of a node.
func (cluster *cluster) recordLossLocked(target *node, cause string) {
	cluster.traceLocked(nil, "%s: %s", target.name, cause)
	cluster.counts[cause]++
	target.hasFailed = true
	mounted := target.disk.Clone(memorystore.Options{})
	mounted.MountVolumes()
	for _, group := range mounted.ListGroups() {
		entries, _ := mounted.ListEntries(group, videoid.ID{}, 1<<20)
		for _, entry := range entries {
			subject := cluster.getVideoLocked(entry.ID)
			subject.lostRecords[target] |= readRecords(target, subject)
		}
	}
}

// wipeNodes destroys machines. Each node next starts as a replacement, with the bootstrap map.
func (cluster *cluster) wipeNodes(targets ...*node) {
	cluster.withLock(func() {
		cluster.stopNodesLocked(true, targets)
		for _, target := range targets {
			cluster.recordLossLocked(target, "wiped disk")
			target.disk = memorystore.New(memorystore.Options{})
			if int(target.index) < len(cluster.bootstrapMap.Nodes) {
				target.storedMap = cluster.bootstrapMap
			} else if target.firstMap.Nodes[target.index].IsJoining {
				target.storedMap = target.firstMap
			}
		}
		cluster.checkAllVideosLocked()
	})
}

// failVolumes loses all records of a node whose process keeps running.
func (cluster *cluster) failVolumes(target *node) {
	var disk *memorystore.Store
	if cluster.getProcess(target) != nil {
		cluster.withLock(func() {
			cluster.recordLossLocked(target, "failed volume")
			disk = target.disk
		})
		disk.Wipe()
	}
}

// snapshotDisk returns the function that stops the node, and replaces its disk with the present content.
func (cluster *cluster) snapshotDisk(target *node) (restore func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.traceLocked(nil, "%s: snapshot", target.name)
	oldDisk, oldMap := target.disk.Clone(memorystore.Options{}), target.storedMap
	return func() {
		cluster.withLock(func() {
			cluster.stopNodesLocked(false, []*node{target})
			cluster.recordLossLocked(target, "old disk")
			target.disk, target.storedMap, target.wasRestored = oldDisk, oldMap, true
			cluster.checkAllVideosLocked()
		})
	}
}

// corruptRecords silently damages the selected records of a video on one node.
func (cluster *cluster) corruptRecords(target *node, subject *video, selected recordSet) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	records := readRecords(target, subject) & selected
	if records == 0 {
		return
	}
	cluster.traceLocked(subject, "%s: corrupt %v", target.name, records)
	cluster.counts["corruptions"]++
	subject.lostRecords[target] |= records
	for fragment := range clustermap.SlotSet(records & fragmentRecords).All() {
		target.disk.Corrupt(blobstore.Key{ID: subject.id, Kind: blobstore.KindFragment, Fragment: uint8(fragment)})
	}
	for record, kind := range map[recordSet]blobstore.Kind{replicaRecord: blobstore.KindReplica, markerRecord: blobstore.KindCommitMarker, tombstoneRecord: blobstore.KindTombstone} {
		if records&record != 0 {
			target.disk.Corrupt(blobstore.Key{ID: subject.id, Kind: kind})
		}
	}
}
