package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// forwardGracePeriod is how long a forwarder holds its region's first acknowledgement back for the
// others. The gateway fetches a later one with AwaitWrite, at the cost of a round trip.
const forwardGracePeriod = 20 * time.Millisecond

// target stores the uploads of all gateways, and forwards their steps inside its region.
type target struct {
	network *peer.Network
	local   *localstore.Store
	// pendingWrites holds a *pendingWrite by wire.AwaitWriteRequest, for each node in a response's Pending.
	pendingWrites sync.Map
}

// pendingWrite is one step on one node of the forwarder's region.
type pendingWrite struct {
	done   chan struct{}
	status wire.Status // Valid once done is closed.
}

func registerTarget(network *peer.Network, local *localstore.Store) {
	target := &target{network: network, local: local}
	peer.Handle(network, wire.WriteReplica, target.handleWriteReplica)
	peer.Handle(network, wire.AwaitWrite, target.handleAwaitWrite)
	peer.Handle(network, wire.RenewUpload, target.handleRenewUpload)
	peer.Handle(network, wire.ReadStagedChunk, target.handleReadStagedChunk)
}

func (target *target) handleWriteReplica(
	ctx context.Context, origin peer.Origin, request *wire.WriteReplicaRequest,
) (*wire.WriteResponse, error) {
	defer request.Release()
	view := target.network.GetView()
	if request.Step > wire.WriteStepCancel {
		return nil, fmt.Errorf("write replica: step=%d is not supported", request.Step)
	}
	if slices.ContainsFunc(request.Forward, func(node clustermap.NodeIndex) bool { return node < 0 || int(node) >= len(view.Nodes) }) {
		return nil, fmt.Errorf("forward an upload: nodes=%v nodeCount=%d", request.Forward, len(view.Nodes))
	}
	if len(request.Forward) > 0 {
		return target.forwardStep(view, origin, request), nil
	}
	// The gateway would otherwise count on this target when it issues the ID, and could then neither finish nor abort the upload.
	if err := view.CheckIdentity(); err != nil && request.Step == wire.WriteStepAppend {
		response := &wire.WriteResponse{}
		response.AddStatus(view.Self, wire.GetStatus(err))
		return response, nil
	}
	request.Retain()
	err := target.local.RunUnlessStalled(func() error {
		defer request.Release()
		if request.IsNewVideo && storesReplica(request) {
			return target.storeNewVideo(request)
		}
		return target.performStep(request)
	})
	if err == nil && storesReplica(request) {
		err = target.local.WaitUntilServing(ctx, request.ID)
	}
	if err == nil && storesReplica(request) {
		err = target.local.CheckVersion(request.ID, origin.Epoch)
	}
	response := &wire.WriteResponse{}
	response.AddStatus(view.Self, wire.GetStatus(err))
	return response, nil
}

func storesReplica(request *wire.WriteReplicaRequest) bool {
	return request.Step == wire.WriteStepWhole || request.Step == wire.WriteStepSeal
}

// checkSlotList fails a step that stores a replica if the group's slot list has changed since epoch.
func (target *target) checkSlotList(request *wire.WriteReplicaRequest, epoch clustermap.Epoch) error {
	if storesReplica(request) {
		return target.local.CheckSlotList(request.ID, epoch)
	}
	return nil
}

func (target *target) storeNewVideo(request *wire.WriteReplicaRequest) error {
	err := target.local.WriteUnlessCommitted(request.ID, func() error { return target.performStep(request) })
	if request.Step == wire.WriteStepSeal && errors.Is(err, wire.ErrCommitted) {
		target.local.CancelUpload(request.UploadKey)
	}
	return err
}

func (target *target) performStep(request *wire.WriteReplicaRequest) error {
	switch request.Step {
	case wire.WriteStepWhole:
		return target.local.PutReplica(request.ID, request.Data)
	case wire.WriteStepAppend:
		return target.local.AppendUpload(request.UploadKey, request.ChunkIndex, request.Data, request.IsS3Journal)
	case wire.WriteStepSeal:
		return target.local.SealUpload(request.UploadKey, request.ID)
	default:
		target.local.CancelUpload(request.UploadKey)
		return nil
	}
}

// forwardStep performs a step here and on request.Forward. It returns once every node has answered,
// or forwardGracePeriod after the first success, so that a stalled disk delays no other node's answer.
func (target *target) forwardStep(view peer.View, origin peer.Origin, request *wire.WriteReplicaRequest) *wire.WriteResponse {
	nodes, response := append([]clustermap.NodeIndex{view.Self}, request.Forward...), &wire.WriteResponse{}
	// Each node compares the slot list with that of view.Epoch. This check ties view to the gateway's epoch.
	if err := target.checkSlotList(request, origin.Epoch); err != nil {
		for _, node := range nodes {
			response.AddStatus(node, wire.GetStatus(err))
		}
		return response
	}
	forwarded := *request
	forwarded.Forward = nil
	writes, answered := map[clustermap.NodeIndex]*pendingWrite{}, make(chan clustermap.NodeIndex, len(nodes))
	for _, node := range nodes {
		if writes[node] != nil {
			continue
		}
		write := &pendingWrite{done: make(chan struct{})}
		writes[node] = write
		startWrite(view, node, &forwarded, getWriteOptions(request), func(status wire.Status) {
			write.status = status
			close(write.done)
			answered <- node
		})
	}
	var graceEnded <-chan time.Time
	for len(writes) > 0 {
		select {
		case node := <-answered:
			response.AddStatus(node, writes[node].status)
			delete(writes, node)
		case <-graceEnded:
			target.deferWrites(request, writes, response)
			return response
		}
		if graceEnded == nil && len(response.Nodes) > 0 {
			graceEnded = time.After(forwardGracePeriod)
		}
	}
	return response
}

// deferWrites lists writes as pending in response, and keeps them for AwaitWrite.
func (target *target) deferWrites(
	request *wire.WriteReplicaRequest, writes map[clustermap.NodeIndex]*pendingWrite, response *wire.WriteResponse,
) {
	for node, write := range writes {
		key := wire.AwaitWriteRequest{UploadKey: request.UploadKey, ChunkIndex: request.ChunkIndex, Node: node}
		target.pendingWrites.Store(key, write)
		time.AfterFunc(maxWriteTimeout, func() { target.pendingWrites.Delete(key) })
		response.Pending = append(response.Pending, node)
	}
}

func (target *target) handleAwaitWrite(_ context.Context, _ peer.Origin, request *wire.AwaitWriteRequest) (*wire.WriteResponse, error) {
	response := &wire.WriteResponse{}
	if value, isPending := target.pendingWrites.LoadAndDelete(*request); isPending {
		write := value.(*pendingWrite)
		<-write.done // The call ends by its timeout.
		response.AddStatus(request.Node, write.status)
	}
	return response, nil
}

func (target *target) handleRenewUpload(_ context.Context, _ peer.Origin, request *wire.RenewUploadRequest) (*wire.RenewUploadResponse, error) {
	hasFirstChunk := target.local.RenewUpload(request.UploadKey)
	return &wire.RenewUploadResponse{HasLostChunks: request.HasFirstChunk && !hasFirstChunk}, nil
}

func (target *target) handleReadStagedChunk(_ context.Context, _ peer.Origin, request *wire.ReadStagedChunkRequest) (*wire.StagedChunk, error) {
	data, err := target.local.ReadStagedChunk(request.UploadKey, request.ChunkIndex)
	return &wire.StagedChunk{Data: data}, err
}
