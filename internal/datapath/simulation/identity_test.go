package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// replaceRunningNode starts a replacement of target on empty disks, beside a former process on its present ones. The nodes of
// outdatedRegion reach the former process, which gets no map from the controllers, and whose own calls fail.
func (cluster *cluster) replaceRunningNode(target *node, outdatedRegion int) (former *process) {
	return cluster.startBesideFormerProcess(target, outdatedRegion, func() { cluster.wipeNodes(target) })
}

// startBesideFormerProcess is replaceRunningNode for the disks that replaceDisks gives to target.
func (cluster *cluster) startBesideFormerProcess(target *node, outdatedRegion int, replaceDisks func()) (former *process) {
	cluster.crashNodes(target)
	machine := &node{index: target.index, name: target.name, region: target.region, machine: target.machine}
	cluster.withLock(func() { machine.disk, machine.storedMap = target.disk, target.storedMap })
	cluster.startNodes(machine)
	time.Sleep(5 * time.Second)
	former = cluster.getProcess(machine)
	cluster.failSteps(func(current step) bool { return current.caller == former })
	replaceDisks()
	cluster.withLock(func() { target.former, target.outdatedRegion = former, outdatedRegion })
	cluster.startNodes(target)
	time.Sleep(10 * time.Second)
	return former
}

// stopFormerProcess also ends the outdated DNS entries.
func (cluster *cluster) stopFormerProcess(target *node) {
	former := target.former
	cluster.withLock(func() { target.former = nil })
	cluster.crashNodes(former.node)
}

func (cluster *cluster) setControllerDown(isDown bool) {
	cluster.withLock(func() { cluster.isControllerDown = isDown })
}

// listCountedAnswers returns the requests of gateway whose answers from the holder of slot 0 count toward a quorum.
// fragment is that of slot 0, and deleted has a tombstone.
func (cluster *cluster) listCountedAnswers(gateway *node, fragment wire.Fragment, deleted *video) (counted []string) {
	view, holder := cluster.getProcess(gateway).dataPath.Network.GetView(), cluster.getHolder(0).index
	options, coldIDs := peer.Options{Timeout: 5 * time.Second}, &wire.IDList{IDs: []videoid.ID{fragment.ID}}
	record := func(name string, err error, isCounted func() bool) {
		if err == nil && isCounted() {
			counted = append(counted, name)
		}
	}
	fragments, err := peer.Call(cluster.ctx, view, holder, wire.PutFragments,
		&wire.PutFragmentsRequest{Profile: uint32(view.GetCodec(0).GetProfile()), Fragments: []wire.Fragment{fragment}}, options)
	record("fragment", err, func() bool { return fragments.Statuses[0] == wire.StatusOK })
	markers, err := peer.Call(cluster.ctx, view, holder, wire.PutCommitMarkers, coldIDs, options)
	record("commit marker", err, func() bool { return markers.Statuses[0] == wire.StatusOK })
	tombstones, err := peer.Call(cluster.ctx, view, holder, wire.PutTombstones, &wire.IDList{IDs: []videoid.ID{deleted.id}}, options)
	record("tombstone", err, func() bool { return tombstones.Statuses[0] == wire.StatusOK })
	inspection, err := peer.Call(cluster.ctx, view, holder, wire.Inspect, &wire.InspectRequest{IDs: coldIDs.IDs, VerifyFragments: true}, options)
	record("inspection", err, func() bool { return inspection.Holdings[0].Status == wire.StatusOK })
	lookup, err := peer.Call(cluster.ctx, view, holder, wire.ReadTombstones, coldIDs, options)
	record("lookup", err, func() bool { return lookup.Answers[0].IsSynced })
	listing, err := peer.Call(cluster.ctx, view, holder, wire.ListVideos, &wire.ListVideosRequest{Limit: 10}, options)
	record("listing", err, func() bool { return listing.IsSynced })
	return counted
}

// simulateIdentityScenario runs scenario with a function that checks whether all or none of the answers of slot 0 count.
func simulateIdentityScenario(t *testing.T, scenario func(cluster *cluster, requireCounted func(gateway *node, expected bool))) {
	simulateScenario(t, func(cluster *cluster) {
		cold, deleted := cluster.createColdVideo(), cluster.createHotVideo()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), deleted))
		holder := cluster.getProcess(cluster.getHolder(0)).dataPath
		codec := holder.Network.GetCodec(0)
		payload, err := storetest.ReadRange(holder.Local.Blobs, localstore.GetFragmentKey(cold.id, 0), uint32(codec.GetProfile()), 0, codec.GetFragmentBytes(cold.id))
		cluster.requireSuccess(err)
		fragment := wire.Fragment{ID: cold.id, Payload: payload, Checksum: erasure.ComputeChecksum(payload)}
		scenario(cluster, func(gateway *node, expected bool) {
			const answerCount = 6
			if counted := cluster.listCountedAnswers(gateway, fragment, deleted); expected && len(counted) != answerCount || !expected && len(counted) > 0 {
				cluster.fail(nil, "gateway=%s: counted=%q, expected all=%t", gateway.name, counted, expected)
			}
		})
		cluster.setControllerDown(false)
		cluster.finishScenario()
	})
}

