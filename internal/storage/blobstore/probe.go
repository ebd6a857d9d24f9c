package blobstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	probeInterval = 4 * time.Second
	// A probe that takes minRepeatLatency is repeated every repeatInterval, until probeCount have or one is quicker.
	minRepeatLatency = 20 * time.Millisecond
	repeatInterval   = 1500 * time.Millisecond
	// A disk's read latency is the shortest of its last probeCount probes, so only a lasting delay raises it.
	probeCount = 4
)

// diskProbe is the state of one disk's probes. It outlives a volume that fails and returns.
type diskProbe struct {
	latency   atomic.Int64 // in nanoseconds
	isRunning atomic.Bool  // The probe that has set it owns the other fields.
	latencies [probeCount]time.Duration
	page      []byte
}

// RunProbes reads one page from each disk every probeInterval, until the store is closed. A dead, stalled or slow
// disk is then found on an idle node too, and the latencies of two disks are comparable whatever is cached.
func (store *DiskStore) RunProbes() {
	for ; !store.isClosed.Load(); wait.SleepUntilTick(context.Background(), probeInterval) {
		for _, volume := range store.volumes.Load().listHealthy() {
			if volume.probe.isRunning.CompareAndSwap(false, true) {
				go volume.runProbe() // It holds no lock and no shared file, so nothing waits for it on a stalled disk.
			}
		}
	}
}

func (volume *volume) runProbe() {
	probe := volume.probe
	defer probe.isRunning.Store(false)
	volume.failIfReplaced()
	for ; !volume.isStoreClosed.Load(); time.Sleep(repeatInterval - probe.latencies[0]) {
		copy(probe.latencies[1:], probe.latencies[:])
		probe.latencies[0] = volume.probeLatency(probe.page)
		shortest := slices.Min(probe.latencies[:])
		if probe.latency.Store(int64(shortest)); probe.latencies[0] < minRepeatLatency || shortest >= minRepeatLatency {
			return
		}
	}
}

func newAlignedPage() []byte { return alignToPage(make([]byte, 2*pageBytes))[:pageBytes] }

// probeLatency fails the volume only if its identity file is unreadable too, twice. One segment may have a bad
// sector, or may just have been compacted.
func (volume *volume) probeLatency(page []byte) time.Duration {
	name, offset := identityFileName, int64(0)
	if number, sizeBytes := volume.index.drawSegment(); sizeBytes > 0 {
		name, offset = fileName{number: number}.String(), rand.N(sizeBytes) // A random position misses the drive's own cache.
	}
	startedAt := time.Now()
	if volume.readPageDirectly(name, offset, page) != nil && volume.badSectors.probeDisk() != nil {
		if err := volume.badSectors.probeDisk(); err != nil {
			_ = volume.handleError(fmt.Errorf("probe the disk: %w", err)) // It is logged.
		}
	}
	return time.Since(startedAt)
}

// drawSegment returns any segment that has live records, or zeros.
func (index *index) drawSegment() (number uint32, sizeBytes int64) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	for number, segment := range index.segments {
		if !segment.isRemoved && segment.LiveBytes > 0 {
			return number, segment.SizeBytes
		}
	}
	return 0, 0
}

// readPageDirectly reads, past the page cache, the first page from offset on that is not a hole.
func (directory directory) readPageDirectly(name string, offset int64, page []byte) error {
	file, err := directory.fileSystem.Open(directory.getPath(name))
	if err != nil {
		return err
	}
	defer closeQuietly(file)
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)                 // Only a file system without a disk refuses it.
		_, _ = unix.Seek(int(descriptor), offset/pageBytes*pageBytes, unix.SEEK_DATA) // If only holes follow, it stays at 0.
	}
	if _, err := file.Read(page); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
