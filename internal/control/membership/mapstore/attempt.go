package mapstore

import (
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

// Unless persistence is optional, a process whose disks have all failed or stalled installs no map, so every
// request with a newer epoch calls CatchUp. Those calls must fail at once.

// persistAttempt is one call of persistMap.
type persistAttempt struct {
	changedAt time.Time // When it began or, if err is set, when it failed.
	err       error
}

// attemptPersist is persistMap, and records its progress for checkPersistable. The caller holds installMutex.
func (s *Store) attemptPersist(epoch clustermap.Epoch, encodedMap []byte, isOptional bool) error {
	s.lastPersist.Store(&persistAttempt{changedAt: time.Now()})
	if err := s.persistMap(epoch, encodedMap, isOptional); err != nil {
		s.lastPersist.Store(&persistAttempt{changedAt: time.Now(), err: err})
		return err
	}
	s.lastPersist.Store(nil)
	return nil
}

// checkPersistable returns an error while the write of a map is stalled, and for coalesceTimeout after one has failed.
func (s *Store) checkPersistable() error {
	attempt := s.lastPersist.Load()
	if attempt == nil {
		return nil
	}
	switch age := time.Since(attempt.changedAt); {
	case attempt.err != nil && age < coalesceTimeout:
		return fmt.Errorf("persist the previous map: %w", attempt.err)
	case attempt.err == nil && age >= diskmonitor.StallTimeout:
		return fmt.Errorf("persist the previous map: every directory is stalled: age=%v", age.Round(time.Millisecond))
	}
	return nil
}

// WaitForWrites waits up to timeout for the writes that Install has left in progress.
func (s *Store) WaitForWrites(timeout time.Duration) {
	expiry := time.After(timeout)
	for _, done := range s.lastWrites.Range {
		select {
		case <-done.(<-chan struct{}):
		case <-expiry:
			return
		}
	}
}
