package resumable

import (
	"encoding/base64"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/api/resumable/resumabletest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestSyncedBytesSurviveAPowerLoss(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.create()
		h.expectStatus(h.patch(0, 270_000), 0)
		h.disk = &resumabletest.Disk{Memory: h.disk.Memory.CrashClone(vfs.CrashCloneCfg{})}
		h.start()
		if offset := h.inspect().Offset; offset != 270_000 || h.disk.ReservedBytes.Load() < int64(len(h.content)) {
			h.Errorf("offset=%d reservedBytes=%d", offset, h.disk.ReservedBytes.Load())
		}
	})
}

func TestLaterWriterSupersedesTheEarlierOne(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.create()
		stale := wire.ResumableRequest{Step: wire.ResumableAppend, Pieces: [][]byte{[]byte("stale")}}
		stale.Writer = h.sendStep(wire.ResumableRequest{Step: wire.ResumableBegin}).Writer
		startedAt := time.Now()
		if h.inspect(); time.Since(startedAt) != writerIdleTimeout {
			h.Errorf("delay=%s, expected that a silent writer is awaited for %s", time.Since(startedAt), writerIdleTimeout)
		}
		h.expectStatus(h.sendStep(wire.ResumableRequest{Step: wire.ResumableBegin}), 0)
		h.expectStatus(h.sendStep(stale), http.StatusConflict)
		h.expectStatus(h.patch(1, 2), http.StatusConflict)
		id := h.resume()
		h.sleep(time.Second)
		h.expectVideo(id)
	})
}

func TestNodeCompletesWithoutItsClient(t *testing.T) {
	for _, step := range []string{"staging", "after seal"} {
		runHarness(t, func(h *harness) {
			h.failStep(step)
			h.create()
			h.expectStatus(h.patch(0, int64(len(h.content))), http.StatusServiceUnavailable)
			h.sleep(time.Minute)
			if offset := h.inspect().Offset; offset != int64(len(h.content))-1 || len(h.videos) > 0 {
				h.Errorf("offset=%d videoCount=%d after a refusal", offset, len(h.videos))
			}
			h.failStep("")
			h.sleep(2 * maxCompletionDelay)
			h.expectVideo(h.inspect().VideoID)
		})
	}
}

func TestCompletionsStopWhileFailedOnesAreNotDeleted(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startWithInjector(func(step string) error {
			if step == "after seal" || step == "before deletion" {
				return errInjected
			}
			return nil
		})
		h.resume()
		if h.sleep(2 * testLifetime); len(h.videos) != maxWithdrawnCount {
			h.Errorf("videoCount=%d, expected %d", len(h.videos), maxWithdrawnCount)
		}
		h.expectNoFiles(dataSuffix)
		h.start()
		if h.expectNoFiles(""); len(h.videos) > 0 {
			h.Errorf("videoCount=%d remain of an expired upload", len(h.videos))
		}
	})
}

func TestDamagedBytesAreSentAgain(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.create()
		h.patch(0, 290_000)
		files := uploadFiles{h.disk.Memory, resumabletest.Directory, testKey}
		if err := files.useData(func(file vfs.File) error {
			_, err := file.WriteAt([]byte("damage"), 280_000)
			return err
		}); err != nil {
			h.Fatal(err)
		}
		h.expectStatus(h.patch(290_000, int64(len(h.content))), http.StatusServiceUnavailable)
		if offset := h.inspect().Offset; offset != 256<<10 {
			h.Errorf("offset=%d, expected the start of the damaged block", offset)
		}
		id := h.resume()
		h.sleep(time.Second)
		h.expectVideo(id)
	})
}

func TestExpiryErasesBytesAndKeepsTheKeyOfAValidURL(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.configure = func(options *Options) { options.Lifetime = time.Minute }
		h.start()
		h.create()
		h.patch(0, 1000)
		h.sleep(time.Minute - time.Second)
		h.expectStatus(h.inspect(), 0)
		h.sleep(time.Second)
		h.expectNoFiles(dataSuffix)
		h.start()
		h.expectStatus(h.patch(1000, 2000), http.StatusGone)
		h.expectStatus(h.create(), http.StatusGone)
		h.expectNoFiles(dataSuffix)
		h.sleep(time.Hour)
		h.expectNoFiles("")
		h.expectStatus(h.inspect(), http.StatusNotFound)
		h.expectStatus(h.create(), http.StatusUnauthorized)
	})
}

func TestTerminationAtEachStepOfACompletion(t *testing.T) {
	for step, isPublished := range map[string]bool{"staging": false, "before seal": true, "after seal": true, "before callback": true} {
		runHarness(t, func(h *harness) {
			h.startWithInjector(func(current string) error {
				if current == step {
					h.terminate()
				}
				return nil
			})
			h.resume()
			h.sleep(time.Minute)
			h.expectStatus(h.create(), http.StatusGone)
			if isPublished {
				h.expectVideo(h.callbackIDs[0])
			} else if len(h.videos)+len(h.callbackIDs) > 0 {
				h.Errorf("step=%q: videoCount=%d callbackIDs=%q", step, len(h.videos), h.callbackIDs)
			}
			h.expectNoFiles(dataSuffix)
			h.sleep(time.Hour)
			h.expectNoFiles("")
		})
	}
}

