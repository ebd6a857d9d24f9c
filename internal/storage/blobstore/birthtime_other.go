//go:build !linux

package blobstore

// GetBirthTime returns 0, as on a file system that does not record it.
func GetBirthTime(string) int64 { return 0 }
