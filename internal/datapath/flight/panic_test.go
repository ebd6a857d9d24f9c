package flight

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// panickingFetcher panics once it is closed.
type panickingFetcher chan struct{}

func (fetcher panickingFetcher) StartFetch(*eventloop.Loop, *fetch.Goal, fetch.Receiver) fetch.Handle {
	<-fetcher
	panic("injected fault in a fetch")
}

func TestPanicInFetchFailsOnlyItsRequest(t *testing.T) {
	table, fetcher := newTestTable(t, 1, 0), make(panickingFetcher)
	table.options.Fetcher = fetcher
	close(fetcher)
	if _, _, err := table.FetchPrivately(t.Context(), *createGoal(1, 0, 1)); !errors.Is(err, fetch.ErrPanicked) {
		t.Errorf("err=%v, expected ErrPanicked", err)
	}
}

func TestFlightOfALeaderThatPanicsIsAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 2
		table, fetcher, goal := newTestTable(t, 1, 0), make(panickingFetcher), createGoal(1, 0, 1)
		table.options.Fetcher = fetcher
		errs := make(chan error)
		for range waiterCount {
			go func() { errs <- table.AwaitFlight(t.Context(), goal, &Waiter{End: 1}) }()
			synctest.Wait()
		}
		close(fetcher)
		for range waiterCount {
			if err := <-errs; !errors.Is(err, fetch.ErrPanicked) {
				t.Errorf("err=%v, expected ErrPanicked", err)
			}
		}
		if table.HasChunk(goal.Request.Range.ID, 0) {
			t.Error("the flight is still in the table")
		}
		table.options.Fetcher = table
		testsupport.RequireSuccess(t, table.AwaitFlight(t.Context(), goal, &Waiter{End: 1}))
	})
}
