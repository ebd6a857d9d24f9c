package resumable

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	uploadpath "github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/partialfile"
)

const (
	// maxWithdrawnCount stops the completions of an upload while it cannot delete what its failed ones have stored.
	maxWithdrawnCount = 16
	// minResultRetention is how long a completed upload at least answers with its ID, unless the lifetime is shorter.
	minResultRetention = time.Hour
	maxCompletionDelay = time.Minute
)

var (
	errTerminated = errors.New("the upload was terminated")
	// errBadSector ends the upload, because bytes that are sent again would be written to the same sector.
	errBadSector = errors.New("the file of the upload has a bad sector")
	// errDeletedID ends the upload. A restored disk cannot tell whether the ID was withdrawn, so that it must not be revealed,
	// or whether a client has deleted its video, which a new ID would bring back.
	errDeletedID = errors.New("the ID in the record of the upload is deleted")
)

// completeIfWhole starts a completion if the upload has all bytes and lacks one.
func (upload *upload) completeIfWhole() {
	if upload.hasAllBytes() {
		upload.startCompletion()
	}
}

func (upload *upload) startCompletion() {
	if upload.completion != nil || upload.record.isCompleted() {
		return
	}
	upload.needsCompletion, upload.completionErr = true, errClosed
	if state := upload.record; upload.service.startTask(func() { upload.finishCompletion(upload.storeVideo(state)) }) {
		upload.completion = make(chan struct{})
	}
}

// wholeBody ends with io.EOF only after sizeBytes.
type wholeBody struct {
	*partialfile.Reader
	sizeBytes int64
}

// shortBodyError reports that the bytes from position on are lost or damaged.
type shortBodyError struct{ position partialfile.Position }

func (err shortBodyError) Error() string {
	return fmt.Sprintf("the node has lost the bytes from offset=%d on, which must be sent again", err.position.Offset)
}

func (body wholeBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.Reader.Read(buffer)
	if errors.Is(err, io.EOF) && body.GetPosition().Offset != body.sizeBytes {
		err = shortBodyError{body.GetPosition()}
	} else if badsector.IsRangeError(err) {
		err = fmt.Errorf("%w: %w", errBadSector, err)
	}
	return byteCount, err
}

// storeVideo returns once the ID in the record is durable. It runs without the mutex, and state is the record at its start.
func (upload *upload) storeVideo(state record) error {
	if len(state.WithdrawnIDs) >= maxWithdrawnCount {
		return fmt.Errorf("the cluster has not deleted the copies of failed attempts yet: withdrawnCount=%d", len(state.WithdrawnIDs))
	}
	release, err := upload.service.acquireSlot(upload.service.completionSlots)
	if err != nil {
		return err
	}
	defer release()
	return upload.files.useData(func(file vfs.File) error {
		body := wholeBody{partialfile.NewReader(file), state.SizeBytes}
		if state.hasID() {
			return upload.importVideo(state.ID.ID, body)
		}
		// An ID that survives a power loss needs its bytes. The fsync overlaps their transfer.
		syncData := sync.OnceValue(file.SyncData)
		var syncing sync.WaitGroup
		defer syncing.Wait()
		syncing.Go(func() { _ = syncData() })
		return upload.uploadVideo(state.ContentType, bufio.NewReader(body), syncData)
	})
}

// importVideo completes an ID that an earlier process has issued.
func (upload *upload) importVideo(id videoid.ID, body io.Reader) error {
	err := upload.service.options.Cluster.Import(upload.service.ctx, id, body)
	switch {
	case errors.Is(err, uploadpath.ErrAlreadyStored), errors.Is(err, videoid.ErrRetained): // No withdrawn ID has a retention.
		return nil
	case errors.Is(err, videoid.ErrDeleted):
		return errDeletedID
	case errors.Is(err, videoid.ErrDigestMismatch): // The client has replaced lost bytes with other ones.
		upload.mutex.Lock()
		defer upload.mutex.Unlock()
		return errors.Join(err, upload.saveRecord(func(state *record) { state.ID = recordedID{} }))
	}
	return err
}

func (upload *upload) uploadVideo(contentType string, body *bufio.Reader, syncData func() error) error {
	options := &upload.service.options
	mediaType, err := options.ChooseMediaType(contentType, body)
	if err != nil {
		return err
	}
	_, err = options.Cluster.UploadRecorded(upload.service.ctx, body, mediaType, func(id videoid.ID) error {
		if err := syncData(); err != nil {
			return err
		}
		upload.mutex.Lock()
		defer upload.mutex.Unlock()
		if upload.record.IsTerminated {
			return errTerminated
		}
		return upload.replaceID(recordedID{id})
	})
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	if err != nil && upload.record.hasID() {
		// The next attempt may then choose another group. If this save fails, it imports the ID instead.
		err = errors.Join(err, upload.replaceID(recordedID{}))
	}
	return err
}

// replaceID withdraws the previous ID, which the completion in progress has issued.
func (upload *upload) replaceID(id recordedID) error {
	return upload.saveRecord(func(state *record) {
		if state.hasID() {
			state.WithdrawnIDs = append(slices.Clone(state.WithdrawnIDs), state.ID)
		}
		state.ID = id
	})
}

func (upload *upload) finishCompletion(err error) {
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	service, now := upload.service, time.Now()
	if err == nil {
		err = upload.saveRecord(func(state *record) {
			state.CompletedAt = now
			state.ExpiresAt = getLater(state.ExpiresAt, now.Add(min(service.options.Lifetime, minResultRetention)))
		})
	}
	shortBody, isShort := errors.AsType[shortBodyError](err)
	if isShort {
		upload.position, upload.isScanned = shortBody.position, true
	} else if errors.Is(err, errBadSector) || errors.Is(err, errDeletedID) {
		upload.markLost(err)
	}
	if err == nil {
		service.metrics.completedUploads.Inc()
		upload.countPendingCallback()
	} else if !errors.Is(err, errTerminated) && service.ctx.Err() == nil {
		service.options.Logger.Debug("cannot complete a resumable upload yet", "upload", GetLabel(upload.files.key), "error", err)
	}
	upload.completionRetry.recordOutcome(err, maxCompletionDelay)
	upload.completionErr, upload.needsCompletion = err, err != nil && (!isShort || upload.record.hasID())
	close(upload.completion)
	upload.completion = nil
	_ = upload.eraseDataIfEnded() // The maintenance repeats it.
	upload.scheduleMaintenance(now)
}

// deleteWithdrawnIDs waits for the end of a completion, which may still read the chunks of those IDs.
func (upload *upload) deleteWithdrawnIDs() error {
	if len(upload.record.WithdrawnIDs) == 0 || upload.completion != nil {
		return nil
	}
	var ids []videoid.ID
	for _, withdrawn := range upload.record.WithdrawnIDs {
		ids = append(ids, withdrawn.ID)
	}
	upload.mutex.Unlock()
	deletedIDs := upload.service.options.Cluster.DeleteUnrevealed(upload.service.ctx, ids)
	upload.mutex.Lock()
	var err error
	if len(deletedIDs) > 0 {
		err = upload.saveRecord(func(state *record) {
			state.WithdrawnIDs = slices.DeleteFunc(slices.Clone(state.WithdrawnIDs), func(id recordedID) bool { return slices.Contains(deletedIDs, id.ID) })
		})
	}
	if err == nil && len(deletedIDs) < len(ids) {
		err = fmt.Errorf("delete the copies of failed attempts: remainingCount=%d", len(ids)-len(deletedIDs))
	}
	return err
}
