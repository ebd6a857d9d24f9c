package diskstore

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

const (
	segmentSuffix   = ".segment"
	blobSuffix      = ".blob"
	temporarySuffix = ".tmp"
	// maxDocumentBytes bounds the identity and state files.
	maxDocumentBytes = 16 << 20
)

// fileName names a segment or a blob file. Both take their numbers from one counter that starts at 1.
type fileName struct {
	number uint32
	isBlob bool
}

func (name fileName) String() string {
	if name.isBlob {
		return fmt.Sprintf("%010d%s", name.number, blobSuffix)
	}
	return fmt.Sprintf("%010d%s", name.number, segmentSuffix)
}

func parseFileName(text string) (fileName, bool) {
	digits, _, _ := strings.Cut(text, ".")
	number, err := strconv.ParseUint(digits, 10, 32)
	name := fileName{number: uint32(number), isBlob: strings.HasSuffix(text, blobSuffix)}
	return name, err == nil && number > 0 && name.String() == text
}

// directory performs file operations relative to the root of a volume.
type directory struct {
	fileSystem vfs.FS
	path       string
	route      diskhandle.Router // beneath fileSystem, for the system calls that vfs.FS lacks
}

func (directory directory) getPath(name string) string {
	return directory.fileSystem.PathJoin(directory.path, name)
}

func (directory directory) createFile(name string) (vfs.File, error) {
	return directory.fileSystem.Create(directory.getPath(name), vfs.WriteCategoryUnspecified)
}

// openForUpdate does not create a missing file, unlike vfs.FS.OpenReadWrite.
func (directory directory) openForUpdate(name string) (vfs.File, error) {
	if err := directory.checkExists(name); err != nil {
		return nil, err
	}
	return directory.fileSystem.OpenReadWrite(directory.getPath(name), vfs.WriteCategoryUnspecified)
}

func (directory directory) checkExists(name string) error {
	_, err := directory.fileSystem.Stat(directory.getPath(name))
	return err
}

// removeFile ignores a missing file.
func (directory directory) removeFile(name string) error {
	if err := directory.fileSystem.Remove(directory.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// syncEntries makes created, renamed and removed names durable.
func (directory directory) syncEntries() error {
	file, err := directory.fileSystem.OpenDir(directory.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// createDurably creates the directory and its missing parents. It also fsyncs the entry of the deepest
// one that exists, because an earlier call may have crashed just after creating it.
func (directory directory) createDurably() error {
	parent := directory
	parent.path = directory.fileSystem.PathDir(directory.path)
	switch _, err := directory.fileSystem.Stat(directory.path); {
	case parent.path == directory.path, err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil:
		if err := parent.syncEntries(); !errors.Is(err, fs.ErrPermission) { // Then another user created it.
			return err
		}
		return nil
	}
	if err := parent.createDurably(); err != nil {
		return err
	}
	if err := directory.fileSystem.MkdirAll(directory.path, 0o700); err != nil {
		return err
	}
	return parent.syncEntries()
}

// replaceFile atomically and durably replaces a file with what writeContent writes.
func (directory directory) replaceFile(name string, writeContent func(io.Writer) error) (err error) {
	defer func() {
		if isOutOfSpace(err) { // The partial file would take the space that the ballast frees for deletes.
			err = errors.Join(err, directory.removeFile(name+temporarySuffix))
		}
	}()
	file, err := directory.createFile(name + temporarySuffix)
	if err != nil {
		return err
	}
	if err := errors.Join(writeContent(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := directory.fileSystem.Rename(directory.getPath(name+temporarySuffix), directory.getPath(name)); err != nil {
		return err
	}
	return directory.syncEntries()
}

// writeDocument is replaceFile with two lines: JSON, and its CRC-32C in hex.
// document must encode as a nonempty object, to which the fields of documentStamp are added.
func (directory directory) writeDocument(name string, document any) error {
	line, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return directory.replaceFile(name, func(file io.Writer) error {
		birthTime, _, timesErr := directory.getFileTimes(name + temporarySuffix)
		line = fmt.Appendf(line[:len(line)-1], `,"birth_time":%d}`, birthTime)
		_, err := fmt.Fprintf(file, "%s\n%s", line, formatChecksumLine(line))
		return errors.Join(timesErr, err)
	})
}

// readFile returns at most the first maxBytes of a file.
func (directory directory) readFile(name string, maxBytes int64) ([]byte, error) {
	file, err := directory.fileSystem.Open(directory.getPath(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxBytes))
	return content, errors.Join(err, file.Close())
}

func (directory directory) readDocument(name string, document any) error {
	content, err := directory.readFile(name, maxDocumentBytes)
	if err != nil {
		return err
	}
	line, checksumLine, _ := bytes.Cut(content, []byte("\n"))
	if string(checksumLine) != formatChecksumLine(line) {
		return fmt.Errorf("checksum mismatch: path=%q: %w", directory.getPath(name), blobstore.ErrCorrupt)
	}
	return json.Unmarshal(line, document)
}

// readOptionalDocument reports false for a missing or damaged document. A shortage says nothing about it, and is an error.
func (directory directory) readOptionalDocument(name string, document any) (isFound bool, err error) {
	if err = directory.readDocument(name, document); isOutOfResources(err) {
		return false, err
	}
	return err == nil, nil
}

func formatChecksumLine(line []byte) string {
	return fmt.Sprintf("%08x\n", crc32.Checksum(line, castagnoliTable))
}

// closeQuietly closes a file whose writes are fsynced or abandoned, so an error has no consequence.
func closeQuietly(file io.Closer) { _ = file.Close() }
