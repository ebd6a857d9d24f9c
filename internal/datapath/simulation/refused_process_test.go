package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// refuseCaller makes every node but admitting refuse the calls of former, and send it no announcement. Calls to former succeed,
// as on connections that were idle during its replacement.
func (cluster *cluster) refuseCaller(former *node, admitting ...*node) {
	cluster.setInterceptor(func(current step) error {
		switch {
		case current.caller != nil && current.caller.node == former && !slices.Contains(admitting, current.process.node):
			return rpc.ErrSuperseded
		case current.process.node == former && current.method == uint8(wire.Announce):
			return errInjected
		}
		return nil
	})
}

func TestRefusedProcessServesNoDeletedVideo(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.cacheBytes = 8 << 20
	runSimulation(t, settings, func(cluster *cluster) {
		kept, deleted, former := cluster.createHotVideo(), cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.cacheFirstChunk(former, deleted)
		cluster.requireSuccess(cluster.readFirstChunk(former, deleted))
		cluster.refuseCaller(former)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getHolder(3), deleted))
		time.Sleep(5 * time.Second)
		if err := cluster.checkNoGatewayServes(deleted, former); err != nil {
			cluster.fail(nil, "%v", err)
		}

		cluster.setInterceptor(nil)
		time.Sleep(5 * time.Second)
		cluster.requireSuccess(cluster.readVideo(former, kept))
		cluster.finishScenario()
	})
}

// simulateCallerOfOtherCell runs scenario while region 2 is down, so that a write needs every other candidate of group 0.
func simulateCallerOfOtherCell(t *testing.T, settings settings, scenario func(cluster *cluster, gateway *node, subject *video)) {
	t.Parallel()
	runSimulation(t, settings, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		added := cluster.addNodesWithGroups(12, false)
		cluster.withLock(func() {
			next := cluster.currentMap.Clone()
			next.Epoch++
			for index := 1; index < len(next.Groups); index++ {
				next.Groups[index].UploadWeight = 0
			}
			cluster.publishMapLocked(next)
		})
		cluster.startNodes(added...)
		time.Sleep(10 * time.Second)
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(5 * time.Second)
		scenario(cluster, added[0], subject)
	})
}

// listQuorumWrites returns the requests that need a write quorum of the group of subject.
func listQuorumWrites(cluster *cluster, gateway *node, subject *video) []func() error {
	return []func() error{
		func() error { _, err := cluster.uploadVideo(gateway, 7, smallVideoBytes); return err },
		func() error { _, err := cluster.uploadVideo(gateway, 8, videoid.ChunkBytes+1); return err },
		func() error { return cluster.pinVideo(gateway, subject, time.Minute, 0) },
		func() error { return cluster.deleteVideo(gateway, subject) },
	}
}

func TestFormerProcessAcknowledgesNoWriteOfAnotherCell(t *testing.T) {
	settings := getUnfinalizedSettings()
	settings.nodesPerMachine = 3
	simulateCallerOfOtherCell(t, settings, func(cluster *cluster, gateway *node, subject *video) {
		former := cluster.getHolder(0)
		cluster.refuseCaller(former, cluster.listMachineNodes(former.machine)...)
		for index, write := range listQuorumWrites(cluster, gateway, subject) {
			if write() == nil {
				cluster.fail(nil, "the write at index=%d has counted an acknowledgement of the former process", index)
			}
		}
	})
}

// A peer with an outdated DNS entry refuses the process that is at the address.
func TestOneRefusingPeerBlocksNoWriteOfAnotherCell(t *testing.T) {
	simulateCallerOfOtherCell(t, getUnfinalizedSettings(), func(cluster *cluster, gateway *node, subject *video) {
		target := cluster.getHolder(0)
		local := cluster.selectNodes(func(member *node) bool {
			return member.region == 0 && cluster.currentMap.Nodes[member.index].Cell == 0
		})
		refusing := local[(slices.Index(local, target)+1)%len(local)]
		cluster.setInterceptor(func(current step) error {
			if current.caller != nil && current.caller.node == target && current.process.node == refusing {
				return rpc.ErrSuperseded
			}
			return nil
		})
		for _, write := range listQuorumWrites(cluster, gateway, subject) {
			cluster.requireSuccess(write())
		}
	})
}

// The paused machines follow that of a candidate, so they have the first peers that it pings.
func TestPausedVerifiersDelayNoRequestOfAnotherCell(t *testing.T) {
	settings := getUnfinalizedSettings()
	settings.nodesPerMachine = 3
	simulateCallerOfOtherCell(t, settings, func(cluster *cluster, gateway *node, subject *video) {
		target := cluster.getHolder(0)
		local := cluster.selectNodes(func(member *node) bool {
			return member.region == 0 && cluster.currentMap.Nodes[member.index].Cell == 0
		})
		position, pausedMachines := slices.Index(local, target), map[int]bool{}
		for _, member := range slices.Concat(local[position:], local[:position]) {
			if member.machine != target.machine && (pausedMachines[member.machine] || len(pausedMachines) < 2) {
				pausedMachines[member.machine] = true
				defer cluster.pauseNode(member)()
			}
		}
		view, startedAt := cluster.getProcess(gateway).dataPath.Network.GetView(), time.Now()
		_, err := peer.Call(cluster.ctx, view, target.index, wire.ReadTombstones, &wire.IDList{IDs: []videoid.ID{subject.id}}, peer.Options{Timeout: time.Minute})
		if elapsed := time.Since(startedAt); err != nil || elapsed > 500*time.Millisecond {
			cluster.fail(nil, "the lookup has ended with err=%v after elapsed=%v", err, elapsed)
		}
	})
}
