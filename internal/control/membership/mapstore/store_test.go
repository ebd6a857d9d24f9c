package mapstore_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// peerCaller answers after delay with respond. The peer "paused" never answers.
type peerCaller struct {
	respond               func(rpc.Incoming) ([]byte, error)
	delay                 time.Duration
	callCount, totalBytes atomic.Int64
}

func (c *peerCaller) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	if request.Peer == "paused" {
		time.AfterFunc(request.Timeout, func() { done(rpc.Response{Err: rpc.ErrTimeout}) })
		return func() {}
	}
	body, err := c.respond(rpc.Incoming{Method: request.Method, Body: request.Body})
	c.callCount.Add(1)
	c.totalBytes.Add(int64(len(body)))
	time.AfterFunc(c.delay, func() { done(rpc.Response{Body: body, Err: err}) })
	return func() {}
}

func (*peerCaller) GetHealth(string) health.State     { return health.Responsive }
func (*peerCaller) GetRoundTrip(string) time.Duration { return 0 }

func advanceStore(t testing.TB, store *mapstore.Store, changeCount int) clustermap.Epoch {
	t.Helper()
	for range changeCount {
		if err := store.Install(membershiptest.AdvanceMap(store.GetMap())); err != nil {
			t.Fatal(err)
		}
	}
	return store.GetMap().Epoch
}

func TestNewestValidCopyWins(t *testing.T) {
	bootstrap, first, second := membershiptest.CreateMap(t, 5), t.TempDir(), t.TempDir()
	unmounted := filepath.Join(t.TempDir(), "absent", "state")
	advanceStore(t, membershiptest.OpenStore(t, bootstrap, first, unmounted, second), 1)
	expectedEpoch := advanceStore(t, membershiptest.OpenStore(t, bootstrap, second), 1)
	if epoch := membershiptest.OpenStore(t, bootstrap, first, second).GetMap().Epoch; epoch != expectedEpoch {
		t.Fatalf("epoch=%d, expectedEpoch=%d", epoch, expectedEpoch)
	}
	if err := os.Truncate(filepath.Join(second, mapstore.FileName), 100); err != nil {
		t.Fatal(err)
	}
	if epoch := membershiptest.OpenStore(t, bootstrap, first, second).GetMap().Epoch; epoch != expectedEpoch-1 {
		t.Fatalf("with a torn copy: epoch=%d, expectedEpoch=%d", epoch, expectedEpoch-1)
	}
}

func TestForeignDirectoryIsNeitherUsedNorWritten(t *testing.T) {
	bootstrap, foreignDirectory := membershiptest.CreateMap(t, 5), t.TempDir()
	foreign := bootstrap.Clone()
	foreign.ClusterID, foreign.Epoch = "other", 100
	if err := mapstore.WriteFile(foreignDirectory, mapstore.FileName, foreign.Encode()); err != nil {
		t.Fatal(err)
	}
	store := membershiptest.OpenStore(t, bootstrap, foreignDirectory, t.TempDir())
	if err := store.Install(foreign); err == nil || advanceStore(t, store, 1) != bootstrap.Epoch+1 {
		t.Fatalf("the store used the map of another cluster: err=%v", err)
	}
	if persisted, err := mapstore.ReadMapFile(filepath.Join(foreignDirectory, mapstore.FileName)); err != nil || persisted.ClusterID != "other" {
		t.Fatalf("the store overwrote the map of another cluster: err=%v", err)
	}
}

func TestUnpersistedOrOlderMapIsNotInstalled(t *testing.T) {
	older := membershiptest.CreateMap(t, 5)
	current := membershiptest.AdvanceMap(older)
	store := membershiptest.OpenStore(t, current, filepath.Join(t.TempDir(), "absent", "state"))
	store.Subscribe(func(next *clustermap.Map) { t.Errorf("notified of epoch=%d", next.Epoch) })
	if store.Install(older) != nil || store.Install(membershiptest.AdvanceMap(current)) == nil || store.GetMap().Epoch != current.Epoch {
		t.Fatalf("epoch=%d, expectedEpoch=%d", store.GetMap().Epoch, current.Epoch)
	}
}

