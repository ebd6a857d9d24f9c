package diskstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const (
	probeInterval = 4 * time.Second
	// A probe that takes minRepeatLatency is repeated every repeatInterval, until probeCount have or one is quicker.
	minRepeatLatency = 20 * time.Millisecond
	repeatInterval   = 1500 * time.Millisecond
	// A disk's latency is the shortest of its last probeCount probes, so only a lasting delay raises it.
	probeCount = 4
	// probeFileName has one page of zeros, which nothing reads.
	probeFileName = "PROBE"
)

// diskProbe is the state of one disk's read probes, or of its write probes. It outlives a volume that fails and returns.
type diskProbe struct {
	latency   atomic.Int64 // in nanoseconds
	isRunning atomic.Bool  // The probe that has set it owns the other fields.
	latencies [probeCount]time.Duration
	page      []byte
}

// RunProbes reads one page from each disk and syncs another every probeInterval, until the store is closed. A dead,
// stalled or slow disk is then found on an idle node too, and the latencies of two disks are comparable whatever
// they cache or write. It also starts the passes of ordering.go, so that an idle volume needs no timer.
func (store *DiskStore) RunProbes() {
	for ; !store.isClosed.Load(); wait.SleepUntilTick(context.Background(), probeInterval) {
		for _, volume := range store.volumes.Load().listHealthy() {
			// They hold no lock of the store and no shared file, so no request waits for them on a stalled disk.
			go volume.runProbe(volume.readProbe, volume.probeRead)
			go volume.runProbe(volume.writeProbe, volume.probeWrite)
			if volume.isOrderingDue() {
				volume.maintenance.requestRun(0)
			}
		}
	}
}

func (volume *volume) runProbe(probe *diskProbe, operation func(page []byte)) {
	if !probe.isRunning.CompareAndSwap(false, true) {
		return
	}
	defer probe.isRunning.Store(false)
	if probe == volume.readProbe {
		defer volume.failIfFilesAdded()
		defer volume.failIfReplaced() // Afterwards, so that it does not delay the finding of a slow disk.
	}
	for ; !volume.isStoreClosed.Load(); time.Sleep(repeatInterval - probe.latencies[0]) {
		copy(probe.latencies[1:], probe.latencies[:])
		startedAt := time.Now()
		operation(probe.page)
		probe.latencies[0] = time.Since(startedAt)
		shortest := slices.Min(probe.latencies[:])
		if probe.latency.Store(int64(shortest)); probe.latencies[0] < minRepeatLatency || shortest >= minRepeatLatency {
			return
		}
	}
}

func newAlignedPage() []byte {
	return volumedir.AlignToPage(make([]byte, 2*volumedir.PageBytes))[:volumedir.PageBytes]
}

// probeRead fails the volume only if its identity file is unreadable too, twice. One segment may have a bad
// sector, or may just have been compacted.
func (volume *volume) probeRead(page []byte) {
	name, offset := volumedir.IdentityFileName, int64(0)
	if number, sizeBytes := volume.index.drawSegment(); sizeBytes > 0 {
		name, offset = volumedir.FileName{Number: number}.String(), rand.N(sizeBytes) // A random position misses the drive's own cache.
	}
	if volume.ReadPageDirectly(name, offset, page) != nil && volume.badSectors.ProbeDisk() != nil {
		if err := volume.badSectors.ProbeDisk(); err != nil {
			_ = volume.handleError(fmt.Errorf("probe the disk: %w", err)) // It is logged.
		}
	}
}

// probeWrite fails the volume if the write also fails in a new file, because the old one may have a bad sector. It leaves
// a shortage to the next write of a record.
func (volume *volume) probeWrite(page []byte) {
	if volume.CheckExists(volumedir.IdentityFileName) != nil || volume.space.ballast.isReleased.Load() {
		return // A wiped directory stays untouched, and the ballast's space is for deletes.
	}
	if err := volume.writeProbeFile(page); err == nil || volumedir.IsShortage(err) {
		return
	}
	if err := errors.Join(volume.RemoveFile(probeFileName), volume.writeProbeFile(page)); err != nil && !volumedir.IsShortage(err) {
		_ = volume.markFailed(fmt.Errorf("probe the disk with a write: %w", err)) // It is logged.
	}
}

func (volume *volume) writeProbeFile(page []byte) error {
	file, err := volume.FileSystem.OpenReadWrite(volume.GetPath(probeFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer volumedir.CloseQuietly(file)
	if _, err := file.WriteAt(page, 0); err != nil {
		return err
	}
	return file.SyncData()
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