func TestCallbackIsRepeatedForAWeek(t *testing.T) {
	for outage, isDelivered := range map[time.Duration]bool{callbackRetention - time.Hour: true, callbackRetention + time.Hour: false} {
		runHarness(t, func(h *harness) {
			h.failStep("before callback")
			id := h.resume()
			h.sleep(outage)
			h.failStep("")
			h.sleep(maxCallbackDelay)
			if isDelivered {
				h.expectVideo(id)
			}
			if h.expectNoFiles(""); (len(h.callbackIDs) == 1) != isDelivered {
				h.Errorf("outage=%s callbackIDs=%q", outage, h.callbackIDs)
			}
		})
	}
}

func TestLimits(t *testing.T) {
	runHarness(t, func(h *harness) {
		expectCreation := func(sizeBytes int64, expectedStatus int, expectedCause string) {
			h.Helper()
			response := h.sendStep(wire.ResumableRequest{Step: wire.ResumableCreate, Key: NewKey(), SizeBytes: sizeBytes})
			if !strings.Contains(h.expectStatus(response, expectedStatus).ErrorDetail, expectedCause) {
				h.Errorf("detail=%q lacks %q", response.ErrorDetail, expectedCause)
			}
		}
		h.create()
		h.disk.IsFull.Store(true)
		expectCreation(1, http.StatusServiceUnavailable, "no disk")
		h.expectStatus(h.patch(0, 1), http.StatusServiceUnavailable)
		h.start()
		expectCreation(1<<20+1, http.StatusRequestEntityTooLarge, "upload.resumable_max_bytes")
		expectCreation(800_000, http.StatusServiceUnavailable, "upload.resumable_max_bytes")
		expectCreation(700_000, 0, "")
		expectCreation(1, 0, "")
		expectCreation(1, http.StatusServiceUnavailable, "upload.resumable_max_count")
		h.expectStatus(h.create(), 0)
		h.resume()
		expectCreation(1, 0, "")
		h.expectStatus(h.sendStep(wire.ResumableRequest{Step: wire.ResumableCreate, Key: "../" + testKey, SizeBytes: 1}), http.StatusNotFound)
	})
}

func TestCorruptRecordErasesItsUpload(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.create()
		h.patch(0, 1000)
		file, err := h.disk.Memory.OpenReadWrite(resumabletest.Directory+"/"+testKey+recordSuffix, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.WriteAt([]byte("4"), int64(len(`{"version":1,"size_bytes":`)))
		}
		if err != nil || file.Close() != nil {
			h.Fatal(err)
		}
		h.start()
		h.expectStatus(h.inspect(), http.StatusNotFound)
		h.expectNoFiles("")
	})
}

// The values are the example of the Standard Webhooks libraries, whose key is whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw.
func TestCallbackSignature(t *testing.T) {
	key, _ := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	header := signCallback([]string{"other", string(key)}, "msg_p5jXN8AQM9LWM0D4loKWxJek", time.Unix(1614265330, 0), []byte(`{"test": 2432232314}`))
	if signatures := strings.Fields(header.Get("Webhook-Signature")); len(signatures) != 2 || signatures[1] != "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=" {
		t.Errorf("header=%v", header)
	}
}

func TestNoResponseHasAPathOfTheNode(t *testing.T) {
	const volumePath = "/mnt/private"
	hasFailed := true
	for failingIndex := int64(1); hasFailed; failingIndex++ {
		runHarness(t, func(h *harness) {
			var operationCount atomic.Int64
			h.disk.Inject = func(operation errorfs.Op) error {
				if operationCount.Add(1) < failingIndex {
					return nil
				}
				return &fs.PathError{Op: "write", Path: volumePath + operation.Path, Err: syscall.EIO}
			}
			h.start()
			size := int64(len(h.content))
			responses := []*wire.ResumableResponse{h.create(), h.patch(0, 1), h.patch(1, size), h.inspect(), h.terminate()}
			for index, response := range responses {
				if strings.Contains(response.ErrorDetail, volumePath) {
					h.Errorf("failingIndex=%d stepIndex=%d: detail=%q", failingIndex, index, response.ErrorDetail)
				}
			}
			hasFailed = operationCount.Load() >= failingIndex
		})
	}
}

func TestFailureOfTheClusterIsNotBlamedOnADisk(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.start()
		h.failStep("staging")
		h.create()
		response := h.expectStatus(h.patch(0, int64(len(h.content))), http.StatusServiceUnavailable)
		if !strings.Contains(response.ErrorDetail, errInjected.Error()) {
			h.Errorf("detail=%q, expected the cause %q", response.ErrorDetail, errInjected)
		}
	})
}
