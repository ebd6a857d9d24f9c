package mapstore

import (
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// A full disk has no space for a new file, so one directory keeps two preallocated reserve files. A map that does not fit
// overwrites the older one in place. Their content is a length (4 bytes, big-endian), then clustermap.Map.Encode.

const (
	blockBytes = 4 << 10
	// storedBytesPerReserveByte makes the two files cost at most 0.1% of a node's records, or one block each.
	storedBytesPerReserveByte = 2048
	// minFreeBytes keeps new files from taking the last space of a disk, which deletes need.
	minFreeBytes = 64 << 10
)

func listReservePaths(directory string) [2]string {
	return [...]string{filepath.Join(directory, "reserve-0.v1"), filepath.Join(directory, "reserve-1.v1")}
}

func lacksSpace(fileSystem vfs.FS, directory string, sizeBytes int64) bool {
	usage, err := fileSystem.GetDiskUsage(directory)
	return err == nil && usage.AvailBytes < uint64(minFreeBytes+sizeBytes) // After an error, the write itself tells.
}

// computeReserveBytes lets the map grow by at least a quarter while the disks are full.
func computeReserveBytes(mapBytes int) int64 {
	return (int64(mapBytes)*5/4/blockBytes + 1) * blockBytes
}

// maintainReserve starts the allocation of the reserve in the first usable directory, if that is due. It needs installMutex.
func (s *Store) maintainReserve(mapBytes int) {
	directories, sizeBytes := s.options.Directories, computeReserveBytes(mapBytes)
	if s.options.ListDirectories != nil {
		directories = s.options.ListDirectories()
	}
	if len(directories) == 0 {
		return
	}
	writer := s.writers[directories[0]]
	if writer == nil || writer.reserveBytes.Load() >= sizeBytes || time.Since(writer.allocatedAt) < retryInterval {
		return
	}
	writer.allocatedAt = time.Now()
	writer.allocator.Submit(func() {
		if s.options.MeasureStoredBytes != nil {
			sizeBytes = min(sizeBytes, max(1, s.options.MeasureStoredBytes()/storedBytesPerReserveByte/blockBytes)*blockBytes)
		}
		if writer.reserveBytes.Load() >= sizeBytes {
			return
		}
		if err := allocateReserve(s.options.FileSystem, directories[0], sizeBytes); err != nil {
			s.options.Logger.Debug("cannot reserve space for later cluster maps", "directory", directories[0], "error", err)
		} else {
			writer.reserveBytes.Store(sizeBytes)
		}
	})
}

func hasReserve(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Stat(listReservePaths(directory)[1])
	return err == nil
}

func allocateReserve(fileSystem vfs.FS, directory string, sizeBytes int64) error {
	if err := createDirectory(fileSystem, directory); err != nil {
		return err
	}
	if lacksSpace(fileSystem, directory, 2*sizeBytes) {
		return syscall.ENOSPC
	}
	for _, path := range listReservePaths(directory) {
		file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Preallocate(0, sizeBytes), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func writeReserve(fileSystem vfs.FS, directory string, encodedMap []byte) error {
	_, newestIndex := readReserve(fileSystem, directory)
	file, err := fileSystem.OpenReadWrite(listReservePaths(directory)[1-newestIndex], vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(binary.BigEndian.AppendUint32(nil, uint32(len(encodedMap))), encodedMap...), 0)
	return errors.Join(err, file.Sync(), file.Close(), syncDirectoryAndParent(fileSystem, directory))
}

// readReserve returns the newest valid map of the reserve files, or nil, and the index of its file.
func readReserve(fileSystem vfs.FS, directory string) (newest *clustermap.Map, newestIndex int) {
	for index, path := range listReservePaths(directory) {
		// A file is empty until its first use, and torn after a crash.
		if decoded, err := readReserveFile(fileSystem, path); err == nil && (newest == nil || decoded.Epoch > newest.Epoch) {
			newest, newestIndex = decoded, index
		}
	}
	return newest, newestIndex
}

// readReserveFile also fsyncs the file, because the process that wrote it may have crashed before it did so.
func readReserveFile(fileSystem vfs.FS, path string) (*clustermap.Map, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	var length uint32
	lengthErr := binary.Read(file, binary.BigEndian, &length)
	encodedMap, err := io.ReadAll(io.LimitReader(file, int64(length)))
	if err := errors.Join(lengthErr, err, file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	return clustermap.Decode(encodedMap)
}
