package localstore

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// GroupSet is a set of placement groups. The zero value is empty, and is safe for concurrent use.
type GroupSet struct {
	mutex  sync.Mutex
	groups map[uint32]struct{}
}

// AddGroup adds group to the set.
func (set *GroupSet) AddGroup(group uint32) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.groups == nil {
		set.groups = map[uint32]struct{}{}
	}
	set.groups[group] = struct{}{}
}

// TakeGroups empties the set, and returns its groups in ascending order.
func (set *GroupSet) TakeGroups() []uint32 {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	defer clear(set.groups)
	return slices.Sorted(maps.Keys(set.groups))
}

// ReadStartShard returns the start shard that is stored with one of this node's fragments.
func (local *Store) ReadStartShard(id videoid.ID, fragment int) ([]byte, error) {
	startShard, _, err := local.readStartShard(id, fragment, singleShardAccess)
	return startShard, err
}

func (local *Store) readStartShard(id videoid.ID, fragment int, access DiskAccess) ([]byte, *buffer.Buffer, error) {
	offset, length := local.Network.GetCodec(id.GetGroup()).GetTrailerRange(id)
	request := local.getFragmentRange(id, fragment, offset, length)
	request.Class = access.Class
	request.SkipsReadAhead = access.SkipsReadAhead
	trailer, owner, err := local.Blobs.ReadRange(request)
	if err != nil && !errors.Is(err, blobstore.ErrInvalid) { // ErrInvalid is a record without a trailer.
		return nil, nil, translateError(err)
	}
	if startShard, isValid := erasure.ParseTrailer(trailer); isValid {
		return startShard, owner, nil
	}
	return nil, nil, wire.ErrMissing
}

// IsStartShardMissing reports, from the index alone, whether this node has the fragment without its start shard.
func (local *Store) IsStartShardMissing(id videoid.ID, fragment int) bool {
	if _, exists := local.Network.GetCodec(id.GetGroup()).FindStartShard(id, fragment); !exists {
		return false
	}
	offset, length := local.Network.GetCodec(id.GetGroup()).GetTrailerRange(id)
	_, _, err := local.Blobs.ReadRange(local.getFragmentRange(id, fragment, offset+length, 0))
	return errors.Is(err, blobstore.ErrInvalid)
}

// DetectMissingStartShard adds the video's group to StartShardBacklog if IsStartShardMissing holds.
func (local *Store) DetectMissingStartShard(id videoid.ID, fragment int) {
	if local.IsStartShardMissing(id, fragment) {
		local.StartShardBacklog.AddGroup(id.GetGroup())
	}
}

// ReplaceStartShards rewrites this node's fragment of each video with startShards[i] as its start shard,
// or with none if that is nil. The store drops an old record only after its replacement is fsynced.
func (local *Store) ReplaceStartShards(ids []videoid.ID, fragment int, startShards [][]byte) []error {
	fragments, errs := make([]wire.Fragment, len(ids)), make([]error, len(ids))
	for index, id := range ids {
		fragments[index] = wire.Fragment{ID: id, Index: fragment, StartShard: startShards[index]}
		fragments[index].Payload, errs[index] = local.ReadFragment(id, fragment)
	}
	local.putFragments(fragments, errs)
	return errs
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
	offset, length := local.Network.GetCodec(part.Range.ID.GetGroup()).GetTrailerRange(part.Range.ID)
	return isStartShard && offset+length <= seekCostBytes
}
