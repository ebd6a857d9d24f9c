// Package fsutil has the operations on files and directories that package os lacks.
package fsutil

import (
	"errors"
	"os"
)

// SyncDirectory makes the creation, renaming and removal of the directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
