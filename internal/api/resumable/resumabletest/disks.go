// Package resumabletest has a disk in memory for the tests of resumable uploads.
package resumabletest

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Directory has the files of the uploads.
const Directory = "/uploads"

// Disk implements resumable.Disks with one volume.
type Disk struct {
	Memory *vfs.MemFS
	// Inject, if it is set before the disk's first use, precedes each file operation, and can fail it.
	Inject        func(errorfs.Op) error
	IsFull        atomic.Bool
	ReservedBytes atomic.Int64
}

// NewDisk returns an empty disk whose Memory has CrashClone.
func NewDisk() *Disk { return &Disk{Memory: vfs.NewCrashableMem()} }

// GetFileSystem implements resumable.Disks.
func (disk *Disk) GetFileSystem() vfs.FS {
	if disk.Inject == nil {
		return disk.Memory
	}
	return errorfs.Wrap(disk.Memory, errorfs.InjectorFunc(disk.Inject))
}

// ListHealthyDirectories implements resumable.Disks.
func (disk *Disk) ListHealthyDirectories() []string { return []string{"/"} }

// HasOpeningVolume implements resumable.Disks.
func (disk *Disk) HasOpeningVolume() bool { return false }

// ReserveFileBytes implements resumable.Disks.
func (disk *Disk) ReserveFileBytes(_ string, byteCount int64, exists bool) (func(), error) {
	if disk.IsFull.Load() && !exists {
		return nil, blobstore.ErrFull
	}
	disk.ReservedBytes.Add(byteCount)
	return func() { disk.ReservedBytes.Add(-byteCount) }, nil
}

// CheckFileBytes implements resumable.Disks.
func (disk *Disk) CheckFileBytes(string, int64) error {
	if disk.IsFull.Load() {
		return blobstore.ErrFull
	}
	return nil
}

// ListFiles returns the names in Directory that end with suffix.
func (disk *Disk) ListFiles(t testing.TB, suffix string) (matches []string) {
	names, err := disk.Memory.List(Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			matches = append(matches, name)
		}
	}
	return matches
}
