package membership

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// sampledNodesPerRegion bounds the nodes that fetchAdmission calls.
const sampledNodesPerRegion = 3

// admissionResult says whether the peers find this process at its node's address.
type admissionResult int

const (
	admissionUnknown admissionResult = iota
	admissionGranted
	admissionRefused // see fetchAdmission
)

// fetchAdmission calls a sample of the peers with a method that they serve only to the process at the node's address.
// refuser, if not nil, is part of the sample. With needsSuccessor, only peers that have found another process refuse it.
func (a *Agent) fetchAdmission(ctx context.Context, caller rpc.Caller, refuser *string, needsSuccessor bool) admissionResult {
	current := a.GetMap()
	peers := a.samplePeers(current, caller)
	if refuser != nil && !slices.Contains(peers, *refuser) {
		peers = append(peers, *refuser)
	}
	responses := make([]rpc.Response, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			responses[index] = rpc.Call(ctx, caller, rpc.Request{
				Peer: peer, Method: protocol.MethodGetSettings, Timeout: heartbeatTimeout, HandlerTime: rpc.BackgroundHandlerTime, Body: []byte("{}"),
			})
		})
	}
	calls.Wait()
	var admissionCount, refusalCount, supersededCount int
	for _, response := range responses {
		if errors.Is(response.Err, rpc.ErrSuperseded) {
			supersededCount++
		}
		if errors.Is(response.Err, rpc.ErrRefused) {
			refusalCount++
		} else if response.Err == nil && clustermap.Epoch(response.Epoch) >= current.Epoch { // An older map may have a former address.
			admissionCount++
		}
	}
	switch {
	case admissionCount > refusalCount:
		return admissionGranted
	case !needsSuccessor && admissionCount == 0 && 2*refusalCount > len(peers):
		return admissionRefused
	// The former processes of one machine admit each other, so peers that have found a replacement outweigh admissions.
	case supersededCount > admissionCount && 3*supersededCount > len(peers):
		return admissionRefused
	}
	return admissionUnknown
}

// samplePeers returns the controllers, and nodes of this node's cell, because a replacement calls those. It prefers responsive nodes,
// and omits those of this machine, which are replaced together.
func (a *Agent) samplePeers(current *clustermap.Map, caller rpc.Caller) []string {
	peers, self := orderControllers(current, a.index), &current.Nodes[a.index]
	if self.HasIdentity() {
		return peers // Nodes no longer dial their callers.
	}
	countsByRegion := map[int]int{}
	for _, isResponsive := range []bool{true, false} {
		for offset := 1; offset < len(current.Nodes); offset++ {
			node := &current.Nodes[(int(a.index)+offset)%len(current.Nodes)]
			if node.Cell == self.Cell && node.Machine != self.Machine && node.State != clustermap.StateRemoved &&
				countsByRegion[node.Region] < sampledNodesPerRegion && (caller.GetHealth(node.Name) == health.Responsive) == isResponsive {
				countsByRegion[node.Region]++
				peers = append(peers, node.Name)
			}
		}
	}
	return peers
}
