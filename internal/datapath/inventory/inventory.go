// Package inventory compares the inventories of a group's holders, for repair and for the status.
//
// A comparison has three levels. The digests of a wire.Summary tell which groups differ, those of FetchBucketDigests
// which buckets, and Reconcile which videos. ListVideos serves where most of a bucket differs.
package inventory

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// BucketSet has bit i set if it includes bucket i.
type BucketSet = clustermap.SlotSet

// Source names one inventory of one node.
type Source struct {
	Node      clustermap.NodeIndex
	Inventory wire.Inventory
}

// Reader asks nodes about their inventories of one group.
type Reader struct {
	View    peer.View
	Group   uint32
	Options peer.Options
}

// FetchBucketDigests returns one digest per bucket.
func (reader Reader) FetchBucketDigests(ctx context.Context, source Source) ([]wire.Digest, error) {
	request := &wire.DigestBucketsRequest{Group: reader.Group, Inventory: source.Inventory}
	response, err := peer.Call(ctx, reader.View, source.Node, wire.DigestBuckets, request, reader.Options)
	if err != nil {
		return nil, err
	}
	if len(response.Digests) != videoid.BucketCount {
		return nil, fmt.Errorf("fetch digests: bucketCount=%d expectedBucketCount=%d", len(response.Digests), videoid.BucketCount)
	}
	return response.Digests, nil
}

// ListVideos passes the videos of request to visit, a page at a time. It sets request.Group.
func (reader Reader) ListVideos(ctx context.Context, node clustermap.NodeIndex, request wire.ListRecordsRequest,
	visit func(ids []videoid.ID) error,
) error {
	request.Group = reader.Group
	for request.Buckets != 0 {
		list, err := peer.Call(ctx, reader.View, node, wire.ListRecords, new(request), reader.Options)
		if err != nil {
			return err
		}
		if err := visit(list.IDs); err != nil {
			return err
		}
		request.Buckets &= list.RemainingBuckets
	}
	return nil
}

// Reconcile returns the differences of query.Families. Its messages and index reads are proportional to those
// differences.
func (reader Reader) Reconcile(ctx context.Context, query Query) (map[Source]*Difference, error) {
	return reconcile(ctx, reader, query)
}

func (reader Reader) fetchSketches(ctx context.Context, node clustermap.NodeIndex, request wire.SketchRequest,
) ([]wire.InventorySketch, error) {
	request.Group = reader.Group
	response, err := peer.Call(ctx, reader.View, node, wire.SketchInventories, &request, reader.Options)
	if err != nil {
		return nil, err
	}
	return response.Sketches, nil
}

func (reader Reader) findVideos(ctx context.Context, node clustermap.NodeIndex, prefixes []videoid.Prefix) ([]videoid.ID, error) {
	request := &wire.FindVideosRequest{Group: reader.Group, Prefixes: prefixes}
	response, err := peer.Call(ctx, reader.View, node, wire.FindVideos, request, reader.Options)
	if err != nil {
		return nil, err
	}
	return response.IDs, nil
}
