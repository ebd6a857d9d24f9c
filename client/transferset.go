package client

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// transferSet holds the transfers that wait for the same chunk. A stalled transfer stays open beside
// its replacement, because a client cannot tell a hung node or a lost connection from a full link.
type transferSet struct {
	current  *transfer // nil between attempts
	stalled  []*transfer
	received *chunkBuffer // of current, and not yet returned
}

// receiveChunk returns the next chunk of any transfer, unverified, or else the failure of the current one.
// The caller owns the buffer.
func (s *transferSet) receiveChunk(stallTimeout time.Duration) (buffer *chunkBuffer, err error) {
	// A transfer whose queue was full has been idle for its caller's sake.
	for timeout := stallTimeout; s.received == nil; {
		current := s.current
		s.waitForEvent(timeout)
		if s.current == nil {
			return nil, current.err
		}
		if timeout = stallTimeout - current.attempt.getIdleTime(); timeout <= 0 && s.received == nil {
			s.current, s.stalled = nil, append(s.stalled, current)
			return nil, current.attempt.wrapError(errStalled)
		}
	}
	buffer, s.received = s.received, nil
	return buffer, nil
}

// waitForStalled reports whether a stalled transfer delivers a chunk. It waits while any receives
// bytes, or has an endpoint which confirms that reads wait for the cluster.
func (s *transferSet) waitForStalled(ctx context.Context, c *Client) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for isConfirmed := true; isConfirmed && len(s.stalled) > 0; {
		confirmations := make(chan struct{}, len(s.stalled))
		for _, stalled := range s.stalled {
			go func() {
				if c.sendProbe(ctx, stalled.attempt.endpoint, httputil.SlowReadsPath, nil) == http.StatusNoContent {
					confirmations <- struct{}{}
				}
			}()
		}
		isConfirmed = s.waitForEvent(c.options.StallTimeout) || len(confirmations) > 0 ||
			slices.ContainsFunc(s.stalled, func(t *transfer) bool { return t.attempt.getIdleTime() < c.options.StallTimeout })
	}
	return s.received != nil
}

// waitForEvent returns false after timeout. A transfer that fails first leaves the set,
// and one that delivers a chunk first becomes its only one.
func (s *transferSet) waitForEvent(timeout time.Duration) bool {
	transfers := s.listTransfers()
	var cases []reflect.SelectCase
	for _, t := range transfers {
		cases = append(cases, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(t.chunks)})
	}
	index, value, isOpen := reflect.Select(append(cases, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(time.After(timeout))}))
	switch {
	case index == len(transfers):
		return false
	case transfers[index] == s.current:
		s.current = nil
	default:
		s.stalled = slices.Delete(s.stalled, index, index+1)
	}
	if isOpen {
		s.stopAll()
		s.current, s.received = transfers[index], value.Interface().(*chunkBuffer)
	}
	return true
}

func (s *transferSet) listTransfers() []*transfer {
	transfers := slices.Clone(s.stalled)
	if s.current != nil {
		transfers = append(transfers, s.current)
	}
	return transfers
}

// stopAll returns once every response is closed.
func (s *transferSet) stopAll() {
	for _, t := range s.listTransfers() {
		t.stop()
	}
	*s = transferSet{}
}
