package flight

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const (
	childProcessVariable = "TEST_PANIC_IN_FETCH"
	panicMessage         = "injected fault in a fetch"
)

type panickingFetcher struct{}

func (panickingFetcher) StartFetch(*eventloop.Loop, *fetch.Goal, fetch.Receiver) fetch.Handle {
	panic(panicMessage)
}

// The fetch runs in a child process, because its panic ends that process.
func TestPanicInFetchFailsOnlyItsRequest(t *testing.T) {
	if os.Getenv(childProcessVariable) != "" {
		loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1})
		testsupport.RequireSuccess(t, err)
		defer loops.Close()
		table := NewTable(t.Context(), Options{Loops: loops, Fetcher: panickingFetcher{}})
		if _, _, err := table.FetchPrivately(t.Context(), *createGoal(1, 0, 1)); err == nil {
			t.Error("the fetch has succeeded, expected an error")
		}
		return
	}
	command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "1m")
	command.Env = append(os.Environ(), childProcessVariable+"=1")
	var violation error
	if output, err := command.CombinedOutput(); bytes.Contains(output, []byte("panic: "+panicMessage)) {
		violation = fmt.Errorf("the panic has ended the process: %w", err)
	} else if err != nil {
		t.Fatalf("err=%v output:\n%s", err, output)
	}
	knownbug.ExpectFailure(t, violation)
}
