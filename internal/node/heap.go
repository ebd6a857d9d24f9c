package node

import (
	"context"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// ballastBytes lets that much more garbage accumulate between collections: a node's own heap is a
	// few MiB, and one range is 4 MiB. See journal/real-size.md.
	ballastBytes = 32 << 20
	// hugePageHeapBytes covers the usual heap, garbage included.
	hugePageHeapBytes = 96 << 20
	// minHugePageReadRate is the reads per second from which huge pages gain more than their slow faults cost.
	minHugePageReadRate = 200
)

// heap describes the Go heap of a node. It must stay reachable.
type heap struct {
	ballast []byte
	// nextAddress starts a free range of hugePageHeapBytes, from which the runtime allocates next and which it never unmaps.
	nextAddress uintptr
}

// prepareHeap allocates two slices that are never written, and so take no memory, and frees the second.
func prepareHeap() *heap {
	prepared := &heap{ballast: make([]byte, ballastBytes)}
	prepared.nextAddress = uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, hugePageHeapBytes))))
	runtime.GC()
	return prepared
}

// useHugePagesWhenBusy waits for reads, and then moves the heap to huge pages, which shortens the page
// walk of every cache miss (journal/read-path.md). A kernel that has none refuses the advice.
func (heap *heap) useHugePagesWhenBusy(ctx context.Context, getReadRate func() int64) {
	for getReadRate() < minHugePageReadRate {
		if !wait.Sleep(ctx, 2*time.Second) {
			return
		}
	}
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, heap.nextAddress, hugePageHeapBytes, advice)
	}
}
