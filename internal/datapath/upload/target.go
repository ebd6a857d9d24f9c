package upload

import (
	"context"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// handleWriteReplica performs one step of an upload here and on the nodes that it forwards to.
func (uploader *Uploader) handleWriteReplica(ctx context.Context, origin peer.Origin, request *wire.WriteReplicaRequest) (*wire.WriteResponse, error) {
	view := uploader.Network.GetView()
	if slices.ContainsFunc(request.Forward, func(node clustermap.NodeIndex) bool { return node < 0 || int(node) >= len(view.Nodes) }) {
		return nil, fmt.Errorf("forward an upload: nodes=%v nodeCount=%d", request.Forward, len(view.Nodes))
	}
	response := &wire.WriteResponse{}
	if request.Step == wire.WriteStepCollect {
		response.Nodes = uploader.collectVideo(ctx, view, request)
	} else {
		response.Nodes = uploader.performAndForward(ctx, view, origin, request)
	}
	// The forwarded steps carried this node's epoch, so this one check ties them all to the gateway's.
	isFinalStep := request.Step != wire.WriteStepAppend && request.Step != wire.WriteStepCancel
	if isFinalStep && uploader.Local.CheckVersion(request.ID, origin.Epoch) != nil {
		response.Nodes = nil
	}
	return response, nil
}

// performAndForward returns the nodes on which the step succeeded.
func (uploader *Uploader) performAndForward(ctx context.Context, view peer.View, origin peer.Origin, request *wire.WriteReplicaRequest) (nodes []clustermap.NodeIndex) {
	forwarded := *request
	forwarded.Forward = nil
	replies := peer.Broadcast(ctx, view, wire.WriteReplica, peer.Address(request.Forward, &forwarded), peer.Options{Class: origin.Class, Timeout: chunkTimeout})
	if err := uploader.performStep(request); err == nil {
		nodes = append(nodes, view.Self)
	}
	for reply := range replies {
		if reply.Err == nil {
			nodes = append(nodes, reply.Response.Nodes...)
		}
	}
	return nodes
}

func (uploader *Uploader) performStep(request *wire.WriteReplicaRequest) error {
	if request.Step == wire.WriteStepWhole {
		return uploader.Local.PutReplica(request.ID, request.Data)
	}
	if request.Step == wire.WriteStepBatch {
		if len(request.Videos) == 0 { // A forwarder of an older version drops the field.
			return wire.ErrMissing
		}
		return uploader.Local.PutReplicas(request.Videos)
	}
	if request.Step == wire.WriteStepAppend {
		replica, err := uploader.Local.GetUpload(request.UploadKey)
		if err != nil {
			return err
		}
		return replica.WriteChunk(request.ChunkIndex, request.Data)
	}
	replica := uploader.Local.TakeUpload(request.UploadKey)
	if replica == nil {
		return wire.ErrMissing
	}
	if request.Step == wire.WriteStepSeal {
		return replica.Seal(request.ID)
	}
	replica.Cancel()
	return nil
}
