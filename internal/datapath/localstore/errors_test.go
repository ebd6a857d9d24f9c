package localstore

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestDescriptorShortageIsNoDiskFailure(t *testing.T) {
	var isExhausted atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isExhausted.Load() && operation.Kind == errorfs.OpCreate {
			return &os.PathError{Op: "open", Path: operation.Path, Err: syscall.EMFILE}
		}
		return nil
	}))
	options := diskstore.Options{CapacityDirectories: []string{"/data"}, ClusterID: "cluster", NodeName: "node", FileSystem: fileSystem}
	_, err := diskstore.Format(options)
	storetest.ExpectError(t, err, nil)
	blobs, err := diskstore.Open(options)
	storetest.ExpectError(t, err, nil)
	defer func() { storetest.ExpectError(t, blobs.Close(), nil) }()
	local := openStore(t, blobs, placementtest.CreateMap(t, 3, 3))
	isExhausted.Store(true)
	defer isExhausted.Store(false)
	_, err = local.StageReplica(blobstore.StageOptions{IsInterruptible: true})
	if status := wire.GetStatus(err); status.String() != "out_of_resources" {
		t.Errorf("status=%v err=%v, expected out_of_resources", status, err)
	}
}
