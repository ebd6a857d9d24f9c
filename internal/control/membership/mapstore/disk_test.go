package mapstore_test

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

// TestLoadedMapSurvivesPowerLoss fails each fsync of an installation in turn, and restarts the process.
func TestLoadedMapSurvivesPowerLoss(t *testing.T) {
	bootstrapPath := membershiptest.WriteMap(t, membershiptest.CreateMap(t, 5))
	openStore := func(fileSystem vfs.FS) *mapstore.Store {
		store, err := mapstore.Open(mapstore.Options{
			BootstrapMapPath: bootstrapPath, Directories: []string{"/map"}, FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	for _, failingPath := range []string{"/map/cluster.map.tmp", "/map", "/"} {
		disk := diskmodel.New()
		store := openStore(disk)
		disk.InjectSyncError = func(path string) error {
			if path == failingPath {
				return syscall.EIO
			}
			return nil
		}
		if err := store.Install(membershiptest.AdvanceMap(store.GetMap())); !errors.Is(err, syscall.EIO) {
			t.Fatalf("failingPath=%s err=%v, expected EIO", failingPath, err)
		}
		disk.InjectSyncError = nil
		loadedEpoch := openStore(disk).GetMap().Epoch
		if durableEpoch := openStore(disk.CloneAfterPowerLoss()).GetMap().Epoch; durableEpoch != loadedEpoch {
			t.Errorf("failingPath=%s loadedEpoch=%d durableEpoch=%d", failingPath, loadedEpoch, durableEpoch)
		}
	}
}
