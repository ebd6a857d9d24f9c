package volumedir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"syscall"
)

// CheckAvailableBytes ignores an error of the measurement, which the write that follows meets too.
func (directory Directory) CheckAvailableBytes(requiredBytes int64) error {
	if usage, err := directory.FileSystem.GetDiskUsage(directory.Path); err == nil && usage.AvailBytes < uint64(requiredBytes) {
		return fmt.Errorf("availableBytes=%d requiredBytes=%d: %w", usage.AvailBytes, requiredBytes, syscall.ENOSPC)
	}
	return nil
}

// PreallocateFile creates an empty file that occupies sizeBytes, if the file system has fallocate.
func (directory Directory) PreallocateFile(name string, sizeBytes int64) error {
	file, err := directory.CreateFile(name)
	if err != nil {
		return err
	}
	defer CloseQuietly(file)
	if err := file.Preallocate(0, sizeBytes); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// WriteRandomFile occupies sizeBytes also on a file system that ignores fallocate and compresses zeros.
func (directory Directory) WriteRandomFile(name string, sizeBytes int64) error {
	file, err := directory.CreateFile(name)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, sizeBytes)
	return errors.Join(err, file.Sync(), file.Close())
}

// ProbeSpace fails unless an inode and sizeBytes can be allocated, which also tests the quotas.
func (directory Directory) ProbeSpace(name string, sizeBytes int64) error {
	return errors.Join(directory.PreallocateFile(name, sizeBytes), directory.RemoveFile(name))
}
