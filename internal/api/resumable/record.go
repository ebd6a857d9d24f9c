package resumable

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// An upload is two files in the directory "uploads" of a volume. KEY.data has the format of package partialfile.
// KEY.record is one line with the JSON of a record, and one with its CRC-32C in hexadecimal. It is replaced through KEY.tmp.
const (
	directoryName   = "uploads"
	dataSuffix      = ".data"
	recordSuffix    = ".record"
	temporarySuffix = ".tmp"
	recordVersion   = 1
)

var errCorruptRecord = errors.New("the record has a wrong checksum or version")

// record is the durable state of an upload.
type record struct {
	Version     int       `json:"version"`
	SizeBytes   int64     `json:"size_bytes"`
	Metadata    string    `json:"metadata,omitzero"`
	ContentType string    `json:"content_type,omitzero"`
	Reference   string    `json:"reference,omitzero"`
	ExpiresAt   time.Time `json:"expires_at"`
	// KeyExpiresAt is the first time at which the upload's signed URL is invalid.
	KeyExpiresAt time.Time `json:"key_expires_at,omitzero"`
	IsTerminated bool      `json:"is_terminated,omitzero"`

	// ID may be stored, in whole or in part. It is durable if CompletedAt is set.
	ID          recordedID `json:"id,omitzero"`
	CompletedAt time.Time  `json:"completed_at,omitzero"`
	// WithdrawnIDs were never revealed, and lack a durable tombstone.
	WithdrawnIDs     []recordedID `json:"withdrawn_ids,omitempty"`
	HasCallbackEnded bool         `json:"has_callback_ended,omitzero"`
}

// recordedID is an ID that encodes as its text.
type recordedID struct{ videoid.ID }

func (id recordedID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id *recordedID) UnmarshalText(text []byte) (err error) {
	id.ID, err = videoid.Parse(string(text))
	return err
}

func (state *record) hasID() bool       { return state.ID != recordedID{} }
func (state *record) isCompleted() bool { return !state.CompletedAt.IsZero() }

func (state *record) hasPendingCallback() bool {
	return state.isCompleted() && state.Reference != "" && !state.HasCallbackEnded
}

func formatChecksumLine(line []byte) []byte {
	return fmt.Appendf(nil, "%08x\n", crc32.Checksum(line, crc32.MakeTable(crc32.Castagnoli)))
}

func decodeRecord(content []byte) (decoded record, err error) {
	line, checksumLine, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.Equal(checksumLine, formatChecksumLine(line)) || json.Unmarshal(line, &decoded) != nil || decoded.Version != recordVersion {
		return record{}, errCorruptRecord
	}
	return decoded, nil
}

// uploadFiles are the files of one upload. Their errors have only the label of key, which is a credential.
type uploadFiles struct {
	fileSystem     vfs.FS
	directory, key string
}

func (files uploadFiles) getPath(suffix string) string {
	return files.fileSystem.PathJoin(files.directory, files.key+suffix)
}

func (files uploadFiles) readRecord() (record, error) {
	file, err := files.fileSystem.Open(files.getPath(recordSuffix))
	if err != nil {
		return record{}, files.wrapError("open the record", err)
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return record{}, files.wrapError("read the record", err)
	}
	return decodeRecord(content)
}

// writeRecord replaces the record atomically and durably. After an error, the file may have either version.
func (files uploadFiles) writeRecord(state record) error {
	line, err := json.Marshal(state)
	if err != nil {
		return err
	}
	file, err := files.fileSystem.Create(files.getPath(temporarySuffix), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = fmt.Fprintf(file, "%s\n%s", line, formatChecksumLine(line))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err == nil {
		err = files.fileSystem.Rename(files.getPath(temporarySuffix), files.getPath(recordSuffix))
	}
	if err != nil {
		return files.wrapError("save the record", errors.Join(err, files.removeFiles(temporarySuffix)))
	}
	return syncDirectory(files.fileSystem, files.directory)
}

// useData calls use with the data file, which it creates if necessary.
func (files uploadFiles) useData(use func(vfs.File) error) error {
	file, err := files.fileSystem.OpenReadWrite(files.getPath(dataSuffix), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(use(file), file.Close())
	}
	return files.wrapError("store the upload", err)
}

// removeFiles ignores missing files. It needs no fsync, because a start removes them again.
func (files uploadFiles) removeFiles(suffixes ...string) error {
	for _, suffix := range suffixes {
		if err := files.fileSystem.Remove(files.getPath(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return files.wrapError("remove a file", err)
		}
	}
	return nil
}

func (files uploadFiles) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &fileError{operation, files.key, err}
}

type fileError struct {
	operation, key string
	cause          error
}

func (err *fileError) Error() string {
	return err.operation + ": " + strings.ReplaceAll(err.cause.Error(), err.key, GetLabel(err.key))
}

func (err *fileError) Unwrap() error { return err.cause }

func syncDirectory(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
