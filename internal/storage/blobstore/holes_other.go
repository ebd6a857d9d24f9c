//go:build !linux

package blobstore

import "errors"

// punchHole leaves the space to compaction.
func punchHole(uintptr, int64, int64) error { return errors.ErrUnsupported }
