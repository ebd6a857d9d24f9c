package diskstore_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

// runForDiskErrnos covers blk_errors of Linux, apart from its two shortages, and the checksum errors of file systems.
func runForDiskErrnos(t *testing.T, run func(t *testing.T, errno syscall.Errno, IsRangeError bool)) {
	t.Parallel()
	for IsRangeError, errnos := range map[bool][]syscall.Errno{
		true: {
			unix.EIO, unix.ENODATA, unix.EILSEQ, unix.EREMOTEIO, unix.ETIMEDOUT, unix.ETIME,
			unix.EBADMSG, unix.EUCLEAN, unix.EBADE,
		},
		false: {
			unix.EOPNOTSUPP, unix.ENOLINK, unix.EBUSY, unix.EAGAIN, unix.ENODEV, unix.EREMCHG,
			unix.ETOOMANYREFS, unix.EOVERFLOW, unix.EINVAL,
		},
	} {
		for _, errno := range errnos {
			t.Run(unix.ErrnoName(errno), func(t *testing.T) { run(t, errno, IsRangeError) })
		}
	}
}

func TestOnlyRangeErrorIsBadSector(t *testing.T) {
	runForDiskErrnos(t, func(t *testing.T, errno syscall.Errno, IsRangeError bool) {
		for _, isDiskDead := range []bool{false, true} {
			disk, records := diskmodel.New(), storetest.NewRecords(0, 2, blobstore.KindFragment, 20_000)
			disk.BadSectorErrno = errno
			harness := newModelHarness(t, disk)
			storetest.PutRecords(t, harness, records...)
			path, offset := harness.LocateRecord(records[0].Key)
			disk.AddBadSector(path, offset+10_000)
			if isDiskDead {
				disk.SetDeadDirectory("/data/capacity")
			}
			err := harness.Verify(records[0].Key)
			if IsRangeError && !isDiskDead {
				storetest.ExpectError(t, err, blobstore.ErrCorrupt)
				storetest.ExpectRecords(t, harness, records[1])
				harness.expectFailedVolumeCount(0)
			} else {
				storetest.ExpectError(t, err, blobstore.ErrUnavailable)
				harness.expectFailedVolumeCount(1)
			}
		}
	})
}

func TestTransientReadErrorCostsNothing(t *testing.T) {
	runForDiskErrnos(t, func(t *testing.T, errno syscall.Errno, _ bool) {
		var shouldFail atomic.Bool
		harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && shouldFail.Swap(false) {
				return errno
			}
			return nil
		}))
		record := storetest.NewRecord(1, blobstore.KindFragment, 100)
		storetest.PutRecords(t, harness, record)
		shouldFail.Store(true)
		storetest.ExpectRecords(t, harness, record)
	})
}
