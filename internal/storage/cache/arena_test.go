package cache

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestInterruptedTruncationIsRepeated(t *testing.T) {
	descriptor, err := unix.MemfdCreate("coralreel-cache-test", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	created, callCount := &arena{descriptor: descriptor}, 0
	defer created.close()
	if err := created.mapFile(extentBytes, func(descriptor int, sizeBytes int64) error {
		if callCount++; callCount <= 2 {
			return unix.EINTR
		}
		return unix.Ftruncate(descriptor, sizeBytes)
	}); err != nil {
		t.Fatal(err)
	}
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil || status.Size != extentBytes {
		t.Fatalf("sizeBytes=%d err=%v, expected extentBytes=%d", status.Size, err, extentBytes)
	}
}
