package localstore

import (
	"context"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxLoadCount bounds the batches that a node loads for the repairs of all its peers, and so their requests in the
// queue of each disk.
const maxLoadCount = 32

// loadShards brings the ranges of request into the page cache, and reports false if that takes over request.MaxDiskWait.
// A load that has begun continues then, so that a repeated request finds its ranges.
func (local *Store) loadShards(ctx context.Context, request *wire.ReadShardsRequest, access DiskAccess) (isLoaded bool) {
	var ranges []blobstore.Range
	for _, part := range request.Ranges {
		if id := part.Range.ID; part.Range.Validate() == nil && part.Range.Count > 0 && local.Groups.IsServing(id.GetGroup()) {
			offset, length := local.Network.GetCodec(id.GetGroup()).GetShardRange(id, part.Range.First, part.Range.Count)
			loaded := local.getFragmentRange(id, part.Fragment, offset, length)
			loaded.Class = access.Class
			ranges = append(ranges, loaded)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, request.MaxDiskWait)
	defer cancel()
	select {
	case local.loads <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	done := make(chan struct{})
	go func() {
		local.Blobs.LoadRanges(ranges)
		<-local.loads
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}