func TestWithMapDelaysInstallation(t *testing.T) {
	store := membershiptest.OpenStore(t, membershiptest.CreateMap(t, 5))
	var installer sync.WaitGroup
	err := store.WithMap(func(current *clustermap.Map) error {
		installer.Go(func() { advanceStore(t, store, 1) })
		for len(store.EncodeUpdate(current.Epoch)) == 1 { // The history advances just before the map.
			time.Sleep(time.Millisecond)
		}
		time.Sleep(20 * time.Millisecond)
		if store.GetMap() != current {
			t.Error("a map was installed during WithMap")
		}
		return nil
	})
	if installer.Wait(); err != nil || store.GetMap().Epoch != 2 {
		t.Fatalf("epoch=%d err=%v", store.GetMap().Epoch, err)
	}
}

func TestCatchUpUsesDeltasWhileTheHistoryReaches(t *testing.T) {
	bootstrap := membershiptest.CreateMap(t, 30)
	for changeCount, expectsDeltas := range map[int]bool{1: true, 5: true, 40: false} {
		source, store := membershiptest.OpenStore(t, bootstrap), membershiptest.OpenStore(t, bootstrap)
		caller := &peerCaller{respond: source.HandleRPC}
		if err := store.CatchUp(t.Context(), caller, "peer", advanceStore(t, source, changeCount)); err != nil || !bytes.Equal(store.GetMap().Encode(), source.GetMap().Encode()) {
			t.Fatalf("changeCount=%d: err=%v", changeCount, err)
		}
		if sentBytes, mapBytes := caller.totalBytes.Load(), int64(len(bootstrap.Encode())); (sentBytes < mapBytes/2) != expectsDeltas {
			t.Errorf("changeCount=%d: sentBytes=%d mapBytes=%d", changeCount, sentBytes, mapBytes)
		}
	}
}

func TestCatchUpFetchesTheCompleteMapIfADeltaDoesNotApply(t *testing.T) {
	bootstrap := membershiptest.CreateMap(t, 30)
	source, store := membershiptest.OpenStore(t, bootstrap), membershiptest.OpenStore(t, bootstrap)
	caller := &peerCaller{}
	caller.respond = func(incoming rpc.Incoming) ([]byte, error) {
		update, err := source.HandleRPC(incoming)
		if caller.callCount.Load() == 0 {
			update[len(update)/2] ^= 1
		}
		return update, err
	}
	err := store.CatchUp(t.Context(), caller, "peer", advanceStore(t, source, 1))
	if err != nil || caller.callCount.Load() != 2 || !bytes.Equal(store.GetMap().Encode(), source.GetMap().Encode()) {
		t.Fatalf("callCount=%d err=%v", caller.callCount.Load(), err)
	}
}

func TestCatchUpCoalescesAndBypassesAPausedPeer(t *testing.T) {
	bootstrap := membershiptest.CreateMap(t, 5)
	source, store := membershiptest.OpenStore(t, bootstrap), membershiptest.OpenStore(t, bootstrap)
	epoch := advanceStore(t, source, 1)
	synctest.Test(t, func(t *testing.T) {
		caller, startedAt := &peerCaller{respond: source.HandleRPC, delay: 80 * time.Millisecond}, time.Now()
		var paused, callers sync.WaitGroup
		paused.Go(func() { _ = store.CatchUp(t.Context(), caller, "paused", epoch) })
		defer paused.Wait()
		synctest.Wait()
		for _, peer := range "abcdefghijklmnop" {
			callers.Go(func() {
				if err := store.CatchUp(t.Context(), caller, string(peer), epoch); err != nil {
					t.Error(err)
				}
			})
		}
		if callers.Wait(); caller.callCount.Load() != 1 || time.Since(startedAt) > time.Second {
			t.Errorf("callCount=%d after simulatedTime=%s", caller.callCount.Load(), time.Since(startedAt))
		}
		if err := store.CatchUp(t.Context(), caller, "a", epoch+1); err == nil {
			t.Error("a peer that lacks the epoch caused no error")
		}
	})
}

func FuzzMapUpdate(f *testing.F) {
	bootstrap := membershiptest.CreateMap(f, 3)
	source := membershiptest.OpenStore(f, bootstrap)
	advanceStore(f, source, 2)
	for baseEpoch := range clustermap.Epoch(4) {
		f.Add(source.EncodeUpdate(baseEpoch))
	}
	f.Fuzz(func(t *testing.T, update []byte) {
		store := membershiptest.OpenStore(t, bootstrap)
		err := store.CatchUp(t.Context(), &peerCaller{respond: func(rpc.Incoming) ([]byte, error) { return update, nil }}, "peer", bootstrap.Epoch+1)
		if installed := store.GetMap(); installed.Validate() != nil || (err == nil) != (installed.Epoch > bootstrap.Epoch) {
			t.Fatalf("epoch=%d err=%v", installed.Epoch, err)
		}
	})
}
