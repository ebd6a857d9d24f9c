// Package protocol defines the RPC methods and messages of the control plane.
//
// Every message is a JSON object, except the reply to MethodFetchMap, whose
// format is documented in package mapstore. A receiver ignores unknown fields.
package protocol

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// RPC methods. The control plane owns the numbers FirstMethod to LastMethod.
const (
	FirstMethod uint8 = 100
	LastMethod  uint8 = 149

	// Served by nodes and controllers.
	MethodFetchMap       uint8 = 100 // EpochMessage -> deltas or a complete map
	MethodGetEpoch       uint8 = 101 // empty -> MapState
	MethodPrepareUpgrade uint8 = 102 // Preparation -> MapState
	MethodGetSettings    uint8 = 108 // empty -> SettingsReport
	MethodCheckSettings  uint8 = 109 // SettingsCheck -> Rejections

	// Served by nodes.
	MethodReserveGeneration uint8 = 130 // Reservation -> MapState

	// Served by controllers.
	MethodHeartbeat uint8 = 110 // Heartbeat -> HeartbeatReply
	MethodGetState  uint8 = 111 // empty -> ControllerState
	MethodChange    uint8 = 112 // ChangeMessage -> ChangeReply
	MethodRecover   uint8 = 113 // Recovery -> EpochMessage
	MethodUpgrade   uint8 = 114 // Upgrade -> ChangeReply

	// Served by controllers, to controllers only. Package controller defines the messages.
	MethodPoll uint8 = 120
	MethodJoin uint8 = 121
)

// ListUnfencedMethods returns the rpc.Options.UnfencedMethods of every process. Through them a former process learns that it
// has moved, and a controller whose map has outdated addresses is recovered.
func ListUnfencedMethods() []uint8 {
	return []uint8{MethodFetchMap, MethodGetEpoch, MethodGetState, MethodRecover}
}

// HeartbeatInterval is the period of node heartbeats.
const HeartbeatInterval = time.Second

// FreeSpaceInterval is the period in which nodes measure their free space, and the leader collects it.
const FreeSpaceInterval = 5 * time.Second

// EpochMessage names one version of the cluster map.
type EpochMessage struct {
	Epoch clustermap.Epoch `json:"epoch"`
}

// Heartbeat tells a controller that the sending node is alive.
type Heartbeat struct {
	Epoch         clustermap.Epoch         `json:"epoch"`
	FormatVersion clustermap.FormatVersion `json:"format_version"`
	MoveEnds      []placement.MoveEnd      `json:"move_ends,omitempty"`
	// PersistedEpoch is that of the map that a restart would load. It is 0 unless the map names the sender's disks.
	PersistedEpoch clustermap.Epoch `json:"persisted_epoch,omitempty"`
	// CannotStore is true if the node has no working capacity volume. It then counts as silent, so that its slots move.
	CannotStore bool `json:"cannot_store,omitempty"`
	// FreeBytes is what its capacity tier can still accept. It is nil before the first measurement.
	FreeBytes *int64 `json:"free_bytes,omitempty"`
	// StoredBytes is the size of its records, and is set together with FreeBytes.
	StoredBytes int64 `json:"stored_bytes,omitempty"`
	// ReservedGeneration is as in MapState.
	ReservedGeneration uint64 `json:"reserved_generation,omitempty"`
	// UploadCount counts the uploads that it has begun as their gateway since its start.
	UploadCount int64 `json:"upload_count,omitempty"`
	// WasRefused is true if a peer has refused it since its last heartbeat. The controller then dials its address again.
	WasRefused bool `json:"was_refused,omitempty"`
	// DiskID becomes the clustermap.Node.DiskID if the node is joining. Release 0.6.0 omits it if it needs no such proof.
	DiskID uint64 `json:"disk_id,omitempty"`
	// Proposal is set while the map does not name the sender's disks, unless they are superseded.
	Proposal *clustermap.IdentityProposal `json:"proposal,omitempty"`
}

// HeartbeatReply answers a Heartbeat.
type HeartbeatReply struct {
	Epoch clustermap.Epoch `json:"epoch"`
	// IsRelayed is true if the leader collects this controller's heartbeats.
	// Otherwise the node repeats the heartbeat to the next controller.
	IsRelayed bool `json:"is_relayed,omitempty"`
}

// Role is a controller's relation to the etcd cluster.
type Role string

// The roles of a controller.
const (
	RoleWaiting  Role = "waiting" // etcd is not running: no quorum to join or to resume with
	RoleLearner  Role = "learner" // catching up; does not vote
	RoleFollower Role = "follower"
	RoleLeader   Role = "leader"
)

// ProblemStalled is the problem of a controller whose etcd names a leader, but answers no read.
const ProblemStalled = "no quorum confirms its reads; its disk may be stalled"

// ProblemUnverified is the problem of a controller that has heard from too few nodes since its start.
const ProblemUnverified = "waiting for heartbeats from a third of the nodes, in two regions, to rule out a newer map"

