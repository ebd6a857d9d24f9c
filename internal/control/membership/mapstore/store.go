// Package mapstore holds one process's copy of the cluster map: it persists the
// map, serves it to peers and fetches newer versions from them.
//
// Invariants:
//   - The epoch and the format version of the installed map never decrease, and its cluster ID never changes.
//   - A map is fsynced before it is installed, unless Options.IsPersistenceOptional accepts it. GetDurableEpoch then tells.
//   - No map of a generation below the reserved one is installed, except as the base of another recovery.
//   - No map is installed while an action passed to WithMap runs.
package mapstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// Options configures Open.
type Options struct {
	BootstrapMapPath string
	// Directories each receive a copy of the map. With none, the map is kept in memory only.
	Directories []string
	// ListDirectories, if set, returns those that are usable now. Any new one receives the later maps too.
	ListDirectories func() []string
	// CheckMap, if set, can reject the installation of a newer map.
	CheckMap func(*clustermap.Map) error
	// IsPersistenceOptional, if set, reports whether a map is installed even if no directory is writable.
	IsPersistenceOptional func(*clustermap.Map) bool
	// MeasureStoredBytes, if set, returns the size of the node's records, which bounds that space.
	MeasureStoredBytes func() int64
	// RaiseDiskVersion, if set, durably keeps the releases that do not support a version from starting on the
	// process's disks. It must be cheap when there is nothing to do. Its calls never overlap.
	RaiseDiskVersion func(clustermap.FormatVersion) error
	Logger           *slog.Logger
	// FileSystem holds Directories. It is the operating system's if nil.
	FileSystem vfs.FS
}

// Store is safe for concurrent use.
type Store struct {
	options        Options
	current        atomic.Pointer[clustermap.Map]
	writers        map[string]*directoryWriter // by directory; guarded by installMutex
	bootstrapEpoch clustermap.Epoch            // Of Options.BootstrapMapPath, or 0.
	durableEpoch   atomic.Uint64               // See GetDurableEpoch.
	// reservedGeneration changes under installMutex.
	reservedGeneration atomic.Uint64
	// lastPersist is the write of a map that is in progress or has failed. It is nil after a successful one.
	lastPersist atomic.Pointer[persistAttempt]
	lastWrites  sync.Map // by directory, the channel that is closed when its latest write has ended

	installMutex sync.Mutex   // serializes Install; guards subscribers
	useMutex     sync.RWMutex // held for reading by WithMap, for writing while current is replaced
	subscribers  []func(*clustermap.Map)

	diskVersionMutex sync.Mutex // serializes Options.RaiseDiskVersion

	historyMutex sync.Mutex
	history      history

	fetchMutex sync.Mutex
	fetches    map[string]*fetch // in progress, by peer
}

// Open loads the newest valid map among the bootstrap file and the directories. It writes nothing.
func Open(options Options) (*Store, error) {
	options.FileSystem = cmp.Or(options.FileSystem, vfs.Default)
	bootstrap, bootstrapErr := ReadMapFile(options.BootstrapMapPath)
	if errors.Is(bootstrapErr, clustermap.ErrUnsupportedFormat) {
		return nil, bootstrapErr
	}
	newest, directories, err := loadNewestMap(options, bootstrap, bootstrapErr)
	if err != nil {
		return nil, err
	}
	store := &Store{options: options, writers: map[string]*directoryWriter{}, fetches: map[string]*fetch{}}
	for _, directory := range directories {
		store.writers[directory] = &directoryWriter{}
	}
	store.history = history{epoch: newest.Epoch, encodedMap: newest.Encode()}
	if bootstrap != nil {
		store.bootstrapEpoch = bootstrap.Epoch
	}
	store.current.Store(newest)
	store.reservedGeneration.Store(loadReservation(options, directories))
	store.raiseDurableEpoch(newest.Epoch)
	return store, nil
}

// GetMap returns the installed map.
func (s *Store) GetMap() *clustermap.Map { return s.current.Load() }

// GetDurableEpoch returns the epoch of the map that a restart would load.
func (s *Store) GetDurableEpoch() clustermap.Epoch { return clustermap.Epoch(s.durableEpoch.Load()) }

func (s *Store) raiseDurableEpoch(epoch clustermap.Epoch) {
	for known := s.durableEpoch.Load(); known < uint64(epoch) && !s.durableEpoch.CompareAndSwap(known, uint64(epoch)); {
		known = s.durableEpoch.Load()
	}
}

// WithMap runs action on the installed map, and delays any installation until it returns.
// The action must not call WithMap, Install or CatchUp.
func (s *Store) WithMap(action func(*clustermap.Map) error) error {
	s.useMutex.RLock()
	defer s.useMutex.RUnlock()
	return action(s.current.Load())
}

// Subscribe registers onChange, which is called after every later installation, in epoch order.
// It must not block or call Subscribe, Install or CatchUp.
func (s *Store) Subscribe(onChange func(*clustermap.Map)) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	s.subscribers = append(s.subscribers, onChange)
}

// Install persists and installs next, unless the installed map is at least as new.
func (s *Store) Install(next *clustermap.Map) error { return s.installMap(next, false) }

func (s *Store) installMap(next *clustermap.Map, isRecoveryBase bool) error {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	previous := s.current.Load()
	if next.ClusterID != previous.ClusterID {
		return fmt.Errorf("install map: clusterID=%q differs from expectedClusterID=%q", next.ClusterID, previous.ClusterID)
	}
	if next.Epoch <= previous.Epoch {
		return nil
	}
	if reserved := s.GetReservedGeneration(); next.Epoch.GetGeneration() < reserved && !isRecoveryBase {
		return fmt.Errorf("install map: epoch=%d: a recovery has reserved generation=%d: if it has failed, repeat `coralreel cluster recover`",
			next.Epoch, reserved)
	}
	if !next.AllowsFormat(previous.FormatVersion) {
		return fmt.Errorf("install map: epoch=%d lowers formatVersion=%d to %d", next.Epoch, previous.FormatVersion, next.FormatVersion)
	}
	if s.options.CheckMap != nil {
		if err := s.options.CheckMap(next); err != nil {
			return fmt.Errorf("install map: epoch=%d: %w", next.Epoch, err)
		}
	}
	encodedMap := next.Encode()
	if err := s.attemptPersist(next.Epoch, encodedMap, s.options.IsPersistenceOptional != nil && s.options.IsPersistenceOptional(next)); err != nil {
		return fmt.Errorf("install map: epoch=%d: %w", next.Epoch, err)
	}
	// The history advances first, so a peer that has seen the new epoch can always fetch it.
	s.recordHistory(previous, next, encodedMap)
	s.useMutex.Lock()
	s.current.Store(next)
	s.useMutex.Unlock()
	for _, onChange := range s.subscribers {
		onChange(next)
	}
	return nil
}
