package resumable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/partialfile"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxStepWait bounds each wait of a step for a writer or a completion.
	maxStepWait = 2 * time.Second
	// writerIdleTimeout is the silence after which a writer is taken to have no more bytes on their way.
	writerIdleTimeout  = 500 * time.Millisecond
	writerPollInterval = 10 * time.Millisecond
)

// upload is one upload on its node. Unless a method takes mutex itself, its caller holds it. No step waits for a client under
// it, so a connection that has died silently delays no later request.
type upload struct {
	service   *Service
	directory *directory
	files     uploadFiles
	orderedAt time.Time // The first value of record.ExpiresAt.

	mutex sync.Mutex
	// record is durable, except for an ExpiresAt that recover or expireIfSettled has changed.
	record    record
	isRemoved bool
	hasData   bool
	// isLost says that the bytes are unreadable, were on a disk that has been replaced, or have a deleted ID.
	isLost bool
	// releaseSpace may be nil.
	releaseSpace func()
	// position is unknown after a start until isScanned.
	position  partialfile.Position
	isScanned bool
	// writer names the only PATCH that may append, or is 0.
	writer    uint64
	writtenAt time.Time

	// completion is closed at the end of the completion in progress, or is nil.
	completion    chan struct{}
	completionErr error // of the latest one
	// needsCompletion is set while the node retries by itself.
	needsCompletion bool

	completionRetry, cleanupRetry, callbackRetry backoff
	timer                                        *time.Timer
	dueAt                                        time.Time // of timer, or zero
	maintenanceMutex                             sync.Mutex
}

func (service *Service) newUpload(parent *directory, key string, state record) *upload {
	return &upload{service: service, directory: parent, files: uploadFiles{service.fileSystem, parent.path, key}, record: state, orderedAt: state.ExpiresAt}
}

func (upload *upload) serveStep(request *wire.ResumableRequest, response *wire.ResumableResponse) (err error) {
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	switch request.Step {
	case wire.ResumableInspect:
		upload.waitForWriter()
		upload.waitForCompletion()
	case wire.ResumableEnd:
		upload.waitForCompletion()
	}
	if request.Step != wire.ResumableAppend && upload.hasData {
		if _, err := upload.files.fileSystem.Stat(upload.files.getPath(recordSuffix)); errors.Is(err, fs.ErrNotExist) {
			upload.markLost(upload.files.wrapError("find the record", err))
		}
	}
	if err := upload.checkAvailable(); err != nil {
		return err
	}
	if request.Step == wire.ResumableTerminate {
		return upload.terminate()
	}
	if err := upload.scanData(); badsector.IsRangeError(err) && !upload.record.hasID() {
		upload.markLost(err)
		return errUnknown
	} else if err != nil {
		return err
	}
	switch request.Step {
	case wire.ResumableCreate:
		err = upload.checkRepeatedCreation(request)
	case wire.ResumableInspect:
	case wire.ResumableBegin:
		err = upload.beginWrite(request)
		response.Writer = upload.writer
	case wire.ResumableAppend:
		err = upload.appendPieces(request)
	case wire.ResumableEnd:
		err = upload.endWrite(request)
	default:
		err = fmt.Errorf("unknown step=%d", request.Step)
	}
	state := &upload.record
	response.SizeBytes, response.Metadata, response.ExpiresAt = state.SizeBytes, state.Metadata, state.ExpiresAt.Unix()
	response.Offset, response.IsCompleting = min(upload.position.Offset, state.SizeBytes-1), upload.completion != nil
	if state.isCompleted() {
		response.Offset, response.VideoID = state.SizeBytes, state.ID.String()
	}
	return err
}

// waitForWriter lets the bytes arrive that a broken connection has left at its gateway. The client would send them again.
func (upload *upload) waitForWriter() {
	for deadline := time.Now().Add(maxStepWait); upload.writer != 0 && time.Since(upload.writtenAt) < writerIdleTimeout && time.Now().Before(deadline); {
		upload.mutex.Unlock()
		time.Sleep(writerPollInterval)
		upload.mutex.Lock()
	}
}

func (upload *upload) waitForCompletion() {
	if completion := upload.completion; completion != nil {
		upload.mutex.Unlock()
		waitForChannel(completion, maxStepWait)
		upload.mutex.Lock()
	}
}

// markLost frees the upload's space, and lets its client start again.
func (upload *upload) markLost(cause error) {
	if !upload.isLost {
		upload.isLost = true
		upload.service.options.Logger.Error("a resumable upload is lost", "upload", GetLabel(upload.files.key), "error", cause)
		upload.scheduleMaintenance(time.Now())
	}
}

func (upload *upload) hasExpired() bool { return !time.Now().Before(upload.record.ExpiresAt) }

