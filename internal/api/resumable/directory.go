package resumable

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/partialfile"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxRecordCount bounds a node's uploads with the completed ones, each of which takes one block of its disk.
	maxRecordCount = 100_000
	// evictionThreshold is the count beyond which completed uploads are forgotten before they expire.
	evictionThreshold = maxRecordCount * 9 / 10
	// recordBytes is the space for a record and its replacement.
	recordBytes = 16 << 10
)

// directory has the uploads of one volume. They stay in memory while that has failed, so that no file ever has two owners.
type directory struct {
	volumePath, path string
	// exists is false until this process has created an upload there. Service.creationMutex covers it.
	exists bool

	uploads map[string]*upload // by key
	// These count the uploads that have a data file, at their full size.
	unfinishedCount int
	unfinishedBytes int64
}

// loadDirectories returns the directories of the serving volumes.
func (service *Service) loadDirectories() (directories []*directory, err error) {
	service.loadMutex.Lock()
	defer service.loadMutex.Unlock()
	for _, volumePath := range service.options.Disks.ListHealthyDirectories() {
		if service.directories[volumePath] == nil {
			if err := service.loadDirectory(volumePath); err != nil {
				return nil, fmt.Errorf("load uploads: volume=%q: %w", volumePath, err)
			}
		}
		directories = append(directories, service.directories[volumePath])
	}
	return directories, nil
}

