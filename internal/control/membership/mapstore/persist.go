package mapstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/workers"
)

const (
	// gracePeriod is what a stalled disk adds to the installation of a map, and firstCopyTimeout what all of them add.
	gracePeriod      = 250 * time.Millisecond
	firstCopyTimeout = time.Second
	retryInterval    = 5 * time.Second
)

// directoryWriter writes the maps of one directory.
type directoryWriter struct {
	workers.Latest
	epoch       atomic.Uint64 // Of the last successful write.
	submittedAt time.Time     // Guarded by Store.installMutex.
	isUnlisted  bool          // By the last call of Options.ListDirectories. Guarded by Store.installMutex.

	// The same, for the allocation of the reserve.
	allocator    workers.Latest
	reserveBytes atomic.Int64
	allocatedAt  time.Time

	reservationMutex sync.Mutex
}

// persistMap writes encodedMap to all directories at once, and waits gracePeriod for the others after the first success.
// They go on afterwards. It fails only if no write succeeds, and isOptional is not set.
func (s *Store) persistMap(epoch clustermap.Epoch, encodedMap []byte, isOptional bool) error {
	s.updateWriters()
	if len(s.writers) == 0 {
		s.raiseDurableEpoch(epoch)
	}
	results := make(chan error, len(s.writers))
	for directory := range s.writers {
		s.submitWrite(directory, epoch, func() error { return s.writeMap(directory, encodedMap, isOptional) }, results)
	}
	var timeout <-chan time.Time
	if isOptional && s.GetDurableEpoch() < s.GetMap().Epoch {
		timeout = time.After(gracePeriod)
	} else if isOptional {
		timeout = time.After(firstCopyTimeout)
	}
	var failures []error
	for resultCount := range len(s.writers) {
		select {
		case <-timeout:
			return nil
		case err := <-results:
			if err != nil {
				failures = append(failures, err)
			} else if len(failures) == resultCount {
				timeout = time.After(gracePeriod)
			}
		}
	}
	if isOptional || len(failures) < len(s.writers) {
		return nil
	}
	return errors.Join(failures...)
}

// RepeatFailedWrites starts a write of the installed map to each directory that may lack it, at most once per
// retryInterval, and the allocation of the reserve. It does not block.
func (s *Store) RepeatFailedWrites() {
	if !s.installMutex.TryLock() {
		return
	}
	defer s.installMutex.Unlock()
	s.updateWriters()
	installed := s.getHistory()
	s.maintainReserve(len(installed.encodedMap))
	for directory, writer := range s.writers {
		if installed.epoch == s.bootstrapEpoch || writer.epoch.Load() == uint64(installed.epoch) || time.Since(writer.submittedAt) < retryInterval {
			continue
		}
		s.submitWrite(directory, installed.epoch, func() error {
			if stored, err := readDurableMap(s.options.FileSystem, directory); err == nil && stored.Epoch >= installed.epoch {
				return nil
			}
			return s.writeMap(directory, installed.encodedMap, true)
		}, make(chan error, 1))
	}
}

// submitWrite needs installMutex.
func (s *Store) submitWrite(directory string, epoch clustermap.Epoch, write func() error, results chan<- error) {
	writer := s.writers[directory]
	writer.submittedAt = time.Now()
	done := writer.Submit(func() {
		err := write()
		defer func() { results <- err }()
		if err != nil {
			s.options.Logger.Warn("cannot persist the cluster map in one directory", "error", err)
			return
		}
		writer.epoch.Store(uint64(epoch))
		s.raiseDurableEpoch(epoch)
	})
	s.lastWrites.Store(directory, done)
}

func (s *Store) writeMap(directory string, encodedMap []byte, isOptional bool) error {
	fileSystem, err := s.options.FileSystem, fmt.Errorf("write cluster map: directory=%q: %w", directory, syscall.ENOSPC)
	if !isOptional || createDirectory(fileSystem, directory) != nil || !lacksSpace(fileSystem, directory, int64(len(encodedMap))) {
		err = writeFile(fileSystem, directory, FileName, encodedMap)
	}
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && hasReserve(fileSystem, directory) {
		return writeReserve(fileSystem, directory, encodedMap)
	}
	return err
}

// updateWriters adds the new directories, except those of Options.Directories, some of which may belong to another cluster.
// A directory that is listed again may be on a new disk, so its writer resets its epoch and its reserve.
func (s *Store) updateWriters() {
	if s.options.ListDirectories == nil {
		return
	}
	listed := s.options.ListDirectories()
	for directory, writer := range s.writers {
		wasUnlisted := writer.isUnlisted
		if writer.isUnlisted = !slices.Contains(listed, directory); wasUnlisted && !writer.isUnlisted {
			writer.epoch.Store(0)
			writer.reserveBytes.Store(0)
		}
	}
	for _, directory := range listed {
		if s.writers[directory] == nil && !slices.Contains(s.options.Directories, directory) {
			s.writers[directory] = &directoryWriter{}
		}
	}
}
