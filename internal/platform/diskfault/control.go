// Package diskfault injects disk faults into the nodes of a local cluster, without root.
//
// A node whose environment has ControlFileVariable maps that file into its memory and consults it
// before each file operation. `coralreel dev disk` writes to the same mapping, so a fault is in effect
// when the command returns, also for a paused node, and outlasts restarts. Only `coralreel dev` sets the
// variable: no setting, flag or request enables the injection.
package diskfault

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// ControlFileVariable is the environment variable with the path of a node's control file.
	ControlFileVariable = "DEVCLUSTER_DISK_FAULT_FILE"
	// MaxDiskCount bounds the disks of a node, one per volume: the fast ones, then the capacity ones.
	MaxDiskCount = 16
	// MaxBadSectorCount bounds Fault.BadSectors.
	MaxBadSectorCount = 16
	// SectorBytes is the size and the alignment of a bad sector.
	SectorBytes = 4096
)

// Kind is a type of fault.
type Kind uint32

// The kinds of fault.
const (
	KindHealthy     Kind = iota
	KindFull             // Only the space of the files that are removed and the holes that are punched from now on is available; a write beyond it returns ENOSPC.
	KindBadSectors       // A read of Fault.BadSectors returns EIO, ENODATA, EILSEQ or EBADMSG.
	KindWriteErrors      // Every write returns EIO.
	KindSyncErrors       // Every fsync returns EIO.
	KindDead             // Every operation returns EIO.
	KindSlow             // Every read, write and fsync takes Fault.Delay longer.
	KindStalled          // Every read, write and fsync blocks until the fault changes.
)

// ListKindNames returns the names of the kinds, in their order.
func ListKindNames() []string {
	return []string{"healthy", "full", "bad-sectors", "write-errors", "sync-errors", "dead", "slow", "stalled"}
}

// ParseKind returns the kind with the given name.
func ParseKind(name string) (Kind, error) {
	index := slices.Index(ListKindNames(), name)
	if index < 0 {
		return 0, fmt.Errorf("unknown disk fault %q: expected one of %s", name, strings.Join(ListKindNames(), ", "))
	}
	return Kind(index), nil
}

// Fault is the state of one disk.
type Fault struct {
	Kind       Kind
	Delay      time.Duration
	BadSectors []Sector
}

// Sector is the range of SectorBytes at Offset in a file.
type Sector struct {
	Inode  uint64
	Offset int64
}

// sharedDisk is the Fault of one disk as the control file stores it, in the machine's byte order.
type sharedDisk struct {
	kind           atomic.Uint32
	badSectorCount atomic.Uint32
	delay          atomic.Int64
	availableBytes atomic.Int64 // of a full disk
	badSectors     [MaxBadSectorCount]struct {
		inode  atomic.Uint64
		offset atomic.Int64
	}
}

func (disk *sharedDisk) getKind() Kind { return Kind(disk.kind.Load()) }

// Control is a mapped control file. It is safe for concurrent use.
type Control struct {
	mapping []byte
	disks   *[MaxDiskCount]sharedDisk
}

// OpenControl maps the file at path. An empty file is extended, and describes healthy disks.
func OpenControl(path string) (*Control, error) {
	const sizeBytes = unsafe.Sizeof([MaxDiskCount]sharedDisk{})
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("open the control file of disk faults: %w", err)
	}
	defer file.Close()
	truncateErr := file.Truncate(int64(sizeBytes))
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(truncateErr, err); err != nil {
		return nil, fmt.Errorf("map the control file of disk faults: path=%q: %w", path, err)
	}
	return &Control{mapping, (*[MaxDiskCount]sharedDisk)(unsafe.Pointer(&mapping[0]))}, nil
}

// SetFault replaces the fault of a disk.
func (c *Control) SetFault(diskIndex int, fault Fault) {
	disk := &c.disks[diskIndex]
	for index, sector := range fault.BadSectors {
		disk.badSectors[index].inode.Store(sector.Inode)
		disk.badSectors[index].offset.Store(sector.Offset)
	}
	disk.badSectorCount.Store(uint32(len(fault.BadSectors)))
	disk.delay.Store(int64(fault.Delay))
	disk.availableBytes.Store(0)
	disk.kind.Store(uint32(fault.Kind))
}

// Close unmaps the file. No file system that WrapFileSystem returned may be used afterwards.
func (c *Control) Close() error { return unix.Munmap(c.mapping) }
