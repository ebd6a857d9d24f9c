//go:build !linux

package blobstore

func disableAccessTime(uintptr) {}
