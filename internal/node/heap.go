package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// paddingBytes is never written, so it takes no memory, but it lets that much more garbage accumulate between
	// collections. A node's own heap is a few MiB. See journal/one-data-path.md.
	paddingBytes = 32 << 20
	// hugeHeapBytes is the part of the heap that may use huge pages. The runtime prefers low addresses, so it is the busiest part.
	hugeHeapBytes = 256 << 20
)

// prepareHeap must run before the heap grows. The caller defers its result, which keeps the padding until then.
//
// Huge pages save 5% of the CPU time of small reads (journal/wake-ups.md). The kernel supplies each at its first use, and
// none is collapsed, which would stop the process.
func prepareHeap() (release func()) {
	padding := make([]byte, paddingBytes)
	// The advice outlasts this allocation, because the runtime never unmaps its heap. It fails only without huge pages.
	_ = unix.Madvise(make([]byte, hugeHeapBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return func() { runtime.KeepAlive(padding) }
}
