package resumable

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/api/resumable/resumabletest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	uploadpath "github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	testKey      = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	testLifetime = 150 * time.Minute
)

var errInjected = errors.New("injected failure")

// world is what outlives a node: the cluster, and the receiver of callbacks.
type world struct {
	mutex       sync.Mutex
	issuedCount byte
	videos      map[videoid.ID][]byte
	deletedIDs  map[videoid.ID]bool
	isRetained  bool     // Every stored video is deleted with a retention.
	callbackIDs []string // Those that were answered with a success.
	// restartsTransfer makes the next upload seal under two IDs, as when its first group fails.
	restartsTransfer bool
}

// worldLink is one process's access to the world. inject precedes and follows each effect, and can fail it.
type worldLink struct {
	*world
	inject func(step string) error
}

func (link worldLink) applyEffect(name string, effect func() error) error {
	if err := link.inject("before " + name); err != nil {
		return err
	}
	link.mutex.Lock()
	err := effect()
	link.mutex.Unlock()
	return errors.Join(err, link.inject("after "+name))
}

func (link worldLink) UploadRecorded(_ context.Context, body io.Reader, _ videoid.MediaType, recordID func(videoid.ID) error) (id videoid.ID, err error) {
	content, err := io.ReadAll(body)
	if err == nil {
		err = link.inject("staging")
	}
	for isLast := false; err == nil && !isLast; {
		link.mutex.Lock()
		link.issuedCount++
		fields := videoid.Fields{Key: [videoid.KeyBytes]byte{link.issuedCount}, SizeBytes: int64(len(content)), RootDigest: videoid.ComputeDigest(content)}
		isLast, link.restartsTransfer = !link.restartsTransfer, false
		link.mutex.Unlock()
		id = videotest.NewSigner().Issue(fields)
		if err = recordID(id); err == nil {
			err = link.applyEffect("seal", func() error {
				link.videos[id] = content
				return nil
			})
		}
	}
	return id, err
}

func (link worldLink) Import(_ context.Context, id videoid.ID, body io.Reader) error {
	return link.applyEffect("import", func() error {
		if link.deletedIDs[id] {
			return videoid.ErrDeleted
		} else if link.videos[id] != nil && link.isRetained {
			return videoid.ErrRetained
		} else if link.videos[id] != nil {
			return uploadpath.ErrAlreadyStored
		}
		content, err := io.ReadAll(body)
		if err == nil && videoid.ComputeDigest(content) != id.GetRootDigest() {
			err = videoid.ErrDigestMismatch
		}
		if err == nil {
			link.videos[id] = content
		}
		return err
	})
}

func (link worldLink) DeleteUnrevealed(_ context.Context, ids []videoid.ID) []videoid.ID {
	if link.applyEffect("deletion", func() error {
		for _, id := range ids {
			link.deletedIDs[id] = true
			delete(link.videos, id)
		}
		return nil
	}) != nil {
		return nil
	}
	return ids
}

func (link worldLink) RoundTrip(request *http.Request) (*http.Response, error) {
	var callback struct{ ID string }
	if err := link.applyEffect("callback", func() error {
		err := json.NewDecoder(request.Body).Decode(&callback)
		link.callbackIDs = append(link.callbackIDs, callback.ID)
		return err
	}); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

// harness is one node in a bubble, and the client of the upload with testKey.
type harness struct {
	*testing.T
	*world
	disk    *resumabletest.Disk
	service *Service
	content []byte
	// failingStep fails in the processes that start has started. world.mutex covers it.
	failingStep string
	configure   func(*Options)
}

func runHarness(t *testing.T, test func(*harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{
			T: t, world: &world{videos: map[videoid.ID][]byte{}, deletedIDs: map[videoid.ID]bool{}}, disk: resumabletest.NewDisk(),
			content: make([]byte, 300_000), configure: func(*Options) {},
		}
		_, _ = rand.NewChaCha8([32]byte{}).Read(h.content)
		h.start()
		defer func() { h.service.Close() }()
		test(h)
	})
}

func (h *harness) failStep(step string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failingStep = step
}

// start replaces the running process.
func (h *harness) start() {
	h.startWithInjector(func(step string) error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if step == h.failingStep {
			return errInjected
		}
		return nil
	})
}

