package node

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cespare/xxhash/v2"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// registrarStub stands for every peer. It names gateways as the location of an upload, and confirms it.
type registrarStub struct {
	stubPeer
	gateways  []clustermap.NodeIndex
	callCount atomic.Int32
}

func (stub *registrarStub) GetPeer(string) rpc.Peer { return stub }

func (stub *registrarStub) Send(request rpc.Request, done func(rpc.Response)) func() {
	stub.callCount.Add(1)
	body, _ := (&wire.NodeList{Nodes: stub.gateways}).MarshalMsg(nil)
	if request.Method == uint8(wire.FindUpload) {
		body, _ = (&wire.FindUploadResponse{IsWaiting: len(stub.gateways) > 0}).MarshalMsg(nil)
	}
	return stubPeer{responseBody: body}.Send(request, done)
}

func TestUploadCheckCallsFourNodesAtMost(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	for _, gateways := range [][]clustermap.NodeIndex{nil, {5}} {
		synctest.Test(t, func(t *testing.T) {
			stub := &registrarStub{gateways: gateways}
			directory := newUploadDirectory(peer.NewNetwork(t.Context(), 0, stubMapSource{clusterMap: clusterMap}, stub))
			isFound := directory.findWaitingUpload(t.Context(), "key")
			if isFound != (gateways != nil) || stub.callCount.Load() > clustermap.RegionCount+1 {
				t.Errorf("gateways=%v: isFound=%t callCount=%d", gateways, isFound, stub.callCount.Load())
			}
		})
	}
}

func TestRegistrarKeepsItsLatestUploads(t *testing.T) {
	const uploadCount = 3*minRegisteredCount + 1
	directory := newUploadDirectory(newStubNetwork(t, &wire.Empty{}, 0))
	for index := range uploadCount {
		request := &wire.RegisterUploadsRequest{KeyHashes: []uint64{xxhash.Sum64String(fmt.Sprint(index))}}
		_, _ = directory.handleRegistration(t.Context(), peer.Origin{}, request)
	}
	for index, expectedCount := range map[int]int{0: 0, uploadCount - minRegisteredCount: 1, uploadCount - 1: 1} {
		location, _ := directory.handleLocation(t.Context(), peer.Origin{}, &wire.FindUploadRequest{AttemptKey: fmt.Sprint(index)})
		if len(location.Nodes) != expectedCount {
			t.Errorf("index=%d: nodes=%v expectedCount=%d", index, location.Nodes, expectedCount)
		}
	}
}
