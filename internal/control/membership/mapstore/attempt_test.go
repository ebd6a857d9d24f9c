package mapstore_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
)

func TestCatchUpFailsWithinOneFetchWhileNoMapCanBePersisted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootstrap, mountPoint := membershiptest.CreateMap(t, 5), filepath.Join(t.TempDir(), "absent")
		source, store := membershiptest.OpenStore(t, bootstrap), membershiptest.OpenStore(t, bootstrap, filepath.Join(mountPoint, "state"))
		caller, epoch := &peerCaller{respond: source.HandleRPC, delay: 80 * time.Millisecond}, advanceStore(t, source, 1)
		var requests sync.WaitGroup
		for range 20 {
			requests.Go(func() {
				startedAt := time.Now()
				if err := store.CatchUp(t.Context(), caller, "peer", epoch); err == nil || time.Since(startedAt) > caller.delay {
					t.Errorf("err=%v elapsed=%v, expected an error within delay=%v", err, time.Since(startedAt), caller.delay)
				}
			})
		}
		requests.Wait()

		if err := os.Mkdir(mountPoint, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if err := store.CatchUp(t.Context(), caller, "peer", epoch); err != nil {
			t.Fatalf("with a writable directory: err=%v", err)
		}
	})
}
