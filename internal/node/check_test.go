package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCheckComparesVolumesWithMapFile(t *testing.T) {
	directory, configuration, bootstrapMap := t.TempDir(), config.Default(), placementtest.CreateMap(t, 3, 3)
	configuration.Name, configuration.MapFile = "east-0", filepath.Join(directory, "bootstrap.map")
	configuration.Storage.FastDirectories = []string{filepath.Join(directory, "unmounted")}
	configuration.Storage.CapacityDirectories = []string{filepath.Join(directory, "capacity")}
	expectResult := func(clusterID string, options RunOptions, expectedErr error) {
		t.Helper()
		written := bootstrapMap.Clone()
		written.ClusterID = clusterID
		testsupport.RequireSuccess(t, os.WriteFile(configuration.MapFile, written.Encode(), 0o600))
		if err := checkStorage(configuration, options); !errors.Is(err, expectedErr) {
			t.Errorf("clusterID=%s options=%+v err=%v expectedErr=%v", clusterID, options, err, expectedErr)
		}
	}
	expectResult("own", RunOptions{Initialize: true}, nil)
	expectResult("own", RunOptions{}, blobstore.ErrUnformatted)
	_, err := diskstore.Format(diskstore.Options{
		CapacityDirectories: configuration.Storage.CapacityDirectories, ClusterID: "own", NodeName: configuration.Name, AllowsAnyFileSystem: true,
	})
	testsupport.RequireSuccess(t, err)
	expectResult("own", RunOptions{}, nil)
	expectResult("other", RunOptions{}, blobstore.ErrForeign)
}
