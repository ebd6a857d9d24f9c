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

// This file applies only until the map names the node's disks, which needs clustermap.FormatVersion4.
//
// A replacement calls only its own cell, so a caller of another cell may still be connected to the former process. Before a
// process gives such a caller an answer that counts toward a quorum, it pings peers of its cell. They refuse a process that
// they no longer find at the node's address (journal/fencing.md).

const (
	// verificationValidity is how long after its start a verification covers arriving requests.
	verificationValidity = 250 * time.Millisecond
	// verificationTimeout exceeds the time after which the transport fails the calls to a silent peer.
	verificationTimeout = 10 * time.Second
	// decisiveAnswerCount equal answers end a verification. They outweigh one peer that has an outdated DNS entry.
	decisiveAnswerCount = 2
	// Until then, verifierBatchCount more peers are pinged per verifierHedgeInterval, up to maxVerifierCount.
	verifierBatchCount    = 3
	verifierHedgeInterval = 100 * time.Millisecond
	maxVerifierCount      = 9
)

var errUnverified = errors.New("the peers of its cell do not confirm that this process is the one at the node's address")

// verifier holds the latest verification of this process's address. The zero value has none.
type verifier struct {
	latest  atomic.Pointer[verification]
	flights singleflight.Group
	// isSuperseded is the last argument of SetSuperseded.
	isSuperseded atomic.Bool
}

type verification struct {
	startedAt time.Time
	err       error
}

// isQuorumMethod reports whether a gateway counts the answers to method toward a write quorum or a read quorum.
func isQuorumMethod(method uint8) bool {
	switch method {
	case uint8(wire.WriteReplica), uint8(wire.PutTombstones), uint8(wire.WritePins),
		uint8(wire.ReadTombstones), uint8(wire.ReadPins), uint8(wire.ListVideos), uint8(wire.FindBytes),
		uint8(wire.PrepareVisibility), uint8(wire.AcceptVisibility), uint8(wire.ReadVisibility), uint8(wire.PurgeVideos):
		return true
	}
	return false
}

// SetSuperseded tells whether another region finds another process at the node's address, and none admits this one. Its own
// region may still do so through an outdated DNS entry, and must not count it toward a quorum.
func (network *Network) SetSuperseded(isSuperseded bool) {
	network.verifier.isSuperseded.Store(isSuperseded)
}

// verifyAddressFor returns errUnverified if this process must not answer request, because it may have been replaced.
func (network *Network) verifyAddressFor(request rpc.Incoming) error {
	view := network.GetView()
	if view.Nodes[view.Self].HasIdentity() || !isQuorumMethod(request.Method) {
		return nil
	}
	if network.verifier.isSuperseded.Load() {
		return fmt.Errorf("%w: another region finds another process there", errUnverified)
	}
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

// pingVerifiers succeeds at decisiveAnswerCount admissions, or if every ping has ended with at least one and no refusal.
func (network *Network) pingVerifiers() error {
	view := network.GetView()
	verifiers := view.selectVerifiers()
	outcomes, unsent := make(chan error, len(verifiers)), verifiers
	sendBatch := func() {
		batchCount := min(len(unsent), verifierBatchCount)
		for _, node := range unsent[:batchCount] {
			Start(view, node, wire.Ping, &wire.PingRequest{}, Options{Timeout: verificationTimeout}, func(_ *wire.PingResponse, err error) { outcomes <- err })
		}
		unsent = unsent[batchCount:]
	}
	sendBatch()
	hedges := time.NewTicker(verifierHedgeInterval)
	defer hedges.Stop()
	var endedCount, admissionCount, refusalCount int
	for endedCount < len(verifiers) && max(admissionCount, refusalCount) < decisiveAnswerCount {
		select {
		case <-hedges.C:
			sendBatch()
		case err := <-outcomes:
			endedCount++
			if errors.Is(err, rpc.ErrRefused) {
				refusalCount++
			} else if err == nil {
				admissionCount++
			}
		case <-network.ctx.Done():
			return network.ctx.Err()
		}
	}
	if admissionCount == decisiveAnswerCount || admissionCount > 0 && refusalCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: peerCount=%d admissionCount=%d refusalCount=%d", errUnverified, len(verifiers), admissionCount, refusalCount)
}

// selectVerifiers prefers responsive peers, and then local ones. The processes of a machine hang and are replaced together,
// so it returns one node of each, and none of this machine.
func (view View) selectVerifiers() (verifiers []clustermap.NodeIndex) {
	isMachineUsed := map[int]bool{view.Nodes[view.Self].Machine: true}
	for _, isResponsive := range []bool{true, false} {
		for offset := range clustermap.RegionCount {
			peers := view.GetCellPeers((view.Region + offset) % clustermap.RegionCount)
			firstIndex, _ := slices.BinarySearch(peers, view.Self) // Each node starts with its successor, which spreads the pings.
			for _, node := range slices.Concat(peers[firstIndex:], peers[:firstIndex]) {
				machine := view.Nodes[node].Machine
				if len(verifiers) < maxVerifierCount && !isMachineUsed[machine] && view.IsResponsive(node) == isResponsive {
					isMachineUsed[machine] = true
					verifiers = append(verifiers, node)
				}
			}
		}
	}
	return verifiers
}