// ControllerState is what one controller reports about itself.
type ControllerState struct {
	Role   Role             `json:"role,omitempty"`
	Epoch  clustermap.Epoch `json:"epoch,omitempty"`
	Leader string           `json:"leader,omitempty"`
	// RaftTerm changes with each election.
	RaftTerm uint64 `json:"raft_term,omitempty"`
	// ClockMillis is the controller's time, which no adjustment of its machine's clock changes.
	ClockMillis int64 `json:"clock_millis,omitempty"`
	// Problem says why the controller refuses changes. It is empty if it accepts them.
	Problem string `json:"problem,omitempty"`
	// NeedsRecovery is true if etcd holds an older map than some process does.
	NeedsRecovery bool `json:"needs_recovery,omitempty"`
	// IsExcluded is true if the controller has long reached a leader, without voting under one.
	IsExcluded bool `json:"is_excluded,omitempty"`
	// The remaining fields are set by the leader only.
	SilentNodes        []string `json:"silent_nodes,omitempty"`
	MassFailureRegions []string `json:"mass_failure_regions,omitempty"`
	// RebalanceWaitReason says what the first exchange of the map waits for.
	RebalanceWaitReason string `json:"rebalance_wait_reason,omitempty"`
}

// Call sends request as JSON to peer and decodes the JSON reply.
func Call[Reply any](ctx context.Context, caller rpc.Caller, peer string, method uint8, timeout time.Duration, request any) (Reply, error) {
	var reply Reply
	body, err := json.Marshal(request)
	if err != nil {
		return reply, fmt.Errorf("encode request: method=%d: %w", method, err)
	}
	response := rpc.Call(ctx, caller, rpc.Request{
		Peer: peer, Method: method, Timeout: timeout, HandlerTime: rpc.BackgroundHandlerTime, Body: body,
	})
	if response.Err != nil {
		return reply, response.Err
	}
	if err := json.Unmarshal(response.Body, &reply); err != nil {
		return reply, fmt.Errorf("decode reply: peer=%s method=%d: %w", peer, method, err)
	}
	return reply, nil
}

// Serve decodes the JSON body of incoming, runs handle, and encodes its reply.
func Serve[Request, Reply any](incoming rpc.Incoming, handle func(Request) (Reply, error)) ([]byte, error) {
	var request Request
	if err := json.Unmarshal(incoming.Body, &request); err != nil {
		return nil, fmt.Errorf("decode request: peer=%s method=%d: %w", incoming.Peer, incoming.Method, err)
	}
	reply, err := handle(request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

// ResolveRoute returns the route from a process in sourceRegion to the node or controller named peer.
func ResolveRoute(current *clustermap.Map, sourceRegion int, peer string) (rpc.Route, bool) {
	if index, ok := current.FindNode(peer); ok {
		node := &current.Nodes[index]
		return selectRoute(node.Endpoint, node.Region != sourceRegion), true
	}
	if index, ok := FindController(current, peer); ok {
		controller := &current.Controllers[index]
		return selectRoute(controller.Endpoint, controller.Region != sourceRegion), true
	}
	return rpc.Route{}, false
}

func selectRoute(endpoint clustermap.Endpoint, isCrossRegion bool) rpc.Route {
	if isCrossRegion && endpoint.ExternalAddress != "" {
		return rpc.Route{Address: endpoint.ExternalAddress, IsCrossRegion: true}
	}
	return rpc.Route{Address: endpoint.Address, IsCrossRegion: isCrossRegion}
}

// FindController returns the index of the named controller in current.Controllers.
func FindController(current *clustermap.Map, name string) (int, bool) {
	for index := range current.Controllers {
		if current.Controllers[index].Name == name {
			return index, true
		}
	}
	return 0, false
}

// IsMoveEndValid reports whether reporter may end the move that end names: the
// previous holder may, and the new holder may if the previous one is down or removed.
// If both holders of a candidate slot are down, or the previous one is lost and the new one is draining, any candidate of the group may.
func IsMoveEndValid(current *clustermap.Map, reporter clustermap.NodeIndex, end placement.MoveEnd) bool {
	if uint64(end.Group) >= uint64(len(current.Groups)) {
		return false
	}
	group := &current.Groups[end.Group]
	if group.Version != end.Version || end.Slot < 0 || end.Slot >= len(group.Slots) {
		return false
	}
	slot := group.Slots[end.Slot]
	if slot.Previous == clustermap.NoNode {
		return false
	}
	previousState := current.Nodes[slot.Previous].State
	isPreviousLost := previousState == clustermap.StateDown || previousState == clustermap.StateRemoved
	receiverState := current.Nodes[slot.Node].State
	isAbandoned := previousState == clustermap.StateDown && receiverState == clustermap.StateDown || isPreviousLost && receiverState == clustermap.StateDraining
	if isAbandoned && current.GetCandidateSlots(end.Group).Has(end.Slot) {
		if reporterSlot, isHolder := current.FindSlot(end.Group, reporter); isHolder {
			return current.GetCandidateSlots(end.Group).Has(reporterSlot)
		}
	}
	return reporter == slot.Previous || (reporter == slot.Node && isPreviousLost)
}

// RaftElectionTimeout is how long a controller waits for its leader. It is well over ten round trips of 80 ms.
const RaftElectionTimeout = 1500 * time.Millisecond