func TestFormerProcessCountsTowardNoQuorum(t *testing.T) {
	for outdatedRegion := range 2 {
		t.Run(fmt.Sprintf("outdatedRegion=%d", outdatedRegion), func(t *testing.T) {
			simulateIdentityScenario(t, func(cluster *cluster, requireCounted func(*node, bool)) {
				subject, target, gateway := cluster.createHotVideo(), cluster.getHolder(0), cluster.getSpareNode(outdatedRegion)
				former := cluster.replaceRunningNode(target, outdatedRegion)
				requireCounted(gateway, false)
				requireCounted(cluster.getSpareNode(2), true)
				view := cluster.getProcess(gateway).dataPath.Network.GetView()
				_, err := peer.Call(cluster.ctx, view, target.index, wire.Summarize, &wire.SummarizeRequest{Groups: []uint32{0}}, peer.Options{Timeout: time.Second})
				if readErr := former.dataPath.CheckMembership(); err == nil || !errors.Is(readErr, peer.ErrSuperseded) {
					cluster.fail(nil, "the former process answers a peer with err=%v, and a client with err=%v", err, readErr)
				}
				cluster.crashNodes(cluster.listRegionNodes(2)...)
				time.Sleep(5 * time.Second)
				for index, write := range listQuorumWrites(cluster, gateway, subject) {
					if write() == nil {
						cluster.fail(nil, "the write at index=%d has counted an acknowledgement of the former process", index)
					}
				}
				cluster.stopFormerProcess(target)
				time.Sleep(5 * time.Second)
				cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
			})
		})
	}
}

// The snapshot has the identity of its original, and starts without --replace.
func TestOutdatedSnapshotSupersedesItsRunningOriginal(t *testing.T) {
	simulateIdentityScenario(t, func(cluster *cluster, requireCounted func(*node, bool)) {
		target := cluster.getHolder(0)
		cluster.startBesideFormerProcess(target, 1, cluster.snapshotDisk(target))
		requireCounted(cluster.getSpareNode(1), false)
		requireCounted(cluster.getSpareNode(2), true)
		cluster.stopFormerProcess(target)
	})
}

// No copy can catch up while one candidate is down, so each repeats its check of the peers' sequences.
func TestRestoredClusterCommitsEachNodeOnce(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		holders := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7)
		var restores []func()
		for _, holder := range holders {
			restores = append(restores, cluster.snapshotDisk(holder))
			time.Sleep(time.Minute) // The later snapshots have seen a higher sequence of this node.
		}
		cluster.crashNodes(cluster.getHolder(8))
		for index, restore := range restores {
			restore()
			cluster.requireSuccess(localstore.MarkCopied(holders[index].disk))
		}
		cluster.startNodes(holders...)
		time.Sleep(10 * time.Second)
		epoch := cluster.getMap().Epoch
		if time.Sleep(time.Minute); cluster.getMap().Epoch != epoch {
			cluster.fail(nil, "the map has gone from epoch=%d to epoch=%d without an event", epoch, cluster.getMap().Epoch)
		}
	})
}

// Without a controller quorum the former process stays the node, and both run their rounds.
func TestUncommittedReplacementDisturbsNoRunningNode(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		target := cluster.getHolder(0)
		cluster.setControllerDown(true)
		processes := []*process{cluster.replaceRunningNode(target, 1), cluster.getProcess(target)}
		cluster.setInterceptor(nil)
		for range 6000 {
			time.Sleep(50 * time.Millisecond)
			if !processes[0].dataPath.Local.Groups.IsSynced(0) || !processes[1].dataPath.Local.Groups.IsServing(0) {
				cluster.fail(nil, "after elapsed=%v the former process is unsynced, or the replacement has stopped serving", time.Since(cluster.startedAt))
				return
			}
		}
		cluster.stopFormerProcess(target)
	})
}

