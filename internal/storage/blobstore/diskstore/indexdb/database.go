// Package indexdb keeps the checkpoint of a volume's index in Pebble (database.go), and encodes a video's entry
// (locations.go). It turns Pebble's fatal errors into the failure of one volume (fatal.go), and reads tables in large
// windows for scans (sweep.go). The caller defines the keys.
package indexdb

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/badsector"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const (
	// DirectoryName is the subdirectory of a volume that has the database.
	DirectoryName = "index"
	// RollbackMarkerName is a file of release 0.4.0 in that directory, which is hidden from Pebble.
	RollbackMarkerName = "marker.unlogged-drops"
	manifestPrefix     = "MANIFEST-"
	tableSuffix        = ".sst"
	IngestFileName     = "ingest.tmp"
	indexProbeName     = "index-probe" + volumedir.TemporarySuffix
	// BlockCacheBytes serves mutations, listings and the scrubber; reads use the locator tables.
	// It is shared by all volumes and allocated on demand.
	BlockCacheBytes        = 64 << 20
	maxOpenTableCount      = 512
	MinCheckpointFreeBytes = 64 << 10
)

// A rebuild of the index resolves ErrIndexCorrupt. The others follow a call of Fatalf by Pebble.
var (
	ErrIndexCorrupt  = errors.New("index is corrupt")
	ErrIndexFatal    = errors.New("index cannot continue")
	ErrIndexShortage = fmt.Errorf("%w after a shortage", ErrIndexFatal)
)

// Database is the Pebble instance that holds a volume's checkpoint. It is written only by ingesting
// sorted tables, which is atomic and durable, so it needs neither a WAL nor a memtable.
// It is created by the first checkpoint, and reads as empty before.
type Database struct {
	Directory  volumedir.Directory
	badSectors *badsector.Tracker
	cache      *pebble.Cache
	onError    func(error) // receives the errors of Pebble's background goroutines
	isStopping func() bool // ends the retries of waitForResources

	windows      windowCache
	HasNewTables atomic.Bool // since the last call of CompactGarbage
	DefersMerges bool        // makes IngestChanges pause compactions, which would fill the disk and fail

	fatalOnce sync.Once
	fatal     chan struct{} // closed once Pebble has called Fatalf; it may hold its locks for ever
	fatalErr  error

	mutex     sync.RWMutex // held for reading during every call into pebble, which panics once closed
	pebble    *pebble.DB
	options   *pebble.Options
	scheduler *compactionScheduler
	isClosed  bool
}

// New performs no I/O. onError receives the errors of Pebble's background goroutines, and isStopping ends
// the retries after a shortage of descriptors or memory.
func New(
	directory volumedir.Directory, badSectors *badsector.Tracker, cache *pebble.Cache, onError func(error), isStopping func() bool,
) *Database {
	return &Database{
		Directory: directory, badSectors: badSectors, cache: cache, onError: onError, isStopping: isStopping, fatal: make(chan struct{}),
	}
}

func (database *Database) buildOptions(scheduler *compactionScheduler) *pebble.Options {
	options := &pebble.Options{
		FS:                  &indexFileSystem{database.Directory.FileSystem, pebbleLogger{database}, database.badSectors}, // Pebble compares it.
		Cache:               database.cache,
		Logger:              pebbleLogger{database},
		FormatMajorVersion:  pebble.FormatTableFormatV6, // the first with a checksummed table footer
		DisableWAL:          true,
		MemTableSize:        32 << 10,
		MaxManifestFileSize: 4 << 10,
		MaxOpenFiles:        maxOpenTableCount,
		LBaseMaxBytes:       32 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				scheduler.isPaused.Store(true) // Pebble would retry at once, without bound.
				database.onError(markCorruption(err))
				database.delayRetryAfterFatal()
			},
			// The default is Fatalf. The error also reaches the caller or BackgroundError.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	options.TargetFileSizes[0] = 4 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression } // IDs are random.
	options.Experimental.CompactionScheduler = scheduler
	options.Experimental.FileCacheShards = 2
	options.Experimental.ReadSamplingMultiplier = -1
	options.EnsureDefaults()
	return options
}

// OpenReadOnly writes nothing, so it is quick and works on a full disk. A missing directory is an empty database.
func (database *Database) OpenReadOnly() error {
	if err := database.Directory.CheckExists(DirectoryName); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := database.syncManifests(); err != nil {
		return err
	}
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.openLocked(true)
}