func (upload *upload) checkAvailable() error {
	switch {
	case upload.isRemoved || upload.isLost && !upload.record.isCompleted():
		return errUnknown
	case upload.record.IsTerminated:
		return newRefusal(http.StatusGone, "the upload was terminated")
	case upload.completion == nil && (upload.hasExpired() || !upload.hasData && !upload.record.isCompleted()):
		return newRefusal(http.StatusGone, "the upload has expired: expiresAt=%s", upload.record.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return nil
}

// scanData finds the end of the valid bytes, once after a start.
func (upload *upload) scanData() error {
	if upload.isScanned || !upload.hasData {
		return nil
	}
	return upload.files.useData(func(file vfs.File) error {
		reader := partialfile.NewReader(file)
		_, err := io.Copy(io.Discard, reader)
		upload.position, upload.isScanned = reader.GetPosition(), err == nil
		return err
	})
}

func (upload *upload) hasAllBytes() bool {
	return upload.record.isCompleted() || upload.position.Offset == upload.record.SizeBytes
}

// checkRepeatedCreation lets a client repeat a creation whose response it has lost.
func (upload *upload) checkRepeatedCreation(request *wire.ResumableRequest) error {
	if request.SizeBytes != upload.record.SizeBytes || request.Metadata != upload.record.Metadata {
		return newRefusal(http.StatusConflict, "this URL has created an upload with another Upload-Length or Upload-Metadata, and creates no second one: "+
			"sizeBytes=%d createdBytes=%d", request.SizeBytes, upload.record.SizeBytes)
	}
	return nil
}

// checkOffset also accepts the last byte again, because a response withholds it until the video is durable.
func (upload *upload) checkOffset(offset, byteCount int64) error {
	sizeBytes, expectedOffset := upload.record.SizeBytes, upload.position.Offset
	if upload.hasAllBytes() {
		expectedOffset = max(sizeBytes-1, min(offset, sizeBytes))
	}
	if offset != expectedOffset {
		return newRefusal(http.StatusConflict, "wrong Upload-Offset: offset=%d: send HEAD, and continue at its offset", offset)
	}
	if byteCount > sizeBytes-offset {
		return newRefusal(http.StatusRequestEntityTooLarge, "the body exceeds Upload-Length: offset=%d bodyBytes=%d sizeBytes=%d", offset, byteCount, sizeBytes)
	}
	return nil
}

// beginWrite supersedes the previous writer.
func (upload *upload) beginWrite(request *wire.ResumableRequest) error {
	if err := upload.checkOffset(request.Offset, request.SizeBytes); err != nil {
		return err
	}
	upload.writer, upload.writtenAt = rand.Uint64()|1, time.Now()
	upload.completeIfWhole()
	return nil
}

var errSuperseded = newRefusal(http.StatusConflict, "a later request, or a restart of the node, has ended this one: send HEAD, and continue at its offset")

func (upload *upload) appendPieces(request *wire.ResumableRequest) error {
	var byteCount int64
	for _, piece := range request.Pieces {
		byteCount += int64(len(piece))
	}
	if request.Writer != upload.writer {
		return errSuperseded
	}
	if err := upload.checkOffset(request.Offset, byteCount); err != nil || upload.hasAllBytes() {
		return err
	}
	if err := upload.service.options.Disks.CheckFileBytes(upload.directory.volumePath, byteCount); err != nil {
		return err
	}
	err := upload.files.useData(func(file vfs.File) (err error) {
		for index := 0; index < len(request.Pieces) && err == nil; index++ {
			upload.position, err = partialfile.Append(file, upload.position, request.Pieces[index])
		}
		return err
	})
	upload.writtenAt = time.Now()
	upload.completeIfWhole()
	return err
}

// endWrite syncs the bytes of a PATCH that has reached request.Offset, or reports the completion that it has begun.
func (upload *upload) endWrite(request *wire.ResumableRequest) error {
	isCurrent := request.Writer == upload.writer
	if isCurrent {
		upload.writer = 0
	}
	switch {
	case request.Offset == upload.record.SizeBytes && (upload.record.isCompleted() || upload.completion != nil):
		return nil
	case request.Offset == upload.record.SizeBytes && upload.completionErr != nil:
		return fmt.Errorf("the upload is not completed yet: %w", upload.completionErr)
	case !isCurrent:
		return errSuperseded
	case upload.hasAllBytes():
		return nil
	}
	return upload.files.useData(vfs.File.SyncData)
}

// terminate never deletes a video: once an upload has an ID, it only hides that.
func (upload *upload) terminate() error {
	err := upload.saveRecord(func(state *record) { state.IsTerminated = true })
	if err != nil {
		return err
	}
	upload.scheduleMaintenance(time.Now())
	return upload.eraseDataIfEnded()
}

// saveRecord changes upload.record only if the change is durable. change must not modify the elements of a slice.
func (upload *upload) saveRecord(change func(*record)) error {
	if upload.isRemoved {
		return errors.New("the upload was removed")
	}
	next := upload.record
	change(&next)
	if err := upload.files.writeRecord(next); err != nil {
		return err
	}
	upload.record = next
	return nil
}
