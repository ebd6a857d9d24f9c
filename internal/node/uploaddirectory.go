package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	uploadRegistrationInterval = time.Second
	uploadDirectoryTimeout     = 2 * time.Second
	// A registrar keeps at least its latest minRegisteredCount uploads. With every gateway at its limit, it gets about 1,536.
	minRegisteredCount = 8192
)

// uploadDirectory finds the gateway of a waiting upload with at most six calls, in a cluster of any size. The hash of the
// upload's key selects one registrar per region, to which its gateway reports it for as long as it waits.
type uploadDirectory struct {
	network *peer.Network

	mutex        sync.Mutex
	newer, older map[uint64]clustermap.NodeIndex // The gateways, by the hash of the key.
}

func newUploadDirectory(network *peer.Network) *uploadDirectory {
	directory := &uploadDirectory{network: network, newer: map[uint64]clustermap.NodeIndex{}}
	peer.HandleWithAnyMap(network, wire.RegisterUploads, directory.handleRegistration)
	peer.HandleWithAnyMap(network, wire.LocateUpload, directory.handleLocation)
	return directory
}

// waitingUploads is implemented by gateway.Server.
type waitingUploads interface {
	IsUploadWaiting(attemptKey string) bool
	ListWaitingUploads() []string
}

// publishUploads lets other nodes find uploads until stop is called.
func (directory *uploadDirectory) publishUploads(uploads waitingUploads) (stop func()) {
	peer.HandleWithAnyMap(directory.network, wire.FindUpload,
		func(_ context.Context, _ peer.Origin, request *wire.FindUploadRequest) (*wire.FindUploadResponse, error) {
			return &wire.FindUploadResponse{IsWaiting: uploads.IsUploadWaiting(request.AttemptKey)}, nil
		})
	ctx, stop := context.WithCancel(context.Background())
	go wait.RunOnTicks(ctx, uploadRegistrationInterval, func() { directory.registerUploads(uploads.ListWaitingUploads()) })
	return stop
}

func (directory *uploadDirectory) registerUploads(attemptKeys []string) {
	view := directory.network.GetView()
	if len(attemptKeys) == 0 {
		return
	}
	members, hashesByNode := listServingNodes(view), map[clustermap.NodeIndex][]uint64{}
	for _, attemptKey := range attemptKeys {
		keyHash := xxhash.Sum64String(attemptKey)
		for _, node := range members.selectRegistrars(keyHash) {
			hashesByNode[node] = append(hashesByNode[node], keyHash)
		}
	}
	for node, keyHashes := range hashesByNode {
		request := &wire.RegisterUploadsRequest{Gateway: view.Self, KeyHashes: keyHashes}
		peer.Notify(view, node, wire.RegisterUploads, request, peer.Options{Timeout: uploadDirectoryTimeout})
	}
}

type nodesByRegion [clustermap.RegionCount][]clustermap.NodeIndex

func listServingNodes(view peer.View) (serving nodesByRegion) {
	for _, node := range view.ListMembers() {
		if member := &view.Nodes[node]; member.State.IsServing() {
			serving[member.Region] = append(serving[member.Region], node)
		}
	}
	return serving
}

func (members nodesByRegion) selectRegistrars(keyHash uint64) (registrars []clustermap.NodeIndex) {
	for _, nodes := range members {
		if len(nodes) > 0 {
			registrars = append(registrars, nodes[keyHash%uint64(len(nodes))])
		}
	}
	return registrars
}

func (directory *uploadDirectory) handleRegistration(_ context.Context, _ peer.Origin, request *wire.RegisterUploadsRequest) (*wire.Empty, error) {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	for _, keyHash := range request.KeyHashes {
		if len(directory.newer) == minRegisteredCount {
			directory.older = directory.newer
			directory.newer = map[uint64]clustermap.NodeIndex{}
		}
		directory.newer[keyHash] = request.Gateway
	}
	return &wire.Empty{}, nil
}

func (directory *uploadDirectory) handleLocation(_ context.Context, _ peer.Origin, request *wire.FindUploadRequest) (*wire.NodeList, error) {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	for _, gateways := range []map[uint64]clustermap.NodeIndex{directory.newer, directory.older} {
		if gateway, isRegistered := gateways[xxhash.Sum64String(request.AttemptKey)]; isRegistered {
			return &wire.NodeList{Nodes: []clustermap.NodeIndex{gateway}}, nil
		}
	}
	return &wire.NodeList{}, nil
}

// findWaitingUpload reports whether a gateway confirms that the upload waits for the cluster.
func (directory *uploadDirectory) findWaitingUpload(ctx context.Context, attemptKey string) bool {
	view := directory.network.GetView()
	request, options := &wire.FindUploadRequest{AttemptKey: attemptKey}, peer.Options{Timeout: uploadDirectoryTimeout}
	registrars := listServingNodes(view).selectRegistrars(xxhash.Sum64String(attemptKey))
	var asked []clustermap.NodeIndex
	for reply := range peer.Broadcast(ctx, view, wire.LocateUpload, peer.BuildRequests(registrars, request), options) {
		if reply.Err != nil || len(reply.Response.Nodes) != 1 {
			continue
		}
		gateway := reply.Response.Nodes[0]
		if gateway < 0 || int(gateway) >= len(view.Nodes) || slices.Contains(asked, gateway) {
			continue
		}
		asked = append(asked, gateway)
		response, err := peer.Call(ctx, view, gateway, wire.FindUpload, request, options)
		if err == nil && response.IsWaiting {
			return true
		}
	}
	return false
}