// syncManifests makes the checkpoint that Pebble will load a durable one, because compaction unlinks the
// segments that this checkpoint does not refer to. A table is fsynced before a MANIFEST refers to it.
func (database *Database) syncManifests() error {
	indexDirectory := database.Directory
	indexDirectory.Path = database.Directory.GetPath(DirectoryName)
	names, err := indexDirectory.FileSystem.List(indexDirectory.Path)
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) {
			err = errors.Join(err, indexDirectory.SyncAndEvictFile(name))
		}
	}
	return errors.Join(err, indexDirectory.SyncEntries())
}

func (database *Database) openLocked(isReadOnly bool) error {
	scheduler := &compactionScheduler{}
	options := database.buildOptions(scheduler)
	options.ReadOnly, options.ErrorIfNotExists = isReadOnly, database.options != nil
	var opened *pebble.DB
	if err := database.runUntilFatal(func() (err error) {
		opened, err = pebble.Open(database.Directory.GetPath(DirectoryName), options)
		return err
	}); err != nil {
		return fmt.Errorf("open index: isReadOnly=%t: %w", isReadOnly, err)
	}
	database.pebble, database.options, database.scheduler = opened, options, scheduler
	return nil
}

// makeWritable creates the database, or reopens a read-only one.
func (database *Database) makeWritable() error {
	if database.pebble != nil && !database.options.ReadOnly {
		return nil
	}
	database.mutex.Lock()
	defer database.mutex.Unlock()
	var err error
	if database.pebble != nil {
		err, database.pebble = database.pebble.Close(), nil
	}
	if err == nil {
		err = database.openLocked(false)
	}
	if err != nil && database.options != nil {
		// A database that exists must not read as empty.
		if reopenErr := database.openLocked(true); reopenErr != nil {
			database.isClosed = true
			cause := ErrIndexCorrupt
			if IsTransient(reopenErr) {
				cause = ErrIndexShortage
			}
			return fmt.Errorf("%w: reopen: %s", cause, errors.Join(err, reopenErr).Error())
		}
	}
	return errors.Join(markCorruption(err), database.Directory.SyncEntries())
}

// runUntilFatal runs a call that may write the MANIFEST, and abandons it if Pebble calls Fatalf.
func (database *Database) runUntilFatal(call func() error) error {
	result := make(chan error, 1)
	select {
	case <-database.fatal:
		return database.fatalErr
	default:
		go func() { result <- call() }()
	}
	select {
	case err := <-result:
		return err
	case <-database.fatal:
		return database.fatalErr
	}
}

// AppendLocations appends the locations that are stored under key, if any.
func (database *Database) AppendLocations(destination Locations, key []byte) (Locations, error) {
	database.mutex.RLock()
	defer database.mutex.RUnlock()
	if database.pebble == nil {
		return destination, database.checkOpen()
	}
	value, closer, err := database.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return destination, nil
	}
	if err != nil {
		return nil, markCorruption(err)
	}
	entry, err := destination.AppendDecoded(value)
	return entry, errors.Join(err, closer.Close())
}

// checkOpen needs the mutex.
func (database *Database) checkOpen() error {
	if database.isClosed {
		return fmt.Errorf("index is closed: %w", blobstore.ErrUnavailable)
	}
	return nil
}

// ScanRange visits at most limit keys of [lower, upper) in order. The slices are valid during the visit.
func (database *Database) ScanRange(lower, upper []byte, limit int, visit func(key, value []byte) error) error {
	return database.withIterator(lower, upper, func(iterator *pebble.Iterator) (err error) {
		for isValid := iterator.First(); isValid && err == nil && limit > 0; isValid, limit = iterator.Next(), limit-1 {
			err = visit(iterator.Key(), iterator.Value())
		}
		return err
	})
}

// ScanFromEach visits the keys below upper from each of starts, which ascend, until visit returns false.
func (database *Database) ScanFromEach(starts [][]byte, upper []byte, visit func(startIndex int, key []byte) bool) error {
	if len(starts) == 0 {
		return nil
	}
	return database.withIterator(starts[0], upper, func(iterator *pebble.Iterator) error {
		for index, start := range starts {
			isValid := iterator.SeekGE(start)
			for isValid && visit(index, iterator.Key()) {
				isValid = iterator.Next()
			}
			if iterator.Error() != nil { // Close returns it, but the next seek would clear it.
				break
			}
		}
		return nil
	})
}

// withIterator calls use, unless the database is empty or closed.
func (database *Database) withIterator(lower, upper []byte, use func(*pebble.Iterator) error) error {
	database.mutex.RLock()
	defer database.mutex.RUnlock()
	if database.pebble == nil {
		return database.checkOpen()
	}
	iterator, err := database.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return markCorruption(err)
	}
	err = use(iterator)
	return errors.Join(err, markCorruption(iterator.Close()))
}

