package localstore

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// errNoSuchTrailer reports a fragment whose trailer is absent, shorter than requested, or of another version.
var errNoSuchTrailer = errors.New("the fragment lacks the trailer")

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

// readTrailer returns the first contentBytes of the content of a fragment's trailer, or all of it if contentBytes is
// negative. It takes one disk read.
func (local *Store) readTrailer(
	id videoid.ID, fragment int, version erasure.TrailerVersion, contentBytes int64, access DiskAccess,
) ([]byte, *buffer.Buffer, error) {
	request := local.getFragmentRange(id, fragment, local.Network.GetCodec(id.GetGroup()).GetFragmentBytes(id), contentBytes)
	if contentBytes >= 0 {
		request.Length += erasure.TrailerVersionBytes
	}
	request.Class = access.Class
	request.SkipsReadAhead = access.SkipsReadAhead
	trailer, owner, err := local.Blobs.ReadRange(request)
	if err != nil && !errors.Is(err, blobstore.ErrInvalid) { // ErrInvalid is a range beyond the record.
		return nil, nil, translateError(err)
	}
	if content, isValid := version.ParseContent(trailer); isValid {
		return content, owner, nil
	}
	owner.Release()
	return nil, nil, errNoSuchTrailer
}

// IsTrailerOutdated reports, from the index alone, whether this node has the fragment with another trailer than
// GetHeadLayout calls for. That is false until the cluster's format allows heads.
func (local *Store) IsTrailerOutdated(id videoid.ID, fragment int) bool {
	view := local.Network.GetView()
	if !head.HasHeads(id) || !view.AllowsFormat(clustermap.FormatVersion4) {
		return false
	}
	chunkCount := local.GetHeadLayout().GetSlotChunkCount(id, view.GetWidth(id.GetGroup()), fragment)
	expectedBytes := view.GetCodec(id.GetGroup()).GetRecordBytes(id, chunkCount)
	return local.checkRecordLength(id, fragment, expectedBytes+1) == nil ||
		chunkCount > 0 && errors.Is(local.checkRecordLength(id, fragment, expectedBytes), blobstore.ErrInvalid)
}

// checkRecordLength returns blobstore.ErrInvalid if a fragment's payload and trailer are shorter than minBytes.
func (local *Store) checkRecordLength(id videoid.ID, fragment int, minBytes int64) error {
	_, _, err := local.Blobs.ReadRange(local.getFragmentRange(id, fragment, minBytes, 0))
	return err
}

// DetectOutdatedTrailer adds the video's group to TrailerBacklog if IsTrailerOutdated holds.
func (local *Store) DetectOutdatedTrailer(id videoid.ID, fragment int) {
	if local.IsTrailerOutdated(id, fragment) {
		local.TrailerBacklog.AddGroup(id.GetGroup())
	}
}

// ReplaceTrailers rewrites this node's fragment of each video with heads[i] as its head, or without a trailer if that
// is nil. The store drops an old record only after its replacement is fsynced.
func (local *Store) ReplaceTrailers(ids []videoid.ID, fragment int, heads [][]byte) []error {
	fragments, errs := make([]wire.Fragment, len(ids)), make([]error, len(ids))
	for index, id := range ids {
		fragments[index] = wire.Fragment{ID: id, Index: fragment, Head: heads[index]}
		fragments[index].Payload, errs[index] = local.ReadFragment(id, fragment)
	}
	local.putFragments(fragments, errs)
	return errs
}
