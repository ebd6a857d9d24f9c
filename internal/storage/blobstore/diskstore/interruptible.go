package diskstore

import (
	"fmt"
	"io"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// callInterruptibly runs call, which does I/O on volume, on another goroutine, and abandons it if the volume fails.
// So call must use no memory that the caller uses after an error.
func callInterruptibly[Result any](volume *volume, call func() (Result, error)) (result Result, err error) {
	if !volume.callGate.TryRLock() {
		return result, volume.newAbandonedError()
	}
	var callResult Result
	done := make(chan error, 1)
	volume.workers.Go(func() {
		defer volume.callGate.RUnlock()
		var err error
		if volume.isHealthy() {
			callResult, err = call()
		} else {
			err = volume.newAbandonedError()
		}
		done <- err
	})
	select {
	case err := <-done:
		return callResult, err
	case <-volume.failed:
		return result, volume.newAbandonedError()
	}
}

// newAbandonedError does not wrap the cause of the failure, which would pass for the result of the call.
func (volume *volume) newAbandonedError() error {
	return fmt.Errorf("%w: %s", blobstore.ErrUnavailable, volume.checkHealthy().Error())
}

// waitForAbandonedCalls needs a volume that is no longer healthy, so that no new call starts.
func (volume *volume) waitForAbandonedCalls() {
	volume.callGate.Lock()
	defer volume.callGate.Unlock()
}

// closeFile closes a file of the volume once no abandoned call can use it.
func (volume *volume) closeFile(file io.Closer) {
	if volume.isHealthy() {
		volumedir.CloseQuietly(file)
		return
	}
	go func() {
		volume.waitForAbandonedCalls()
		volumedir.CloseQuietly(file)
	}()
}

// runInterruptibly is callInterruptibly without a result.
func (volume *volume) runInterruptibly(call func() error) error {
	_, err := callInterruptibly(volume, func() (struct{}, error) { return struct{}{}, call() })
	return err
}
