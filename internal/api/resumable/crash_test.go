package resumable

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/api/resumable/resumabletest"
)

// stepFault injects one fault at a numbered file operation or effect on the cluster.
type stepFault struct {
	mutex      sync.Mutex
	stepCount  int
	faultStep  int
	takeImage  func() *vfs.MemFS // It is nil if the step only fails.
	crashImage *vfs.MemFS
}

// inject fails every step from the crash on.
func (fault *stepFault) inject(string) error {
	fault.mutex.Lock()
	defer fault.mutex.Unlock()
	if fault.stepCount++; fault.stepCount == fault.faultStep && fault.takeImage != nil {
		fault.crashImage = fault.takeImage()
	}
	if fault.stepCount == fault.faultStep || fault.crashImage != nil {
		return syscall.ENOSPC
	}
	return nil
}

// runWithFault reports false if the upload has fewer steps than faultStep. unsyncedPercent is -1 for a failure without a crash.
func runWithFault(t *testing.T, faultStep, unsyncedPercent int, restartsTransfer bool) (isInjected bool) {
	runHarness(t, func(h *harness) {
		fault, memory := &stepFault{faultStep: faultStep}, h.disk.Memory
		if unsyncedPercent >= 0 {
			fault.takeImage = func() *vfs.MemFS {
				return memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(uint64(faultStep), 0))})
			}
		}
		h.restartsTransfer = restartsTransfer
		h.disk = &resumabletest.Disk{Memory: memory, Inject: func(errorfs.Op) error { return fault.inject("") }}
		h.startWithInjector(fault.inject)
		h.create()
		h.patch(0, 100_000)
		revealedID := h.resume()
		h.sleep(time.Minute)
		h.service.Close()
		if isInjected = fault.stepCount >= faultStep; fault.crashImage != nil {
			memory = fault.crashImage
		}
		h.disk = &resumabletest.Disk{Memory: memory}
		h.start()
		h.sleep(time.Minute)
		if len(h.videos) > 0 { // The client may never return.
			h.expectVideo(h.inspect().VideoID)
		}
		id := h.resume()
		if revealedID != "" && id != revealedID {
			h.Errorf("id=%q, but the client has seen revealedID=%s", id, revealedID)
		}
		h.sleep(time.Minute)
		h.expectVideo(id)
		h.sleep(testLifetime)
		h.expectNoFiles("")
	})
	return isInjected
}

func TestFaultAtEveryStep(t *testing.T) {
	for name, unsyncedPercent := range map[string]int{"failure": -1, "kill": 100, "power loss": 0, "partial power loss": 50} {
		for _, restartsTransfer := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/restartsTransfer=%t", name, restartsTransfer), func(t *testing.T) {
				t.Parallel()
				faultStep := 1
				for runWithFault(t, faultStep, unsyncedPercent, restartsTransfer) && !t.Failed() {
					faultStep++
				}
				if t.Logf("faultStep=%d", faultStep); faultStep < 40 {
					t.Error("the upload has too few steps")
				}
			})
		}
	}
}

// A restored disk does not know that its ID was revealed, and must neither delete the video nor bring a deleted one back.
func TestOldDiskKeepsTheRevealedID(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runHarness(t, func(h *harness) {
			var image *vfs.MemFS
			h.startWithInjector(func(step string) error {
				if step == "before seal" {
					image = h.disk.Memory.CrashClone(vfs.CrashCloneCfg{})
				}
				return nil
			})
			id := h.resume()
			h.sleep(2 * testLifetime)
			for storedID := range h.videos {
				if h.deletedIDs[storedID] = isDeleted; isDeleted {
					delete(h.videos, storedID)
				}
			}
			h.disk = &resumabletest.Disk{Memory: image}
			h.failStep("before import")
			h.start()
			h.sleep(time.Hour)
			h.failStep("")
			h.sleep(time.Hour)
			if h.issuedCount != 1 || isDeleted && len(h.videos) > 0 {
				h.Errorf("issuedCount=%d videoCount=%d", h.issuedCount, len(h.videos))
			}
			if isDeleted {
				h.expectStatus(h.inspect(), http.StatusNotFound)
				h.expectNoFiles(dataSuffix)
			} else if actualID := h.inspect().VideoID; actualID != id {
				h.Errorf("id=%q expectedID=%s", actualID, id)
			} else {
				h.expectVideo(id)
			}
		})
	}
}

// The image has the ID of a completion that fails afterwards, so the cluster has deleted it, and has no video.
func TestOldDiskAcknowledgesNoWithdrawnID(t *testing.T) {
	runHarness(t, func(h *harness) {
		var image *vfs.MemFS
		h.startWithInjector(func(step string) error {
			if step != "before seal" {
				return nil
			}
			if image == nil {
				image = h.disk.Memory.CrashClone(vfs.CrashCloneCfg{})
			}
			return errInjected
		})
		h.resume()
		if h.sleep(time.Minute); len(h.deletedIDs) == 0 {
			h.Fatal("no ID was withdrawn")
		}
		h.disk = &resumabletest.Disk{Memory: image}
		for range 2 {
			h.start()
			h.sleep(time.Minute)
			h.expectStatus(h.inspect(), http.StatusNotFound)
			h.expectNoFiles(dataSuffix)
		}
		if len(h.callbackIDs) > 0 {
			h.Errorf("callbackIDs=%q, expected none", h.callbackIDs)
		}
	})
}

// A restore may follow, so the upload keeps its ID.
func TestOldDiskCompletesAnUploadWhoseVideoIsRetained(t *testing.T) {
	runHarness(t, func(h *harness) {
		var image *vfs.MemFS
		h.startWithInjector(func(step string) error {
			if step == "before seal" {
				image = h.disk.Memory.CrashClone(vfs.CrashCloneCfg{})
			}
			return nil
		})
		id := h.resume()
		h.sleep(time.Minute)
		h.disk, h.isRetained = &resumabletest.Disk{Memory: image}, true
		h.start()
		h.sleep(time.Minute)
		h.expectNoFiles(dataSuffix)
		if actual := h.resume(); actual != id || len(h.deletedIDs) > 0 {
			h.Errorf("id=%q deletedCount=%d, expected id=%q and no deletion", actual, len(h.deletedIDs), id)
		}
	})
}
