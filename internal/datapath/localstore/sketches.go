package localstore

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/sketch"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (local *Store) handleSketchInventories(_ context.Context, origin peer.Origin, request *wire.SketchRequest,
) (*wire.SketchResponse, error) {
	if err := local.checkDropFence(request.Group); err != nil {
		return nil, err
	}
	response := &wire.SketchResponse{}
	for _, inventory := range request.Inventories {
		cells := sketch.New(request.CellCount)
		digests, err := local.sketchInventory(cells, request.Group, clustermap.SlotSet(request.Buckets), inventory)
		if err != nil {
			return nil, fmt.Errorf("sketch inventory: group=%d inventory=%d: %w", request.Group, inventory, err)
		}
		response.Sketches = append(response.Sketches, wire.InventorySketch{Digests: digests, Cells: cells.Encode()})
	}
	// Under a newer slot list, this node may have handed off what the caller expects it to hold.
	return response, local.checkGroupVersion(request.Group, origin.Epoch)
}

// sketchInventory adds the videos of buckets to cells, and returns the digest of each of buckets.
func (local *Store) sketchInventory(cells sketch.Sketch, group uint32, buckets clustermap.SlotSet, inventory wire.Inventory,
) (digests []wire.Digest, err error) {
	var prefixes []videoid.Prefix
	if inventory == wire.InventoryHot {
		var digestsByBucket [videoid.BucketCount]wire.Digest
		local.visitHotVideos(group, func(id videoid.ID) {
			if buckets.Has(id.GetBucket()) {
				digestsByBucket[id.GetBucket()].AddVideo(id)
				prefixes = append(prefixes, id.GetPrefix())
			}
		})
		sketch.Add(cells, prefixes)
		for bucket := range buckets.All() {
			digests = append(digests, digestsByBucket[bucket])
		}
		return digests, nil
	}
	for bucket := range buckets.All() {
		var digest blobstore.Digest
		prefixes, digest, err = local.Blobs.AppendPrefixes(prefixes[:0], group, bucket, getStoredKind(inventory))
		if err != nil {
			return nil, err
		}
		sketch.Add(cells, prefixes)
		digests = append(digests, wire.Digest(digest))
	}
	return digests, nil
}

// getStoredKind returns the records of an inventory other than wire.InventoryHot.
func getStoredKind(inventory wire.Inventory) blobstore.Kind {
	switch inventory {
	case wire.InventoryCommitMarkers:
		return blobstore.KindCommitMarker
	case wire.InventoryFragments:
		return blobstore.KindFragment
	default:
		return blobstore.KindTombstone
	}
}

// handleFindVideos needs no guard: the caller verifies the IDs against the digests of a wire.InventorySketch.
func (local *Store) handleFindVideos(_ context.Context, _ peer.Origin, request *wire.FindVideosRequest) (*wire.IDList, error) {
	ids, err := local.Blobs.FindVideos(request.Group, request.Prefixes)
	if err != nil {
		return nil, fmt.Errorf("find videos: group=%d prefixCount=%d: %w", request.Group, len(request.Prefixes), err)
	}
	return &wire.IDList{IDs: ids}, nil
}
