package localstore

import (
	"context"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A delete is acknowledged without its slowest holder, so nothing slows the requests and announcements that reach that
// holder. Only this limit bounds its backlog. Repair is exempt: its loops wait for their own writes.

const (
	// maxTombstoneWriteCount is the number of requests and announcements that may write tombstones concurrently.
	// It also limits the deletes that share one fsync, so a lower one reduces their rate on slow disks.
	maxTombstoneWriteCount = 8192
	// tombstoneQueueTimeout is half of the timeout of a delete, which leaves the other half for the write.
	tombstoneQueueTimeout = 2 * time.Second
)

var errTombstoneQueueTimeout = fmt.Errorf("%w: maxTombstoneWriteCount=%d writes were in progress for tombstoneQueueTimeout=%v",
	wire.ErrOverloaded, maxTombstoneWriteCount, tombstoneQueueTimeout)

// runTombstoneWrite runs write within maxTombstoneWriteCount, or returns errTombstoneQueueTimeout without running it.
func (local *Store) runTombstoneWrite(write func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), tombstoneQueueTimeout)
	defer cancel()
	if local.tombstoneWrites.Acquire(ctx, 1) != nil {
		return errTombstoneQueueTimeout
	}
	defer local.tombstoneWrites.Release(1)
	write()
	return nil
}
