package cache

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// extentBytes is the address space of one extent: one huge page. Only the pages in use are committed.
const extentBytes = 2 << 20

// maxSpareCount covers one eviction, which can free a segment for each queue.
const maxSpareCount = 2

// extent is a page-aligned region of the arena.
type extent struct {
	arena  *arena
	offset int64
	data   []byte
	// isCommitted says that commitPages has run, or is about to.
	isCommitted bool
}

// arena allocates extents in a sparse, memory-mapped memfd, outside the Go heap.
// The caller serializes access.
type arena struct {
	descriptor  int
	reservation []byte // address space that contains memory
	memory      []byte // aligned to extentBytes
	nextOffset  int64
	freeOffsets []int64  // extents with no committed page
	spares      []extent // free extents that keep their pages, so that churn needs no system call
	spareBytes  int64
	usedCount   int
	isRetired   bool
}

func newArena(extentCount int64) (*arena, error) {
	descriptor, err := unix.MemfdCreate("coralreel-cache", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create cache memfd: %w", err)
	}
	created := &arena{descriptor: descriptor}
	if err := created.mapFile(int(extentCount*extentBytes), unix.Ftruncate); err != nil {
		created.close()
		return nil, fmt.Errorf("map cache memfd: sizeBytes=%d: %w", extentCount*extentBytes, err)
	}
	return created, nil
}

func (arena *arena) mapFile(sizeBytes int, truncateFile func(descriptor int, sizeBytes int64) error) (err error) {
	if err := fsutil.RetryOnEINTR(func() error { return truncateFile(arena.descriptor, int64(sizeBytes)) }); err != nil {
		return err
	}
	if arena.reservation, err = unix.Mmap(-1, 0, sizeBytes+extentBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return err
	}
	arena.memory = arena.reservation[extentBytes-uintptr(unsafe.Pointer(&arena.reservation[0]))%extentBytes:][:sizeBytes]
	if _, err := unix.MmapPtr(arena.descriptor, 0, unsafe.Pointer(&arena.memory[0]), uintptr(sizeBytes),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return err
	}
	// Only commitPages creates huge pages. One that spanned extents would be zeroed in place by a hole,
	// under the sockets that reference it. The call fails only on a kernel that has no huge pages.
	_ = unix.Madvise(arena.memory, unix.MADV_NOHUGEPAGE)
	return nil
}

// commitPages backs an extent with memory at once, which is cheaper than a fault per page. Its caller owns the
// extent's first byte, and others may write to the rest meanwhile.
// A full-size extent gets a huge page, from which sendfile is 1.6 times as fast. The calls are only
// advice: if one fails, the first write to each small page commits it.
func (target *extent) commitPages() {
	if len(target.data) == extentBytes {
		target.data[0] = 0 // The kernel collapses only a range that has a page.
		_ = unix.Madvise(target.data, unix.MADV_HUGEPAGE)
		_ = unix.Madvise(target.data, unix.MADV_COLLAPSE)
		_ = unix.Madvise(target.data, unix.MADV_NOHUGEPAGE)
	}
	_ = unix.Madvise(target.data, unix.MADV_POPULATE_WRITE)
}

// allocate returns an extent of sizeBytes, a multiple of the page size. The capacity check of the
// caller guarantees that one is free.
func (arena *arena) allocate(sizeBytes int64) (allocated extent) {
	arena.usedCount++
	if lastIndex := len(arena.spares) - 1; lastIndex >= 0 && int64(len(arena.spares[lastIndex].data)) == sizeBytes {
		return arena.takeSpare()
	}
	arena.limitSpares(0)
	if lastIndex := len(arena.freeOffsets) - 1; lastIndex >= 0 {
		allocated.offset, arena.freeOffsets = arena.freeOffsets[lastIndex], arena.freeOffsets[:lastIndex]
	} else {
		allocated.offset, arena.nextOffset = arena.nextOffset, arena.nextOffset+extentBytes
	}
	allocated.arena = arena
	allocated.data = arena.memory[allocated.offset : allocated.offset+sizeBytes]
	return allocated
}

func (arena *arena) takeSpare() (spare extent) {
	spare, arena.spares = arena.spares[len(arena.spares)-1], arena.spares[:len(arena.spares)-1]
	arena.spareBytes -= int64(len(spare.data))
	return spare
}

// free returns an extent. Unless canKeepPages is set, its next user gets new pages.
func (arena *arena) free(freed extent, canKeepPages bool) {
	arena.usedCount--
	if canKeepPages && !arena.isRetired && len(arena.spares) < maxSpareCount {
		arena.spares, arena.spareBytes = append(arena.spares, freed), arena.spareBytes+int64(len(freed.data))
	} else {
		arena.dropPages(freed.offset)
	}
	arena.closeIfUnused()
}

// retire ends the allocations from the arena, and unmaps it once its last extent is free.
func (arena *arena) retire() {
	arena.isRetired = true
	arena.limitSpares(0)
	arena.closeIfUnused()
}

func (arena *arena) closeIfUnused() {
	if arena.isRetired && arena.usedCount == 0 {
		arena.close()
	}
}

// limitSpares drops the pages of the latest spare extents, until at most limitBytes remain.
func (arena *arena) limitSpares(limitBytes int64) {
	for arena.spareBytes > max(limitBytes, 0) {
		arena.dropPages(arena.takeSpare().offset)
	}
}

// dropPages detaches the pages of a free extent from the file. A socket that references them keeps their contents.
func (arena *arena) dropPages(offset int64) {
	arena.freeOffsets = append(arena.freeOffsets, offset)
	err := fsutil.RetryOnEINTR(func() error {
		return unix.Fallocate(arena.descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, extentBytes)
	})
	if err != nil {
		panic(fmt.Sprintf("punch hole in cache memfd: offset=%d: %v", offset, err))
	}
}

// close unmaps the arena. It can fail only if nothing is mapped.
func (arena *arena) close() {
	_ = unix.Munmap(arena.reservation)
	_ = unix.Close(arena.descriptor)
}

func roundUpToPage(sizeBytes int64) int64 {
	pageBytes := int64(os.Getpagesize())
	return (sizeBytes + pageBytes - 1) / pageBytes * pageBytes
}
