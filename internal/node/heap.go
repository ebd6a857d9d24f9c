package node

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// paddingBytes is never written, so it takes no memory, but it lets that much more garbage accumulate between
	// collections. A node's own heap is a few MiB. See journal/one-data-path.md.
	paddingBytes = 32 << 20
	// hugeHeapBytes is the part of the heap that may use huge pages. The runtime prefers low addresses, so it is the busiest part.
	hugeHeapBytes = 256 << 20
	// initialHeapBytes covers what the runtime and the packages' initializers have allocated below the padding.
	initialHeapBytes = 16 << 20
	hugePageBytes    = 2 << 20
)

// prepareHeap must run before the heap grows. The caller defers its result, which keeps the padding until then.
//
// Huge pages save 5% of the CPU time of small reads (journal/wake-ups.md). The kernel supplies each at its first use. None
// is collapsed while the node serves, because that stops the process.
func prepareHeap() (release func()) {
	padding := make([]byte, paddingBytes)
	// The advice outlasts this allocation, because the runtime never unmaps its heap. It fails only without huge pages.
	_ = unix.Madvise(make([]byte, hugeHeapBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	collapseInitialHeap(uintptr(unsafe.Pointer(&padding[0])))
	return func() { runtime.KeepAlive(padding) }
}

// collapseInitialHeap moves the heap up to end to huge pages. The runtime reuses those addresses first, and keeps its
// processors there, so that saves another 2 to 4% (journal/peer-side-of-reads.md).
func collapseInitialHeap(end uintptr) {
	lastPage := end &^ (hugePageBytes - 1)
	for page := lastPage - initialHeapBytes; page <= lastPage; page += hugePageBytes {
		// Neither advice changes any bytes. Both fail for an address outside the heap, and the second before Linux 6.1.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE)
	}
}
