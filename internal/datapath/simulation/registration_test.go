package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// addUploadGroup adds a cell of stopped nodes with empty disks, whose last group takes all uploads. It returns the holders by slot.
func (cluster *cluster) addUploadGroup() (group uint32, holders []*node) {
	cluster.addNodesWithGroups(12, true)
	cluster.withLock(func() {
		next := cluster.currentMap.Clone()
		next.Epoch++
		group = uint32(len(next.Groups) - 1)
		for index := range group {
			next.Groups[index].UploadWeight = 0
		}
		for index := range next.Nodes { // No slot may move to another node of the cell.
			if _, isHolder := cluster.currentMap.FindSlot(group, clustermap.NodeIndex(index)); !isHolder && next.Nodes[index].IsJoining {
				next.Nodes[index].State = clustermap.StateDown
			}
		}
		next.Groups[group-1].Slots = slices.Clone(next.Groups[group].Slots)
		cluster.publishMapLocked(next)
		for _, slot := range next.Groups[group].Slots {
			holders = append(holders, cluster.nodes[slot.Node])
			cluster.nodes[slot.Node].isNeverStarted = false
		}
	})
	for _, holder := range holders {
		cluster.requireSuccess(localstore.MarkReplaced(holder.disk))
	}
	return group, holders
}

// The replaced nodes start exactly as they did at first: empty, and with a map that calls them joining. Once the map names
// their first disks, TestReplacementIsRefilledButCountsOnlyAfterItsCommit applies instead.
func TestReplacedNodesOfNewGroupDoNotPassForNew(t *testing.T) {
	for name, isControllerDown := range map[string]bool{"with controllers": false, "without controllers": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSimulation(t, getUnfinalizedSettings(), func(cluster *cluster) {
				_, holders := cluster.addUploadGroup()
				cluster.startNodes(holders...)
				time.Sleep(10 * time.Second)
				subject, err := cluster.uploadVideo(holders[0], 1, 1000)
				cluster.requireSuccess(err)
				time.Sleep(time.Second)
				cluster.crashNodes(holders[:3]...)
				cluster.requireSuccess(cluster.deleteVideo(holders[3], subject))
				cluster.crashNodes(cluster.listNodes()...)
				cluster.wipeNodes(holders[3:6]...)
				cluster.withLock(func() { cluster.isControllerDown = isControllerDown })
				// Before any peer can refute them with a disk sequence.
				cluster.startNodes(holders[3:6]...)
				time.Sleep(10 * time.Second)
				for _, replaced := range holders[3:6] {
					if cluster.getProcess(replaced).dataPath.Local.Groups.IsSynced(subject.id.GetGroup()) {
						cluster.fail(nil, "node=%s counts as synced without its tombstone", replaced.name)
					}
				}
				cluster.startNodes(holders[:3]...)
				time.Sleep(10 * time.Second)
				expectNoBytes(cluster, holders[0], subject)
				cluster.withLock(func() { cluster.isControllerDown = false })
				cluster.startNodes(holders[6:]...)
				time.Sleep(10 * time.Second)
				if err := cluster.readVideo(holders[0], subject); !errors.Is(err, videoid.ErrDeleted) {
					t.Errorf("err=%v, expected the deletion", err)
				}
			})
		})
	}
}

// Otherwise the node could lose that record with its disks, and the controllers would register the next ones as its first.
func TestUnregisteredNodeAcknowledgesNoRecord(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getHolder(0), subject))
		cluster.withLock(func() { cluster.isControllerDown = true })
		group, holders := cluster.addUploadGroup()
		for _, holder := range holders {
			cluster.requireSuccess(localstore.MarkNew(holder.disk))
		}
		cluster.startNodes(holders...)
		for _, isRegistered := range []bool{false, true} {
			cluster.withLock(func() { cluster.isControllerDown = !isRegistered })
			time.Sleep(10 * time.Second)
			dataPath := cluster.getProcess(holders[0]).dataPath
			view := dataPath.Network.GetView()
			request := &wire.IDList{IDs: []videoid.ID{subject.id}}
			response, err := peer.Call(cluster.ctx, view, holders[1].index, wire.PutTombstones, request, peer.Options{Timeout: time.Second})
			cluster.requireSuccess(err)
			if isReady := dataPath.Local.Groups.IsReady(group); isReady != isRegistered || (response.Statuses[0] == wire.StatusOK) != isRegistered {
				cluster.fail(nil, "isRegistered=%t isReady=%t status=%v", isRegistered, isReady, response.Statuses[0])
			}
		}
	})
}