func (service *Service) loadDirectory(volumePath string) error {
	loaded := &directory{volumePath: volumePath, path: service.fileSystem.PathJoin(volumePath, directoryName), uploads: map[string]*upload{}}
	records, err := service.readRecords(loaded.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	service.mutex.Lock()
	service.directories[volumePath] = loaded
	service.mutex.Unlock()
	for key, state := range records {
		restored := service.newUpload(loaded, key, state)
		restored.mutex.Lock()
		restored.register()
		restored.recover()
		restored.mutex.Unlock()
	}
	return nil
}

// readRecords also removes every file that belongs to no readable record.
func (service *Service) readRecords(path string) (map[string]record, error) {
	names, err := service.fileSystem.List(path)
	if err == nil { // A killed process may have renamed a record that is not durable yet.
		err = syncDirectory(service.fileSystem, path)
	}
	if err != nil {
		return nil, err
	}
	records := map[string]record{}
	for _, name := range names {
		key, isRecord := strings.CutSuffix(name, recordSuffix)
		if !isRecord || !IsKey(key) {
			continue
		}
		switch state, err := (uploadFiles{service.fileSystem, path, key}).readRecord(); {
		case err == nil:
			records[key] = state
		case errors.Is(err, errCorruptRecord) || badsector.IsRangeError(err) || errors.Is(err, fs.ErrNotExist):
			service.options.Logger.Error("a resumable upload is lost", "upload", GetLabel(key), "error", err)
		default:
			return nil, err
		}
	}
	for _, name := range names {
		key, extension, _ := strings.Cut(name, ".")
		state, hasRecord := records[key]
		if hasRecord && ("."+extension == recordSuffix || "."+extension == dataSuffix && !state.isCompleted()) || !IsKey(key) {
			continue
		}
		if err := (uploadFiles{service.fileSystem, path, key}).removeFiles(name[len(key):]); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (service *Service) findUpload(directories []*directory, key string) *upload {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	for _, searched := range directories {
		if found := searched.uploads[key]; found != nil {
			return found
		}
	}
	return nil
}

// hasKey also searches the volumes that have failed.
func (service *Service) hasKey(key string) bool {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	for _, searched := range service.directories {
		if searched.uploads[key] != nil {
			return true
		}
	}
	return false
}

// createUpload does nothing if the key has an upload.
func (service *Service) createUpload(directories []*directory, request *wire.ResumableRequest) error {
	created, err := service.admitUpload(directories, request)
	if created == nil {
		return err
	}
	defer created.mutex.Unlock()
	err = created.files.useData(func(vfs.File) error { return nil })
	if err == nil {
		err = created.files.writeRecord(created.record)
	}
	if err != nil {
		created.releaseData()
		created.unregister()
		return errors.Join(err, created.files.removeFiles(recordSuffix, dataSuffix))
	}
	service.metrics.createdUploads.Inc()
	created.scheduleMaintenance(created.record.ExpiresAt)
	return nil
}

// admitUpload returns a registered and locked upload without files, or nil.
func (service *Service) admitUpload(directories []*directory, request *wire.ResumableRequest) (*upload, error) {
	service.creationMutex.Lock()
	defer service.creationMutex.Unlock()
	if service.hasKey(request.Key) {
		return nil, nil
	}
	state := record{
		Version: recordVersion, SizeBytes: request.SizeBytes, Metadata: request.Metadata, ContentType: request.ContentType,
		Reference: request.Reference, ExpiresAt: time.Now().Add(service.options.Lifetime),
	}
	if request.KeyExpiresAt != 0 {
		// This clock also decides when the key is forgotten, whereas that of the gateway may be behind.
		if state.KeyExpiresAt = time.Unix(request.KeyExpiresAt, 0); !time.Now().Before(state.KeyExpiresAt) {
			return nil, newRefusal(http.StatusUnauthorized, "upload URL has expired: expiresAt=%s", state.KeyExpiresAt.UTC().Format(time.RFC3339))
		}
	}
	if err := service.checkLimits(directories, request.SizeBytes); err != nil {
		return nil, err
	}
	err := errors.New("no volume is serving")
	for _, chosen := range directories {
		admitted := service.newUpload(chosen, request.Key, state)
		if err = admitted.reserveSpace(false); err != nil {
			continue
		}
		if err = service.createDirectory(chosen); err != nil {
			admitted.releaseData()
			continue
		}
		admitted.isScanned = true
		admitted.mutex.Lock()
		admitted.register()
		return admitted, nil
	}
	return nil, fmt.Errorf("no disk of the node takes the upload: %w", err)
}

func (service *Service) createDirectory(created *directory) error {
	if _, err := service.fileSystem.Stat(created.path); err == nil && created.exists { // A replaced disk lacks it.
		return nil
	}
	err := service.fileSystem.MkdirAll(created.path, 0o700)
	if err == nil {
		err = syncDirectory(service.fileSystem, created.volumePath)
	}
	created.exists = err == nil
	return err
}

func (service *Service) checkLimits(directories []*directory, sizeBytes int64) error {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	var recordCount, unfinishedCount int
	var unfinishedBytes int64
	for _, counted := range directories {
		recordCount += len(counted.uploads)
		unfinishedCount += counted.unfinishedCount
		unfinishedBytes += counted.unfinishedBytes
	}
	switch options := &service.options; {
	case sizeBytes > options.MaxBytes:
		return newRefusal(http.StatusRequestEntityTooLarge, "upload exceeds upload.resumable_max_bytes: sizeBytes=%d maxBytes=%d", sizeBytes, options.MaxBytes)
	case unfinishedCount >= options.MaxCount:
		return fmt.Errorf("the node's unfinished uploads have reached upload.resumable_max_count=%d", options.MaxCount)
	case sizeBytes > options.MaxBytes-unfinishedBytes:
		return fmt.Errorf("the node's unfinished uploads would exceed upload.resumable_max_bytes=%d: unfinishedBytes=%d sizeBytes=%d",
			options.MaxBytes, unfinishedBytes, sizeBytes)
	case recordCount >= maxRecordCount:
		return fmt.Errorf("the node keeps too many uploads for their signed URLs and callbacks: maxRecordCount=%d", maxRecordCount)
	}
	return nil
}

// evictRecords lets the earliest completed uploads beyond evictionThreshold expire, so that they never keep a busy node
// from taking new ones. Their signed URLs and callbacks still keep their records.
func (service *Service) evictRecords() {
	var uploads []*upload
	service.mutex.Lock()
	recordCount := 0
	for _, counted := range service.directories {
		recordCount += len(counted.uploads)
	}
	if recordCount > evictionThreshold {
		for _, listed := range service.directories {
			uploads = slices.AppendSeq(uploads, maps.Values(listed.uploads))
		}
	}
	service.mutex.Unlock()
	slices.SortFunc(uploads, func(first, second *upload) int { return first.orderedAt.Compare(second.orderedAt) })
	excessCount := len(uploads) - evictionThreshold
	for _, oldest := range uploads {
		if excessCount > 0 && oldest.expireIfSettled() {
			excessCount--
		}
	}
}

func (upload *upload) register() {
	upload.service.mutex.Lock()
	defer upload.service.mutex.Unlock()
	upload.directory.uploads[upload.files.key] = upload
}

func (upload *upload) unregister() {
	upload.isRemoved = true
	upload.service.mutex.Lock()
	defer upload.service.mutex.Unlock()
	delete(upload.directory.uploads, upload.files.key)
}

// reserveSpace counts the upload against the limits until releaseData. It counts one that exists even without a reservation.
func (upload *upload) reserveSpace(exists bool) error {
	sizeBytes := partialfile.GetFileBytes(upload.record.SizeBytes) + recordBytes
	release, err := upload.service.options.Disks.ReserveFileBytes(upload.directory.volumePath, sizeBytes, exists)
	if err == nil || exists {
		upload.hasData, upload.releaseSpace = true, release
		upload.countUnfinished(1)
	}
	return err
}

func (upload *upload) releaseData() {
	if upload.releaseSpace != nil {
		upload.releaseSpace()
	}
	upload.hasData, upload.releaseSpace = false, nil
	upload.countUnfinished(-1)
}

func (upload *upload) countUnfinished(change int) {
	service, changedBytes := upload.service, int64(change)*upload.record.SizeBytes
	service.metrics.unfinishedUploads.Add(float64(change))
	service.metrics.unfinishedBytes.Add(float64(changedBytes))
	service.mutex.Lock()
	defer service.mutex.Unlock()
	upload.directory.unfinishedCount += change
	upload.directory.unfinishedBytes += changedBytes
}
