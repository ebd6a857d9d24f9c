package localstore

import (
	"errors"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Stripes from before format version 4 have start shards, which serve the first chunk until the backfill replaces them with heads.

// ReadHeadOrStartShard returns the wire.Fragment.Head with which one of this node's fragments is handed off, or nil.
func (local *Store) ReadHeadOrStartShard(id videoid.ID, fragment int) []byte {
	if !head.HasHeads(id) || local.Network.GetView().AllowsFormat(clustermap.FormatVersion4) {
		return local.ReadHead(id, fragment)
	}
	startShard, _, _ := local.readStartShard(id, fragment, singleShardAccess)
	return startShard
}

// hasWritableStartShard reports whether fragment has a start shard instead of a head, and the format still needs those.
func (local *Store) hasWritableStartShard(fragment *wire.Fragment) bool {
	view := local.Network.GetView()
	codec := view.GetCodec(fragment.ID.GetGroup())
	_, exists := codec.FindStartShard(fragment.ID, fragment.Index)
	return exists && int64(len(fragment.Head)) == codec.GetStartShardBytes() && !view.AllowsFormat(clustermap.FormatVersion4)
}

func (local *Store) readStartShard(id videoid.ID, fragment int, access DiskAccess) ([]byte, *buffer.Buffer, error) {
	startShardBytes := local.Network.GetCodec(id.GetGroup()).GetStartShardBytes()
	startShard, owner, err := local.readTrailer(id, fragment, erasure.TrailerStartShard, startShardBytes, access)
	if errors.Is(err, errNoSuchTrailer) {
		err = wire.ErrMissing
	}
	return startShard, owner, err
}

// findStartShardHolder returns the fragment of this node's region whose start shard answers a read of part.
func (local *Store) findStartShardHolder(part wire.ShardRange) (fragment int, exists bool) {
	if part.Range.First != 0 || part.Range.Count != 1 {
		return 0, false
	}
	view := local.Network.GetView()
	fragment, exists = view.GetCodec(part.Range.ID.GetGroup()).FindStartShardHolder(part.Range.ID, part.Fragment)
	return fragment, exists && view.GetSlotRegion(part.Range.ID.GetGroup(), fragment) == view.Region
}

// seekCostBytes is what a hard disk reads in the time of one seek.
const seekCostBytes = 1500 << 10

// isStartShardNear reports whether part is a start shard whose whole fragment takes less disk time than a second seek.
func (local *Store) isStartShardNear(part wire.ShardRange) bool {
	_, isStartShard := local.findStartShardHolder(part)
	return isStartShard && local.Network.GetCodec(part.Range.ID.GetGroup()).GetFragmentBytes(part.Range.ID) <= seekCostBytes
}
