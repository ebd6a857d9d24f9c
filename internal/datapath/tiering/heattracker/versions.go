package heattracker

import (
	"cmp"
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	reservationQuorum  = clustermap.RegionCount*clustermap.CandidateCount/2 + 1
	reservationTimeout = 2 * time.Second
	// reservationGracePeriod is the wait for the candidates beyond reservationQuorum. They matter only if the others have
	// missed a reservation, or lost it in a restart.
	reservationGracePeriod = 250 * time.Millisecond
)

// ReserveVersion returns the policy.PinRecord.Version for one request on ids. It exceeds every version that the reachable
// candidates know, and they report it to later requests. Any two quorums intersect, so the order does not depend on clocks.
// The caller must discard the version if ctx has ended, because it may then exceed that of a later request.
func (tracker *Tracker) ReserveVersion(ctx context.Context, ids []videoid.ID) int64 {
	view, version := tracker.Network.GetView(), time.Now().UnixNano()
	keysByNode := map[clustermap.NodeIndex][]uint64{}
	for _, id := range ids {
		if group, slots := id.GetGroup(), view.GetCandidateSlots(); view.HasGroup(group) {
			for slot := range view.SelectSlots(group, slots, health.Unresponsive, slots.Count()).All() {
				node := view.GetNode(group, slot)
				keysByNode[node] = append(keysByNode[node], id.GetHash())
			}
		}
	}
	if previousVersion := broadcastVersion(ctx, view, ids, keysByNode, version, reservationGracePeriod); previousVersion >= version {
		version = previousVersion + 1
		broadcastVersion(ctx, view, ids, keysByNode, version, 0)
	}
	return version
}

// broadcastVersion returns the highest PreviousVersion that arrives until gracePeriod after each of ids has its quorum.
func broadcastVersion(ctx context.Context, view peer.View, ids []videoid.ID, keysByNode map[clustermap.NodeIndex][]uint64,
	version int64, gracePeriod time.Duration,
) (previousVersion int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requests, hasAnswered := map[clustermap.NodeIndex]*wire.PinVersionRequest{}, map[clustermap.NodeIndex]bool{}
	for node, keys := range keysByNode {
		requests[node] = &wire.PinVersionRequest{Keys: keys, Version: version}
	}
	var graceTimer *time.Timer
	for reply := range peer.Broadcast(ctx, view, wire.ReservePinVersion, requests, peer.Options{Timeout: reservationTimeout, WaitsUntilDown: true}) {
		if reply.Err != nil {
			continue
		}
		previousVersion, hasAnswered[reply.Node] = max(previousVersion, reply.Response.PreviousVersion), true
		for len(ids) > 0 && hasQuorum(view, ids[0].GetGroup(), hasAnswered) {
			ids = ids[1:]
		}
		if len(ids) == 0 && graceTimer == nil {
			graceTimer = time.AfterFunc(gracePeriod, cancel)
		}
	}
	if graceTimer != nil {
		graceTimer.Stop()
	}
	return previousVersion
}

func hasQuorum(view peer.View, group uint32, hasAnswered map[clustermap.NodeIndex]bool) bool {
	answerCount := 0
	for slot := range view.GetCandidateSlots().All() {
		if view.HasGroup(group) && hasAnswered[view.GetNode(group, slot)] {
			answerCount++
		}
	}
	return answerCount >= reservationQuorum
}

func (tracker *Tracker) handleReserveVersion(_ context.Context, _ peer.Origin, request *wire.PinVersionRequest) (*wire.PinVersionResponse, error) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	previousVersion := tracker.reservedVersion
	for _, key := range request.Keys {
		previousVersion = max(previousVersion, tracker.getVersionLocked(key))
	}
	tracker.reservedVersion = max(tracker.reservedVersion, request.Version)
	return &wire.PinVersionResponse{PreviousVersion: previousVersion}, nil
}

// getVersionLocked returns the version of a video's latest pin or forced demotion, or 0.
func (tracker *Tracker) getVersionLocked(key uint64) int64 {
	return max(tracker.pins[key].Version, tracker.resets[key].version)
}

// resolveVersionLocked makes a request with version 0, as from a release up to 0.3.0, the latest one.
func (tracker *Tracker) resolveVersionLocked(key uint64, version int64, now time.Time) int64 {
	return cmp.Or(version, max(now.UnixNano(), tracker.getVersionLocked(key)+1, tracker.reservedVersion+1))
}
