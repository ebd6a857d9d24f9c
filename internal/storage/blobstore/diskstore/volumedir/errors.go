package volumedir

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// IsOutOfSpace reports a full file system or an exceeded quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsOutOfResources reports that the process lacks descriptors or memory.
func IsOutOfResources(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// IsShortage reports an error that says nothing against the disk, and may not recur.
func IsShortage(err error) bool { return IsOutOfSpace(err) || IsOutOfResources(err) }

// ErrFileDamaged is the ErrCorrupt of a truncated, deleted or partly unreadable file, which affects other records too.
var ErrFileDamaged = fmt.Errorf("file is truncated, missing or unreadable: %w", blobstore.ErrCorrupt)
