package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestFormatEmptyTreatsEveryEmptyDirectoryAsLostDisk(t *testing.T) {
	fastDirectory, capacityDirectory := t.TempDir(), t.TempDir()
	configuration := config.Default()
	configuration.MapFile = membershiptest.WriteMap(t, membershiptest.CreateMap(t, 3))
	configuration.Storage.FastDirectories = []string{fastDirectory}
	configuration.Storage.CapacityDirectories = []string{capacityDirectory}
	// startNode checks whether the node claims to have lost no write, and leaves it with that claim.
	startNode := func(situation string, expectsClaim bool) {
		process := &process{configuration: configuration, logger: slog.New(slog.DiscardHandler), metrics: prometheus.NewRegistry()}
		store, err := process.openStore(RunOptions{FormatEmpty: true})
		testsupport.RequireSuccess(t, err)
		incomplete, err := store.GetValue(blobstore.IncompleteValueName)
		testsupport.RequireSuccess(t, err)
		if groups, err := store.GetValue("groups"); err != nil || (groups != nil && incomplete == nil) != expectsClaim {
			t.Errorf("%s: groups=%q err=%v expectsClaim=%t", situation, groups, err, expectsClaim)
		}
		testsupport.RequireSuccess(t, localstore.MarkNew(store))
		testsupport.RequireSuccess(t, store.Close())
	}
	startNode("first start", false)
	startNode("restart", true)
	testsupport.RequireSuccess(t, os.RemoveAll(capacityDirectory))
	startNode("lost disk", false)
	testsupport.RequireSuccess(t, os.Remove(filepath.Join(fastDirectory, "IDENTITY")))
	startNode("damaged disk", false)
}
