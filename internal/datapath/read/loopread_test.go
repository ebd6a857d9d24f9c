package read

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

type errorReceiver struct{ err error }

func (receiver *errorReceiver) HandleChunk(_ *eventloop.Loop, _ cache.Chunk, _ *readtrace.Trace, err error) {
	receiver.err = err
}

// An HTTP handler recovers from a panic, which must therefore not interrupt a change of the shared flights.
func TestStartReadLeavesTheFetchToALaterTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1})
		testsupport.RequireSuccess(t, err)
		defer loops.Close()
		hasReturned := false
		reader := NewReader(t.Context(), Options{
			Network: peer.NewNetwork(t.Context(), 0, nil, nil),
			CheckServable: func(videoid.ID) error {
				if !hasReturned {
					t.Error("the read began inside StartRead")
				}
				return videoid.ErrDeleted
			},
		})
		var receiver errorReceiver
		loops.SelectLoop().Post(eventloop.TaskFunc(func(loop *eventloop.Loop) {
			reader.StartRead(loop, videoid.ID{}, &receiver)
			hasReturned = true
		}))
		synctest.Wait()
		if !errors.Is(receiver.err, videoid.ErrDeleted) {
			t.Errorf("err=%v, expected ErrDeleted", receiver.err)
		}
	})
}
