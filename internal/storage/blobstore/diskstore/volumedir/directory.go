// Package volumedir performs the file operations of one volume: durable creation and replacement, checksummed JSON
// documents, allocation, control of the page cache, and the checks of the file system. It knows nothing about records.
package volumedir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/platform/diskhandle"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// The names in a volume's directory.
const (
	IdentityFileName = "IDENTITY"
	LockFileName     = "LOCK"
	segmentSuffix    = ".segment"
	blobSuffix       = ".blob"
	TemporarySuffix  = ".tmp"
	// maxDocumentBytes bounds the identity and state files.
	maxDocumentBytes = 16 << 20
)

// FileName names a segment or a blob file. Both take their numbers from one counter that starts at 1.
type FileName struct {
	Number uint32
	IsBlob bool
}

func (name FileName) String() string {
	if name.IsBlob {
		return fmt.Sprintf("%010d%s", name.Number, blobSuffix)
	}
	return fmt.Sprintf("%010d%s", name.Number, segmentSuffix)
}

// ParseFileName is the inverse of FileName.String. It reports false for any other name.
func ParseFileName(text string) (FileName, bool) {
	digits, _, _ := strings.Cut(text, ".")
	number, err := strconv.ParseUint(digits, 10, 32)
	name := FileName{Number: uint32(number), IsBlob: strings.HasSuffix(text, blobSuffix)}
	return name, err == nil && number > 0 && name.String() == text
}

// Directory performs file operations relative to the root of a volume.
type Directory struct {
	FileSystem vfs.FS
	Path       string
	Route      diskhandle.Router // beneath FileSystem, for the system calls that vfs.FS lacks
}

// GetPath returns the path of the named file.
func (directory Directory) GetPath(name string) string {
	return directory.FileSystem.PathJoin(directory.Path, name)
}

// CreateFile creates or truncates a file.
func (directory Directory) CreateFile(name string) (vfs.File, error) {
	return directory.FileSystem.Create(directory.GetPath(name), vfs.WriteCategoryUnspecified)
}

// OpenForUpdate does not create a missing file, unlike vfs.FS.OpenReadWrite.
func (directory Directory) OpenForUpdate(name string) (vfs.File, error) {
	if err := directory.CheckExists(name); err != nil {
		return nil, err
	}
	return directory.FileSystem.OpenReadWrite(directory.GetPath(name), vfs.WriteCategoryUnspecified)
}

// CheckExists returns the error of a stat of the named file.
func (directory Directory) CheckExists(name string) error {
	_, err := directory.FileSystem.Stat(directory.GetPath(name))
	return err
}

// RemoveFile ignores a missing file.
func (directory Directory) RemoveFile(name string) error {
	if err := directory.FileSystem.Remove(directory.GetPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SyncEntries makes created, renamed and removed names durable.
func (directory Directory) SyncEntries() error {
	file, err := directory.FileSystem.OpenDir(directory.Path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDurably creates the directory and its missing parents. It also fsyncs the entry of the deepest
// one that exists, because an earlier call may have crashed just after creating it.
func (directory Directory) CreateDurably() error {
	parent := directory
	parent.Path = directory.FileSystem.PathDir(directory.Path)
	switch _, err := directory.FileSystem.Stat(directory.Path); {
	case parent.Path == directory.Path, err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil:
		if err := parent.SyncEntries(); !errors.Is(err, fs.ErrPermission) { // Then another user created it.
			return err
		}
		return nil
	}
	if err := parent.CreateDurably(); err != nil {
		return err
	}
	if err := directory.FileSystem.MkdirAll(directory.Path, 0o700); err != nil {
		return err
	}
	return parent.SyncEntries()
}

// ReplaceFile atomically and durably replaces a file with what writeContent writes.
func (directory Directory) ReplaceFile(name string, writeContent func(io.Writer) error) (err error) {
	defer func() {
		if IsOutOfSpace(err) { // The partial file would take the space that the ballast frees for deletes.
			err = errors.Join(err, directory.RemoveFile(name+TemporarySuffix))
		}
	}()
	file, err := directory.CreateFile(name + TemporarySuffix)
	if err != nil {
		return err
	}
	if err := errors.Join(writeContent(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := directory.FileSystem.Rename(directory.GetPath(name+TemporarySuffix), directory.GetPath(name)); err != nil {
		return err
	}
	return directory.SyncEntries()
}

// WriteDocument is ReplaceFile with two lines: JSON, and its CRC-32C in hex.
// document must encode as a nonempty object, to which the fields of DocumentStamp are added.
func (directory Directory) WriteDocument(name string, document any) error {
	line, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return directory.ReplaceFile(name, func(file io.Writer) error {
		birthTime, _, timesErr := directory.getFileTimes(name + TemporarySuffix)
		line = fmt.Appendf(line[:len(line)-1], `,"birth_time":%d}`, birthTime)
		_, err := fmt.Fprintf(file, "%s\n%s", line, FormatChecksumLine(line))
		return errors.Join(timesErr, err)
	})
}

// ReadFile returns at most the first maxBytes of a file.
func (directory Directory) ReadFile(name string, maxBytes int64) ([]byte, error) {
	file, err := directory.FileSystem.Open(directory.GetPath(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxBytes))
	return content, errors.Join(err, file.Close())
}

// ReadDocument is the inverse of WriteDocument. A checksum mismatch is blobstore.ErrCorrupt.
func (directory Directory) ReadDocument(name string, document any) error {
	content, err := directory.ReadFile(name, maxDocumentBytes)
	if err != nil {
		return err
	}
	line, checksumLine, _ := bytes.Cut(content, []byte("\n"))
	if string(checksumLine) != FormatChecksumLine(line) {
		return fmt.Errorf("checksum mismatch: path=%q: %w", directory.GetPath(name), blobstore.ErrCorrupt)
	}
	return json.Unmarshal(line, document)
}

// ReadOptionalDocument reports false for a missing or damaged document. A shortage says nothing about it, and is an error.
func (directory Directory) ReadOptionalDocument(name string, document any) (isFound bool, err error) {
	if err = directory.ReadDocument(name, document); IsOutOfResources(err) {
		return false, err
	}
	return err == nil, nil
}

// FormatChecksumLine returns the second line of the document whose first is line.
func FormatChecksumLine(line []byte) string {
	return fmt.Sprintf("%08x\n", crc32.Checksum(line, crc32.MakeTable(crc32.Castagnoli)))
}

// CloseQuietly closes a file whose writes are fsynced or abandoned, so an error has no consequence.
func CloseQuietly(file io.Closer) { _ = file.Close() }
