package mapstore_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/diskfault"
)

// nodeDisk is the only directory of a node's map.
type nodeDisk struct {
	*diskfault.Control
	t         *testing.T
	directory string
	options   mapstore.Options
}

func newNodeDisk(t *testing.T) nodeDisk {
	controlPath := filepath.Join(t.TempDir(), "faults")
	if err := os.WriteFile(controlPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	control, err := diskfault.OpenControl(controlPath)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = control.Close() })
	directories := []string{t.TempDir()}
	return nodeDisk{Control: control, t: t, directory: directories[0], options: mapstore.Options{
		BootstrapMapPath: membershiptest.WriteMap(t, membershiptest.CreateMap(t, 5)), Directories: directories,
		IsPersistenceOptional: func(*clustermap.Map) bool { return true },
		FileSystem:            control.WrapFileSystem(vfs.Default, directories), Logger: slog.New(slog.DiscardHandler),
	}}
}

func (disk nodeDisk) openStore(expectedEpoch clustermap.Epoch) *mapstore.Store {
	disk.t.Helper()
	store, err := mapstore.Open(disk.options)
	if err != nil {
		disk.t.Fatal(err)
	}
	if epoch := store.GetMap().Epoch; epoch != expectedEpoch {
		disk.t.Fatalf("loadedEpoch=%d expectedEpoch=%d", epoch, expectedEpoch)
	}
	return store
}

func TestFullDiskPersistsEveryMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newNodeDisk(t)
		store := disk.openStore(1)
		store.RepeatFailedWrites()
		synctest.Wait()
		for range 5 {
			disk.SetFault(0, diskfault.Fault{Kind: diskfault.KindFull}) // Other files take whatever was freed.
			store = disk.openStore(advanceStore(t, store, 1))
		}
		// A torn write costs only its own map.
		if err := os.Truncate(filepath.Join(disk.directory, "reserve-1.v1"), 100); err != nil {
			t.Fatal(err)
		}
		store = disk.openStore(5)
		disk.SetFault(0, diskfault.Fault{})
		disk.openStore(advanceStore(t, store, 2))
	})
}

func TestMapIsFollowedWhileNoDiskTakesIt(t *testing.T) {
	for _, kind := range []diskfault.Kind{diskfault.KindFull, diskfault.KindWriteErrors, diskfault.KindStalled} {
		synctest.Test(t, func(t *testing.T) {
			disk := newNodeDisk(t)
			store := disk.openStore(1)
			disk.SetFault(0, diskfault.Fault{Kind: kind})
			startedAt := time.Now()
			if epoch := advanceStore(t, store, 3); epoch != 4 || store.GetDurableEpoch() != 1 || time.Since(startedAt) > 2*time.Second {
				t.Errorf("kind=%d: epoch=%d durableEpoch=%d elapsed=%v", kind, epoch, store.GetDurableEpoch(), time.Since(startedAt))
			}
			disk.SetFault(0, diskfault.Fault{})
			for range 10 {
				store.RepeatFailedWrites()
				time.Sleep(time.Second)
			}
			if disk.openStore(4); store.GetDurableEpoch() != 4 {
				t.Errorf("kind=%d: durableEpoch=%d after the fault, expected 4", kind, store.GetDurableEpoch())
			}
		})
	}
}

func FuzzReserveFile(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Add([]byte{0, 0})
	f.Fuzz(func(t *testing.T, content []byte) {
		disk := newNodeDisk(t)
		if err := os.WriteFile(filepath.Join(disk.directory, "reserve-0.v1"), content, 0o600); err != nil {
			t.Fatal(err)
		}
		disk.openStore(1)
	})
}

// The map does not change after the replacement, so only the repetition can write it.
func TestDiskThatIsReplacedInRunningNodeGetsMapAndReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newNodeDisk(t)
		var listed []string
		disk.options.ListDirectories = func() []string { return listed }
		store := disk.openStore(1)
		runHeartbeat := func(directories ...string) {
			listed = directories
			time.Sleep(time.Minute)
			store.RepeatFailedWrites()
			synctest.Wait()
		}
		runHeartbeat(disk.directory)
		epoch := advanceStore(t, store, 1)
		runHeartbeat()
		if err := os.RemoveAll(disk.directory); err != nil {
			t.Fatal(err)
		}
		runHeartbeat(disk.directory)
		disk.openStore(epoch)
		disk.SetFault(0, diskfault.Fault{Kind: diskfault.KindFull})
		disk.openStore(advanceStore(t, store, 1))
	})
}
