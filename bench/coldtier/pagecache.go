package main

import (
	"context"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// expirePages evicts each page of a segment once it has been cached for lifetime, until ctx ends. Unlike evictSegments,
// it leaves a node the pages that it has just loaded for a view or a repair, as a real page cache does.
func (disks *diskArray) expirePages(ctx context.Context, lifetime time.Duration) {
	secondsByPath := map[string][]uint8{}
	wait.RunOnTicks(ctx, time.Second, func() {
		for _, volume := range disks.volumes {
			paths, _ := filepath.Glob(filepath.Join(volume, "*.segment"))
			for _, path := range paths {
				secondsByPath[path] = expireFilePages(path, secondsByPath[path], uint8(min(lifetime.Seconds(), 254)))
			}
		}
	})
}

// expireFilePages takes and returns the number of consecutive calls that have found each page cached.
func expireFilePages(path string, counts []uint8, maxCount uint8) []uint8 {
	file, err := os.Open(path)
	if err != nil { // A node may have deleted it meanwhile.
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil { // The file is empty.
		return nil
	}
	defer func() { _ = unix.Munmap(mapping) }()
	pageBytes := os.Getpagesize()
	updated := make([]uint8, (len(mapping)+pageBytes-1)/pageBytes)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&updated[0]))); errno != 0 {
		return nil
	}
	for index := range updated {
		if updated[index] &= 1; updated[index] == 1 && index < len(counts) {
			updated[index] += counts[index]
		}
	}
	for index := 0; index < len(updated); index++ {
		start := index
		for ; index < len(updated) && updated[index] > maxCount; index++ {
			updated[index] = 0
		}
		if index > start {
			_ = unix.Fadvise(int(file.Fd()), int64(start*pageBytes), int64((index-start)*pageBytes), unix.FADV_DONTNEED)
		}
	}
	return updated
}