func TestReplacementIsRefilledButCountsOnlyAfterItsCommit(t *testing.T) {
	simulateIdentityScenario(t, func(cluster *cluster, requireCounted func(*node, bool)) {
		hot, cold, target, gateway := cluster.createHotVideo(), cluster.createColdVideo(), cluster.getHolder(0), cluster.getSpareNode(1)
		expected := cluster.getRecords(target, cold)
		cluster.setControllerDown(true)
		cluster.wipeNodes(target)
		cluster.startNodes(target)
		time.Sleep(15 * time.Second)
		cluster.requireRecords(target, hot, replicaRecord)
		cluster.requireRecords(target, cold, expected)
		cluster.requireSuccess(cluster.readVideo(target, cold))
		_, err := cluster.uploadVideo(target, 9, smallVideoBytes)
		cluster.requireSuccess(err)
		requireCounted(gateway, false)
		requireCounted(target, false)
		time.Sleep(30 * time.Second)
		if cluster.getProcess(target).dataPath.Local.Groups.IsIntact(0) {
			cluster.fail(nil, "node=%s claims every record of its slot before the commit", target.name)
		}
		if actual := cluster.collectStatus(gateway); actual.DegradedVideos != 0 || actual.IsFaultBudgetWhole {
			cluster.fail(nil, "before the commit: degradedVideos=%d isFaultBudgetWhole=%t", actual.DegradedVideos, actual.IsFaultBudgetWhole)
		}
		cluster.setControllerDown(false)
		time.Sleep(10 * time.Second)
		requireCounted(gateway, true)
		if !cluster.collectStatus(gateway).IsFaultBudgetWhole {
			cluster.fail(nil, "the fault budget is not whole after the commit")
		}
	})
}

// With a region down, the upload needs the replacement. A refusal after the ID could not be confirmed, and would be a timeout.
func TestUploadThatNeedsAnUncommittedReplacementIsRefusedBeforeItsID(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.setControllerDown(true)
		cluster.wipeNodes(cluster.getHolder(0))
		cluster.startNodes(cluster.getHolder(0))
		time.Sleep(10 * time.Second)
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(5 * time.Second)
		for _, sizeBytes := range []int{smallVideoBytes, 2 * videoid.ChunkBytes} {
			startedAt := time.Now()
			_, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, sizeBytes)
			if !strings.Contains(fmt.Sprint(err), wire.ErrUncommitted.Error()) || errors.Is(err, upload.ErrOutcomeUnknown) || time.Since(startedAt) > 5*time.Second {
				cluster.fail(nil, "sizeBytes=%d: err=%v after duration=%v, expected a refusal that names the commit", sizeBytes, err, time.Since(startedAt))
			}
		}
		cluster.setControllerDown(false)
		time.Sleep(5 * time.Second)
		_, err := cluster.uploadVideo(cluster.getSpareNode(1), 2, smallVideoBytes)
		cluster.requireSuccess(err)
	})
}

// Until the commit the former process is the node, and acknowledges a deletion that the replacement does not get.
func TestReplacementCatchesUpAgainAfterItsCommit(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, target, gateway := cluster.createHotVideo(), cluster.getHolder(0), cluster.getSpareNode(1)
		cluster.setControllerDown(true)
		former := cluster.replaceRunningNode(target, 1)
		replacement := cluster.getProcess(target)
		cluster.requireRecords(target, subject, replicaRecord)
		cluster.failSteps(func(current step) bool {
			receivers := []*node{target}
			return current.caller == former || isTombstoneTransfer(current, receivers) || isDeletionTransfer(current, receivers) ||
				isResponse(current, wire.SketchInventories, target) || isResponse(current, wire.ReadTombstones, target)
		})
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(5 * time.Second)
		cluster.withLock(func() { subject.lostRecords[target] |= tombstoneRecord }) // The former disks are the lost machine.
		cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
		cluster.setControllerDown(false)
		time.Sleep(10 * time.Second)
		if err := replacement.dataPath.Network.GetView().CheckIdentity(); err != nil || replacement.dataPath.Local.Groups.IsSynced(0) {
			cluster.fail(nil, "the replacement has err=%v, or counts as synced with records=%v", err, cluster.getRecords(target, subject))
		}
		cluster.stopFormerProcess(target)
		cluster.finishScenario()
		cluster.requireRecords(target, subject, tombstoneRecord)
	})
}

