package node

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// getIdentity implements membership.Options.GetIdentity.
func (process *process) getIdentity(current *clustermap.Map) (clustermap.DiskIdentity, *clustermap.IdentityProposal) {
	dataPath := process.dataPath.Load()
	return dataPath.Network.GetIdentity(), dataPath.Local.ProposeIdentity(current)
}

func (process *process) isSuperseded() bool {
	return process.dataPath.Load().Network.GetView().GetIdentityStatus() == clustermap.IdentitySuperseded
}

// checkFence fails unless this process is the node. Unlike datapath.Node.CheckMembership, it passes on a removed node.
func (process *process) checkFence() error {
	if process.isSuperseded() {
		return peer.ErrSuperseded
	}
	return process.agent.CheckFence()
}

// disconnectOnceSuperseded closes the transport when the map names other disks. Peers that still resolve the node's name to
// this machine then count the node as down, and dial until they find its replacement. Clients get 503 with the reason.
func (process *process) disconnectOnceSuperseded(ctx context.Context) {
	mapChanges := wait.NewTrigger()
	process.agent.Subscribe(func(*clustermap.Map) { mapChanges.Fire() })
	for !process.isSuperseded() {
		if mapChanges.WaitForRequest(ctx); ctx.Err() != nil {
			return
		}
	}
	process.logger.Error("refusing every request", "error", peer.ErrSuperseded)
	_ = process.transport.Close() // It never fails.
}