func (h *harness) startWithInjector(inject func(step string) error) {
	if h.service != nil {
		h.service.Close()
	}
	h.disk = &resumabletest.Disk{Memory: h.disk.Memory, Inject: h.disk.Inject}
	link := worldLink{h.world, inject}
	options := Options{
		Cluster: link, Disks: h.disk, Lifetime: testLifetime, MaxBytes: 1 << 20, MaxCount: 3,
		ChooseMediaType: func(string, *bufio.Reader) (videoid.MediaType, error) { return videoid.MediaTypeUnknown, nil },
		CallbackURL:     "http://127.0.0.1/callback", GetCallbackKeys: func() []string { return []string{"key"} }, CallbackTransport: link,
	}
	h.configure(&options)
	h.service = Start(options)
	synctest.Wait()
}

func (h *harness) sendStep(request wire.ResumableRequest) *wire.ResumableResponse {
	if request.Key == "" {
		request.Key = testKey
	}
	response := h.service.ServeStep(&request)
	if response.SizeBytes > 0 && (response.Offset == response.SizeBytes) != (response.VideoID != "") {
		h.Errorf("offset=%d sizeBytes=%d videoID=%q", response.Offset, response.SizeBytes, response.VideoID)
	}
	return response
}

func (h *harness) expectStatus(response *wire.ResumableResponse, expectedStatus int) *wire.ResumableResponse {
	h.Helper()
	if response.ErrorStatus != expectedStatus {
		h.Fatalf("status=%d expectedStatus=%d detail=%q", response.ErrorStatus, expectedStatus, response.ErrorDetail)
	}
	return response
}

// create uses a signed URL that expires an hour after the start of the bubble.
func (h *harness) create() *wire.ResumableResponse {
	keyExpiresAt := time.Date(2000, 1, 1, 1, 0, 0, 0, time.UTC)
	return h.sendStep(wire.ResumableRequest{Step: wire.ResumableCreate, SizeBytes: int64(len(h.content)), Reference: "post", KeyExpiresAt: keyExpiresAt.Unix()})
}

func (h *harness) inspect() *wire.ResumableResponse {
	return h.sendStep(wire.ResumableRequest{Step: wire.ResumableInspect})
}

func (h *harness) terminate() *wire.ResumableResponse {
	return h.sendStep(wire.ResumableRequest{Step: wire.ResumableTerminate})
}

// patch sends the content from start to end, as a gateway does.
func (h *harness) patch(start, end int64) *wire.ResumableResponse {
	response := h.sendStep(wire.ResumableRequest{Step: wire.ResumableBegin, Offset: start, SizeBytes: end - start})
	writer := response.Writer
	if response.ErrorStatus == 0 {
		response = h.sendStep(wire.ResumableRequest{Step: wire.ResumableAppend, Writer: writer, Offset: start, Pieces: [][]byte{h.content[start:end]}})
	}
	for isFirst := true; response.ErrorStatus == 0 && (isFirst || response.IsCompleting); isFirst = false {
		response = h.sendStep(wire.ResumableRequest{Step: wire.ResumableEnd, Writer: writer, Offset: end})
	}
	return response
}

// resume is one round of a client. It returns the ID, or "".
func (h *harness) resume() string {
	response := h.create()
	if response.ErrorStatus == 0 && response.VideoID == "" {
		response = h.patch(response.Offset, int64(len(h.content)))
	}
	return response.VideoID
}

func (h *harness) sleep(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// expectVideo requires that the cluster has the content once, under id, that every callback has that ID, and that the node has no bytes.
func (h *harness) expectVideo(id string) {
	h.Helper()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ids := slices.Collect(maps.Keys(h.videos))
	if len(ids) != 1 || ids[0].String() != id || !bytes.Equal(h.videos[ids[0]], h.content) {
		h.Fatalf("videoCount=%d, expected only the content under id=%q", len(ids), id)
	}
	if !slices.Equal(slices.Compact(slices.Clone(h.callbackIDs)), []string{id}) {
		h.Errorf("callbackIDs=%q, expected only id=%s", h.callbackIDs, id)
	}
	h.expectNoFiles(dataSuffix)
}

func (h *harness) expectNoFiles(suffix string) {
	h.Helper()
	if names := h.disk.ListFiles(h, suffix); len(names) > 0 || h.disk.ReservedBytes.Load() != 0 {
		h.Errorf("files=%q reservedBytes=%d, expected none", names, h.disk.ReservedBytes.Load())
	}
}
