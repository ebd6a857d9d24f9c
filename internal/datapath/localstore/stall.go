package localstore

import (
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const stallPollInterval = 50 * time.Millisecond

// RunUnlessStalled returns the error of write, or wire.ErrDiskStalled if write has taken diskmonitor.StallTimeout and a
// disk is stalled. write then ends in the background, so it must use no memory that the caller uses after an error.
func (local *Store) RunUnlessStalled(write func() error) error {
	outcome, poll := make(chan error, 1), time.NewTimer(diskmonitor.StallTimeout)
	defer poll.Stop()
	local.Network.Workers.Go(func() { outcome <- write() })
	for {
		select {
		case err := <-outcome:
			return err
		case <-poll.C:
			if local.Blobs.GetResponsiveInventory() != nil { // Every late write polls, so this must need no system call.
				return wire.ErrDiskStalled
			}
			poll.Reset(stallPollInterval)
		}
	}
}
