package peer

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A replacement calls only its own cell, so a caller of another cell may still be connected to the former process. Before a
// process gives such a caller an answer that counts toward a quorum, it pings peers of its cell. They refuse a process that
// they no longer find at the node's address (journal/fencing.md).

const (
	// verificationValidity is how long after its start a verification covers arriving requests.
	verificationValidity = 250 * time.Millisecond
	// verificationTimeout exceeds the time after which the transport fails the calls to a silent peer.
	verificationTimeout = 10 * time.Second
	// Of maxVerifierCount pinged peers, requiredAdmissionCount outweigh one that has an outdated DNS entry.
	maxVerifierCount       = 3
	requiredAdmissionCount = 2
)

var errUnverified = errors.New("the peers of its cell do not confirm that this process is the one at the node's address")

// verifier holds the latest verification of this process's address. The zero value has none.
type verifier struct {
	latest  atomic.Pointer[verification]
	flights singleflight.Group
}

type verification struct {
	startedAt time.Time
	err       error
}

// isQuorumMethod reports whether a gateway counts the answers to method toward a write quorum or a read quorum.
func isQuorumMethod(method uint8) bool {
	switch method {
	case uint8(wire.WriteReplica), uint8(wire.PutTombstones), uint8(wire.WritePins),
		uint8(wire.ReadTombstones), uint8(wire.ReadPins), uint8(wire.ListVideos), uint8(wire.FindBytes):
		return true
	}
	return false
}

// verifyAddressFor returns errUnverified if this process must not answer request, because it may have been replaced.
func (network *Network) verifyAddressFor(request rpc.Incoming) error {
	if !isQuorumMethod(request.Method) {
		return nil
	}
	view := network.GetView()
	if caller, isNode := view.FindNode(request.Peer); isNode && view.Nodes[caller].Cell == view.Nodes[view.Self].Cell {
		return nil
	}
	// A verification in progress may have begun before a pause, so its start is checked too.
	for minStartedAt := time.Now().Add(-verificationValidity); ; {
		if latest := network.verifier.latest.Load(); latest != nil && latest.startedAt.After(minStartedAt) {
			return latest.err
		}
		_, _, _ = network.verifier.flights.Do("", func() (any, error) {
			startedAt := time.Now()
			network.verifier.latest.Store(&verification{startedAt: startedAt, err: network.pingVerifiers()})
			return nil, nil
		})
	}
}

// pingVerifiers succeeds once requiredAdmissionCount peers have answered, or if at least one has and none has refused.
func (network *Network) pingVerifiers() error {
	view := network.GetView()
	requests := BuildRequests(view.selectVerifiers(), &wire.PingRequest{})
	var admissionCount, refusalCount int
	for reply := range Broadcast(network.ctx, view, wire.Ping, requests, Options{Timeout: verificationTimeout, WaitsUntilDown: true}) {
		if errors.Is(reply.Err, rpc.ErrRefused) {
			refusalCount++
		} else if reply.Err == nil {
			admissionCount++
		}
		if admissionCount == requiredAdmissionCount {
			return nil
		}
	}
	if admissionCount > 0 && refusalCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: peerCount=%d admissionCount=%d refusalCount=%d", errUnverified, len(requests), admissionCount, refusalCount)
}

// selectVerifiers prefers responsive peers, and then local ones. It omits this machine, whose processes are replaced together.
func (view View) selectVerifiers() []clustermap.NodeIndex {
	var responsive, unresponsive []clustermap.NodeIndex
	for offset := range clustermap.RegionCount {
		peers := view.GetCellPeers((view.Region + offset) % clustermap.RegionCount)
		firstIndex, _ := slices.BinarySearch(peers, view.Self) // Each node starts with its successor, which spreads the pings.
		for _, node := range slices.Concat(peers[firstIndex:], peers[:firstIndex]) {
			switch {
			case view.Nodes[node].Machine == view.Nodes[view.Self].Machine:
			case view.IsResponsive(node):
				responsive = append(responsive, node)
			default:
				unresponsive = append(unresponsive, node)
			}
		}
	}
	verifiers := append(responsive, unresponsive...)
	return verifiers[:min(len(verifiers), maxVerifierCount)]
}
