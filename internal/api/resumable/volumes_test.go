package resumable

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/api/resumable/resumabletest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// twoVolumes adds a second volume to the disk of the harness, whose own can be opening or failed.
type twoVolumes struct {
	*resumabletest.Disk
	isOpening, isFailed atomic.Bool
}

func (volumes *twoVolumes) HasOpeningVolume() bool { return volumes.isOpening.Load() }

func (volumes *twoVolumes) ListHealthyDirectories() []string {
	if volumes.isOpening.Load() || volumes.isFailed.Load() {
		return []string{"/capacity"}
	}
	return []string{"/", "/capacity"}
}

func startWithTwoVolumes(h *harness) *twoVolumes {
	volumes := &twoVolumes{Disk: h.disk}
	h.configure = func(options *Options) { options.Disks = volumes }
	h.start()
	return volumes
}

func createWithToken(h *harness) *wire.ResumableResponse {
	return h.sendStep(wire.ResumableRequest{Step: wire.ResumableCreate, Key: NewKey(), SizeBytes: 1})
}

func TestUploadSurvivesARestartWhoseVolumeOpensLate(t *testing.T) {
	runHarness(t, func(h *harness) {
		volumes := startWithTwoVolumes(h)
		h.create()
		h.patch(0, 1000)
		volumes.isOpening.Store(true)
		h.start()
		h.sleep(openingTimeout - time.Second)
		h.expectStatus(h.inspect(), http.StatusServiceUnavailable)
		h.expectStatus(h.create(), http.StatusServiceUnavailable)
		h.expectStatus(createWithToken(h), 0)
		h.sleep(time.Second)
		h.expectStatus(h.inspect(), http.StatusNotFound)
		volumes.isOpening.Store(false)
		if offset := h.expectStatus(h.create(), 0).Offset; offset != 1000 {
			h.Errorf("offset=%d, expected 1000", offset)
		}
	})
}

func TestSignedURLCreatesNoSecondUploadAfterItsVolumeFails(t *testing.T) {
	runHarness(t, func(h *harness) {
		volumes := startWithTwoVolumes(h)
		id := h.resume()
		volumes.isFailed.Store(true)
		h.expectStatus(h.create(), http.StatusNotFound)
		volumes.isFailed.Store(false)
		h.sleep(time.Second)
		h.expectVideo(id)
	})
}

func TestDiskThatIsReplacedInARunningNodeTakesUploads(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.create()
		h.patch(0, 1000)
		if err := h.disk.Memory.RemoveAll(resumabletest.Directory); err != nil {
			h.Fatal(err)
		}
		h.expectStatus(h.inspect(), http.StatusNotFound)
		h.sleep(time.Second)
		h.expectNoFiles("")
		h.expectStatus(createWithToken(h), 0)
		h.expectStatus(h.create(), http.StatusNotFound)
	})
}

func TestBadSectorLosesOnlyItsUpload(t *testing.T) {
	for _, scenario := range []struct {
		suffix    string
		isRestart bool
	}{{recordSuffix, true}, {dataSuffix, true}, {dataSuffix, false}} {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG} {
			runHarness(t, func(h *harness) {
				h.disk = &resumabletest.Disk{Memory: h.disk.Memory, Inject: func(operation errorfs.Op) error {
					if (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && strings.HasSuffix(operation.Path, testKey+scenario.suffix) {
						return errno
					}
					return nil
				}}
				h.start()
				h.create()
				if h.patch(0, 1000); scenario.isRestart {
					h.start()
				} else {
					h.resume()
				}
				h.expectStatus(h.inspect(), http.StatusNotFound)
				h.sleep(time.Second)
				h.expectNoFiles(dataSuffix)
				h.expectStatus(createWithToken(h), 0)
			})
		}
	}
}
