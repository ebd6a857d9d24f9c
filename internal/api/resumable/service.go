// Package resumable keeps unfinished uploads on one node's disks, completes them as ordinary uploads, and sends their callbacks.
// Package gateway speaks tus, and reaches that node through a Router. docs/resumable-uploads.md describes the behavior.
//
// Invariants:
//   - A response has the whole size as its offset only together with the ID of a durable video. A tus client takes that offset for success.
//   - An ID is in the upload's record before any target learns it, and is revealed only after the record says that it is durable.
//   - Only the completion that has issued an ID may withdraw it, and only an ID that a record has withdrawn is deleted. Any other
//     is completed by an import, because a restored disk may not know that it was revealed.
//   - The record of a signed URL's key outlives that URL.
package resumable

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// directoryScanInterval is how soon the uploads of a volume that joins late are loaded without a request.
	directoryScanInterval = 10 * time.Second
	// openingTimeout is how long after a start a volume that is still opening may have the upload of an unknown key.
	openingTimeout = 5 * time.Minute
	// closeTimeout keeps a stalled disk from holding up a shutdown.
	closeTimeout = 5 * time.Second
	// maxCompletionCount leaves most of the gateway's uploads to the plain ones.
	maxCompletionCount = 64
)

// Cluster stores videos. datapath.Node implements it.
type Cluster interface {
	UploadRecorded(ctx context.Context, body io.Reader, mediaType videoid.MediaType, recordID func(videoid.ID) error) (videoid.ID, error)
	Import(ctx context.Context, id videoid.ID, body io.Reader) error
	DeleteUnrevealed(ctx context.Context, ids []videoid.ID) (deletedIDs []videoid.ID)
}

// Disks holds the files. blobstore.DiskStore implements it, and lists its fast volumes first.
type Disks interface {
	GetFileSystem() vfs.FS
	ListHealthyDirectories() []string
	HasOpeningVolume() bool
	ReserveFileBytes(directory string, byteCount int64, exists bool) (release func(), err error)
	CheckFileBytes(directory string, byteCount int64) error
}

// Options configure a Service. CallbackURL, Logger and Registerer are optional.
type Options struct {
	Cluster         Cluster
	Disks           Disks
	ChooseMediaType func(declaredType string, body *bufio.Reader) (videoid.MediaType, error)
	// Lifetime, MaxBytes and MaxCount bound the unfinished uploads.
	Lifetime time.Duration
	MaxBytes int64
	MaxCount int

	CallbackURL     string
	GetCallbackKeys func() []string
	// CallbackTransport sends the callbacks. NewCallbackTransport returns that of a node.
	CallbackTransport http.RoundTripper
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Service has the uploads that this node keeps. It is safe for concurrent use.
type Service struct {
	options     Options
	fileSystem  vfs.FS
	metrics     *metrics
	startedAt   time.Time
	callbackURL atomic.Pointer[string]
	// completionSlots and callbackSlots are semaphores.
	completionSlots, callbackSlots chan struct{}

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// loadMutex covers the loading of directories, and creationMutex the admission of an upload. Neither is taken under another mutex.
	loadMutex, creationMutex sync.Mutex
	// mutex covers directories and their fields. It may be taken under the mutex of an upload, and covers no I/O.
	mutex       sync.Mutex
	directories map[string]*directory // by the path of the volume
}

// Start returns a Service, which continues the stored uploads in the background until Close.
func Start(options Options) *Service {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	service := &Service{
		options: options, fileSystem: options.Disks.GetFileSystem(), startedAt: time.Now(), directories: map[string]*directory{},
		completionSlots: make(chan struct{}, maxCompletionCount), callbackSlots: make(chan struct{}, maxCallbackCount),
	}
	service.metrics = newMetrics(options.Registerer)
	service.SetCallbackURL(options.CallbackURL)
	service.ctx, service.cancel = context.WithCancel(context.Background())
	service.startTask(func() {
		for isRunning := true; isRunning; isRunning = wait.SleepUntilTick(service.ctx, directoryScanInterval) {
			if _, err := service.loadDirectories(); err != nil {
				options.Logger.Warn("cannot load the resumable uploads", "error", err)
			}
			service.evictRecords()
		}
	})
	return service
}

// Close ends the background work. The next Start continues it.
func (service *Service) Close() {
	service.mutex.Lock()
	service.cancel()
	service.mutex.Unlock()
	done := make(chan struct{})
	go func() {
		service.tasks.Wait()
		close(done)
	}()
	waitForChannel(done, closeTimeout)
}

// startTask reports false, and starts nothing, after Close.
func (service *Service) startTask(task func()) (isStarted bool) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if service.ctx.Err() != nil {
		return false
	}
	service.tasks.Go(task)
	return true
}

// acquireSlot fails only after Close.
func (service *Service) acquireSlot(slots chan struct{}) (release func(), err error) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-service.ctx.Done():
		return nil, errClosed
	}
}

func waitForChannel(done <-chan struct{}, timeout time.Duration) {
	select {
	case <-done:
	case <-time.After(timeout):
	}
}

// refusal is an error with its HTTP status. That of any other error is 503.
type refusal struct {
	status int
	detail string
}

func (err *refusal) Error() string { return err.detail }

func newRefusal(status int, format string, arguments ...any) error {
	return &refusal{status, fmt.Sprintf(format, arguments...)}
}

var (
	errClosed  = errors.New("the node of the upload is stopping")
	errOpening = errors.New("a disk of the node is still opening, and may have the upload")
	errUnknown = newRefusal(http.StatusNotFound, "the upload is unknown, has expired, or was lost with its disk: start a new one")
)

// ServeStep performs one step. It reports every failure in the response.
func (service *Service) ServeStep(request *wire.ResumableRequest) *wire.ResumableResponse {
	response := &wire.ResumableResponse{}
	if err := service.serveStep(request, response); err != nil {
		response.ErrorStatus, response.ErrorDetail = http.StatusServiceUnavailable, err.Error()
		if refused, isRefusal := errors.AsType[*refusal](err); isRefusal {
			response.ErrorStatus = refused.status
		} else if hasPath(err) {
			service.options.Logger.Warn("a disk has failed a step of a resumable upload", "upload", GetLabel(request.Key), "error", err)
			response.ErrorDetail = diskErrorDetail
		}
	}
	return response
}

// diskErrorDetail replaces the text of an error that has a path of the node, because a viewer's browser may be the client.
const diskErrorDetail = "a disk of the upload's node has failed a file operation, which that node's log names: retry later"

func hasPath(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	return isPathError || isLinkError
}

func (service *Service) serveStep(request *wire.ResumableRequest, response *wire.ResumableResponse) error {
	if service.ctx.Err() != nil {
		return errClosed
	}
	if !IsKey(request.Key) {
		return errUnknown
	}
	// This precedes the listing, so that a volume which joins meanwhile is in one of the two.
	isOpening := time.Since(service.startedAt) < openingTimeout && service.options.Disks.HasOpeningVolume()
	directories, err := service.loadDirectories()
	if err != nil {
		return err
	}
	isNewKey := request.Step == wire.ResumableCreate && request.KeyExpiresAt == 0
	if isOpening && !isNewKey && service.findUpload(directories, request.Key) == nil {
		return errOpening
	}
	if request.Step == wire.ResumableCreate {
		if err := service.createUpload(directories, request); err != nil {
			return err
		}
	}
	found := service.findUpload(directories, request.Key)
	if found == nil {
		return errUnknown
	}
	return found.serveStep(request, response)
}
