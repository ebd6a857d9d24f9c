package datapath

import (
	"context"
	"errors"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// A removed node is not told of deletions, so it must serve nothing. Removal is final. It closes the
// cache, which then misses for good, so only the paths of a miss need a check.

// ErrRemoved is the answer of a node that has been removed from the cluster.
var ErrRemoved = errors.New("this node has been removed from the cluster: use another node")

// CheckMembership returns ErrRemoved once the node's map lists it as removed.
func (node *Node) CheckMembership() error {
	if view := node.Network.GetView(); view.Nodes[view.Self].State == clustermap.StateRemoved {
		return ErrRemoved
	}
	return nil
}

func (node *Node) closeCacheIfRemoved() {
	if node.CheckMembership() != nil {
		node.Cache.Close()
		node.PurgeAll()
	}
}

// OpenStream is Reader.OpenStream, with a stream that fails once the node is removed.
func (node *Node) OpenStream(id videoid.ID, firstChunk, lastChunk int) cache.Stream {
	return &memberStream{Stream: node.Reader.OpenStream(id, firstChunk, lastChunk), node: node}
}

type memberStream struct {
	cache.Stream
	node *Node
}

func (stream *memberStream) ReadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if err := stream.node.CheckMembership(); err != nil {
		return cache.Chunk{}, err
	}
	return stream.Stream.ReadChunk(ctx, index)
}

// CheckVideo is Reader.CheckVideo, unless the node is removed.
func (node *Node) CheckVideo(ctx context.Context, id videoid.ID) error {
	if err := node.CheckMembership(); err != nil {
		return err
	}
	return node.Reader.CheckVideo(ctx, id)
}

// GetManifest is Reader.GetManifest, unless the node is removed.
func (node *Node) GetManifest(ctx context.Context, id videoid.ID) (videoid.Manifest, error) {
	if err := node.CheckMembership(); err != nil {
		return nil, err
	}
	return node.Reader.GetManifest(ctx, id)
}