// The gateway and the former process have no newer map, so only the other candidates can refuse the write.
func TestWriteFromBeforeACommitGetsNoAcknowledgement(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, target, gateway := cluster.createHotVideo(), cluster.getHolder(0), cluster.getSpareNode(1)
		cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
		view := cluster.getProcess(gateway).dataPath.Network.GetView()
		cluster.wipeNodes(target)
		cluster.startNodes(target)
		time.Sleep(10 * time.Second)
		request := &wire.IDList{IDs: []videoid.ID{subject.id}}
		response, err := peer.Call(cluster.ctx, view, cluster.getHolder(3).index, wire.PutTombstones, request, peer.Options{Timeout: time.Second})
		if err != nil || response.Statuses[0] != wire.StatusStale {
			cluster.fail(nil, "err=%v response=%+v, expected status=%v", err, response, wire.StatusStale)
		}
	})
}

func TestRestartAndReplacedDiskNeedNoController(t *testing.T) {
	simulateIdentityScenario(t, func(cluster *cluster, requireCounted func(*node, bool)) {
		target, gateway := cluster.getHolder(0), cluster.getSpareNode(1)
		cluster.wipeNodes(target)
		cluster.startNodes(target)
		time.Sleep(10 * time.Second)
		cluster.setControllerDown(true)
		for _, isDiskReplaced := range []bool{false, true} {
			cluster.crashNodes(target)
			if isDiskReplaced {
				cluster.withLock(func() { target.disk = target.disk.Clone(memorystore.Options{}) })
				cluster.requireSuccess(localstore.MarkUnsynced(target.disk))
			}
			cluster.startNodes(target)
			time.Sleep(10 * time.Second)
			requireCounted(gateway, true)
		}
	})
}

func TestNodeThatIsInitializedAgainReplacesItsFormerDisks(t *testing.T) {
	simulateIdentityScenario(t, func(cluster *cluster, requireCounted func(*node, bool)) {
		target, gateway := cluster.getHolder(0), cluster.getSpareNode(1)
		cluster.setControllerDown(true)
		cluster.wipeNodes(target)
		cluster.requireSuccess(localstore.MarkNew(target.disk))
		cluster.startNodes(target)
		time.Sleep(10 * time.Second)
		requireCounted(gateway, false)
		cluster.setControllerDown(false)
		time.Sleep(10 * time.Second)
		requireCounted(gateway, true)
	})
}

// One node is replaced before the finalization, one is down during it, and one is replaced after it from its old bootstrap map.
func TestFinalizationGivesEveryNodeAnIdentity(t *testing.T) {
	t.Parallel()
	runSimulation(t, getUnfinalizedSettings(), func(cluster *cluster) {
		subject, holders := cluster.createHotVideo(), cluster.getHolders(0, 3, 6)
		cluster.setControllerDown(true)
		cluster.wipeNodes(holders[0])
		cluster.startNodes(holders[0])
		time.Sleep(10 * time.Second)
		cluster.crashNodes(holders[1])
		cluster.setControllerDown(false)
		cluster.finalizeUpgrade()
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			for _, member := range cluster.listRunningNodes() {
				if slices.Contains(cluster.getHolders(0, 1, 2), member) && !cluster.getProcess(member).dataPath.Local.Groups.IsSynced(0) {
					cluster.fail(nil, "node=%s counts as lost during the finalization", member.name)
					return
				}
			}
		}
		cluster.startNodes(holders[1])
		cluster.wipeNodes(holders[2])
		cluster.startNodes(holders[2])
		view := cluster.getProcess(holders[2]).dataPath.Network.GetView()
		response, err := peer.Call(cluster.ctx, view, holders[0].index, wire.ReadTombstones, &wire.IDList{IDs: []videoid.ID{subject.id}}, peer.Options{Timeout: time.Second})
		if view.AllowsFormat(clustermap.FormatVersion4) || err != nil || response.Answers[0].Status != wire.StatusStale {
			cluster.fail(nil, "a call under formatVersion=%d has err=%v response=%+v, expected status=%v", view.FormatVersion, err, response, wire.StatusStale)
		}
		cluster.finishScenario()
		for _, member := range cluster.listNodes() {
			entry, identity := cluster.getMap().Nodes[member.index], cluster.getProcess(member).dataPath.Network.GetIdentity()
			if entry.DiskID != identity.ID || !entry.HasIdentity() {
				cluster.fail(nil, "node=%s has identity=%+v, and the map has diskID=%d diskEpoch=%d", member.name, identity, entry.DiskID, entry.DiskEpoch)
			}
		}
	})
}

// getUnfinalizedSettings describes a cluster in which addresses still decide which process is a node.
func getUnfinalizedSettings() settings {
	settings := getScenarioSettings()
	settings.formatVersion = clustermap.FormatVersion3
	return settings
}
