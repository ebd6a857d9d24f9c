package diskstore

import (
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
)

// maxReadAttemptCount bounds the retries of a read whose record keeps being moved or replaced.
const maxReadAttemptCount = 8

// ReadRange implements blobstore.Store.
func (store *DiskStore) ReadRange(request blobstore.Range) (data []byte, owner *buffer.Buffer, err error) {
	length := request.Length
	read := func(volume *volume, record indexdb.Location) (err error) {
		if record.Profile != request.Profile {
			return blobstore.ErrNotFound
		}
		if request.Length, err = blobstore.ResolveRange(int64(record.PayloadBytes), request.Offset, length); err == nil {
			data, owner, err = volume.readRange(&request, record)
		}
		return err
	}
	// An empty range has no checksum that could confirm a locator.
	if isDone, err := store.withLocator(&request.Key, request.Profile, read); isDone && (err != nil || len(data) > 0) {
		return data, owner, err
	}
	err = store.withRecord(&request.Key, read)
	return data, owner, err
}

// withRecord runs read on the record of key without its lock. Reclamation may free the bytes
// meanwhile, so ErrCorrupt is reported only if the index still has that very location.
func (store *DiskStore) withRecord(key *blobstore.Key, read func(*volume, indexdb.Location) error) error {
	for range maxReadAttemptCount {
		source, record, err := store.findRecord(key)
		if err != nil {
			return err
		}
		readErr := read(source, record)
		if readErr == nil || !errors.Is(readErr, blobstore.ErrCorrupt) {
			return readErr
		}
		readErr = fmt.Errorf("read record: %s directory=%q: %w", key.GetLabel(), source.Path, readErr)
		isRemoved, err := store.removeCorruptRecord(*key, readErr, func(volume *volume, current indexdb.Location) bool {
			return volume == source && current == record
		})
		if err != nil {
			return err
		}
		if isRemoved {
			return readErr
		}
	}
	return fmt.Errorf("read record: %s moved during each of %d attempts: %w", key.GetLabel(), maxReadAttemptCount, blobstore.ErrUnavailable)
}