// SetFunction receives keys in ascending order. An empty value deletes the key.
type SetFunction func(key, value []byte)

// IngestChanges applies the changes atomically and durably. Calls must not overlap each other or close.
func (database *Database) IngestChanges(writeChanges func(set SetFunction)) error {
	if err := database.checkSpace(); err != nil {
		return err
	}
	if err := database.makeWritable(); err != nil {
		return err
	}
	path := database.Directory.GetPath(IngestFileName)
	err := database.writeTable(path, writeChanges)
	if err == nil {
		err = database.checkSpace()
	}
	if err == nil {
		database.HasNewTables.Store(true)
		scheduler, defersMerges := database.scheduler, database.DefersMerges
		err = database.runUntilFatal(func() error {
			scheduler.setPaused(defersMerges)
			return database.pebble.Ingest(context.Background(), []string{path})
		})
	}
	if err != nil {
		return errors.Join(markCorruption(err), database.Directory.RemoveFile(IngestFileName))
	}
	return nil
}

// CompactGarbage merges all tables if the newer ones may hide an eighth of the oldest level. Pebble compacts only to
// keep up with writes, so a store that has gone idle would keep its deleted entries. It must not overlap IngestChanges.
func (database *Database) CompactGarbage(isShortOfSpace bool) error {
	const minGarbageBytes, timeout = 32 << 10, time.Minute
	if !database.HasNewTables.Swap(false) || isShortOfSpace || database.scheduler.isPaused.Load() {
		return nil
	}
	var metrics *pebble.Metrics
	if err := database.runUntilFatal(func() error { metrics = database.pebble.Metrics(); return nil }); err != nil {
		return err
	}
	oldestBytes := metrics.Levels[len(metrics.Levels)-1].TablesSize
	if metrics.Total().TablesSize-oldestBytes < max(minGarbageBytes, oldestBytes/8) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := database.runUntilFatal(func() error { return database.pebble.Compact(ctx, []byte{0}, []byte{math.MaxUint8}, false) })
	if errors.Is(err, context.DeadlineExceeded) { // A compaction that has started goes on.
		return nil
	}
	return markCorruption(err)
}

// MeasureTables returns the size of all tables.
func (database *Database) MeasureTables() (int64, error) {
	database.mutex.RLock()
	defer database.mutex.RUnlock()
	opened := database.pebble
	if opened == nil {
		return 0, nil
	}
	var metrics *pebble.Metrics
	if err := database.runUntilFatal(func() error { metrics = opened.Metrics(); return nil }); err != nil {
		return 0, err
	}
	return metrics.Total().TablesSize, nil
}

// checkSpace precedes each call in which Pebble writes the MANIFEST, because it cannot survive a full disk then.
func (database *Database) checkSpace() error {
	if err := database.Directory.CheckAvailableBytes(MinCheckpointFreeBytes); err != nil {
		return err
	}
	return database.Directory.ProbeSpace(indexProbeName, MinCheckpointFreeBytes)
}

func (database *Database) writeTable(path string, writeChanges func(set SetFunction)) error {
	file, err := database.Directory.FileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(newBufferedFile(file)), database.options.MakeWriterOptions(0, database.pebble.TableFormat()))
	writeChanges(func(key, value []byte) {
		switch {
		case err != nil:
		case len(value) == 0:
			err = writer.Delete(key)
		default:
			err = writer.Set(key, value)
		}
	})
	return errors.Join(err, writer.Close())
}

// Close closes Pebble. Later reads return blobstore.ErrUnavailable.
func (database *Database) Close() error {
	return database.runUntilFatal(func() error {
		database.mutex.Lock()
		opened := database.pebble
		database.pebble, database.isClosed = nil, true
		database.mutex.Unlock()
		if opened == nil {
			return nil
		}
		if err := opened.Close(); !volumedir.IsOutOfSpace(err) { // Every checkpoint is already durable.
			return err
		}
		return nil
	})
}

// markCorruption adds ErrIndexCorrupt to the errors that a rebuild of the index resolves.
func markCorruption(err error) error {
	if errors.Is(err, badsector.ErrBadSector) { // It is not wrapped, because ErrCorrupt would blame a record.
		return fmt.Errorf("%w: %s", ErrIndexCorrupt, err.Error())
	}
	if err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF)) {
		return fmt.Errorf("%w: %w", ErrIndexCorrupt, err)
	}
	return err
}

// IsTransient reports a failure that may end without a repair: a shortage or a stall.
func IsTransient(failure error) bool {
	return volumedir.IsShortage(failure) || errors.Is(failure, ErrIndexShortage) || errors.Is(failure, blobstore.ErrStalled)
}
