package blobstore

import (
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// maxReadAttemptCount bounds the retries of a read whose record keeps being moved or replaced.
const maxReadAttemptCount = 8

// ReadRange implements Store.
func (store *DiskStore) ReadRange(request Range) (data []byte, owner *buffer.Buffer, err error) {
	length := request.Length
	read := func(volume *volume, record location) (err error) {
		if record.profile != request.Profile {
			return ErrNotFound
		}
		if request.Length, err = ResolveRange(int64(record.payloadBytes), request.Offset, length); err == nil {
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

// ResolveRange returns the number of bytes that Store.ReadRange returns for a range, or ErrInvalid.
func ResolveRange(payloadBytes, offset, length int64) (int64, error) {
	if offset < 0 || offset > payloadBytes || length > payloadBytes-offset {
		return 0, fmt.Errorf("%w: offset=%d length=%d payloadBytes=%d", ErrInvalid, offset, length, payloadBytes)
	}
	if length < 0 {
		return payloadBytes - offset, nil
	}
	return length, nil
}

// withRecord runs read on the record of key without its lock. Reclamation may free the bytes
// meanwhile, so ErrCorrupt is reported only if the index still has that very location.
func (store *DiskStore) withRecord(key *Key, read func(*volume, location) error) error {
	for range maxReadAttemptCount {
		source, record, err := store.findRecord(key)
		if err != nil {
			return err
		}
		readErr := read(source, record)
		if readErr == nil || !errors.Is(readErr, ErrCorrupt) {
			return readErr
		}
		readErr = fmt.Errorf("read record: %s directory=%q: %w", key.GetLabel(), source.path, readErr)
		isRemoved, err := store.removeCorruptRecord(*key, readErr, func(volume *volume, current location) bool {
			return volume == source && current == record
		})
		if err != nil {
			return err
		}
		if isRemoved {
			return readErr
		}
	}
	return fmt.Errorf("read record: %s moved during each of %d attempts: %w", key.GetLabel(), maxReadAttemptCount, ErrUnavailable)
}
