package diskstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/valuefile"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// fileValueTable holds the values that have their own files (see HasOwnFile). They claim nothing about the records, and
// an older version of one is safe. So the highest generation on any volume counts, whatever the state file says.
type fileValueTable struct {
	mutex  sync.Mutex // guards values, each fileValue apart from its writeMutex, and the map volume.valueCopies
	values map[string]*fileValue
}

type fileValue struct {
	writeMutex sync.Mutex // held while the files are written; precedes every other lock
	current    valuefile.File
	// isSet means that this process has set current, so that no file of a returning volume replaces it.
	isSet bool
	// lastGeneration is the highest that was seen or used. A failed write may have reached a volume.
	lastGeneration uint64
}

// valueCopy is the file of one value on one volume.
type valueCopy struct {
	generation atomic.Uint64 // 0 without an intact file
	writer     workers.Latest
}

func getOrAddEntry[Entry any](entries map[string]*Entry, name string) *Entry {
	if entries[name] == nil {
		entries[name] = new(Entry)
	}
	return entries[name]
}

func (table *fileValueTable) getCopy(volume *volume, name string) *valueCopy {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return getOrAddEntry(volume.valueCopies, name)
}

func (table *fileValueTable) getCurrent(name string) valuefile.File {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return getOrAddEntry(table.values, name).current
}

func (table *fileValueTable) setCurrent(file valuefile.File) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.values[file.Name].current = file
	table.values[file.Name].isSet = true
}

func (table *fileValueTable) listNames() []string {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.Sorted(maps.Keys(table.values))
}

func (table *fileValueTable) lockValue(name string) (unlock func()) {
	table.mutex.Lock()
	entry := getOrAddEntry(table.values, name)
	table.mutex.Unlock()
	entry.writeMutex.Lock()
	return entry.writeMutex.Unlock
}

func (table *fileValueTable) allocateGeneration(name string) uint64 {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := table.values[name]
	// The wall clock also exceeds the generations that only an absent volume has.
	entry.lastGeneration = max(entry.lastGeneration+1, uint64(time.Now().UnixMicro()))
	return entry.lastGeneration
}

func (table *fileValueTable) mergeFile(volume *volume, file valuefile.File) {
	table.getCopy(volume, file.Name).generation.Store(file.Generation)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := getOrAddEntry(table.values, file.Name)
	entry.lastGeneration = max(entry.lastGeneration, file.Generation)
	if !entry.isSet && file.Generation > entry.current.Generation {
		entry.current = file
	}
}

// loadValueFiles reads the value files of a volume that is opening. It skips a damaged one.
func (store *DiskStore) loadValueFiles(volume *volume) error {
	fileNames, err := volume.FileSystem.List(volume.Path)
	if err != nil {
		return err
	}
	for _, fileName := range fileNames {
		if strings.HasSuffix(fileName, valuefile.Suffix+volumedir.TemporarySuffix) {
			_ = volume.RemoveFile(fileName) // A crash has left it. It only takes space, and the next write replaces it.
		}
		name, isValueFile := strings.CutSuffix(fileName, valuefile.Suffix)
		if !isValueFile || !blobstore.HasOwnFile(name) {
			continue
		}
		switch file, err := valuefile.Read(volume.Directory, name); {
		case err == nil:
			store.fileValues.mergeFile(volume, file)
		case volumedir.IsOutOfResources(err), errors.Is(err, blobstore.ErrForeign):
			return fmt.Errorf("read %s: %w", fileName, err)
		default:
			store.logger.Warn("skipped a damaged value file", "path", volume.GetPath(fileName), "error", err)
		}
	}
	return nil
}

// selectTargets returns those of candidates that receive the next version of a value. A snapshot alternates between the
// first two, so each costs one write, and the loss of a volume costs at most the last one.
func (table *fileValueTable) selectTargets(name string, candidates []*volume) []*volume {
	if !blobstore.IsSnapshot(name) || len(candidates) < 2 {
		return candidates
	}
	firstGeneration := table.getCopy(candidates[0], name).generation.Load()
	secondGeneration := table.getCopy(candidates[1], name).generation.Load()
	switch {
	case firstGeneration == 0 && secondGeneration == 0:
		return candidates[:2]
	case firstGeneration <= secondGeneration:
		return candidates[:1]
	default:
		return candidates[1:2]
	}
}

// writeCopies writes file to all targets at once, and succeeds if one has fsynced it. A stalled target gets the last
// write once it recovers.
func (table *fileValueTable) writeCopies(file valuefile.File, targets []*volume) error {
	encodeOnce := sync.OnceValue(file.EncodeContent)
	writeErrs, completions := make([]error, len(targets)), make([]<-chan struct{}, len(targets))
	for index, volume := range targets {
		stored := table.getCopy(volume, file.Name)
		completions[index] = stored.writer.Submit(func() {
			writeErrs[index] = volume.writeValueFile(file.Name, encodeOnce())
			if writeErrs[index] == nil {
				stored.generation.Store(file.Generation)
			}
		})
	}
	var results []error
	for index, volume := range targets {
		err := diskmonitor.WaitUnlessStalled(completions[index], volume.checkWritable)
		if err == nil {
			err = writeErrs[index]
		}
		results = append(results, err)
	}
	if slices.Contains(results, nil) {
		return nil
	}
	return cmp.Or(results...)
}

// getFileValue prefers the state file, which has the value only if it was written after the value's own files.
func (store *DiskStore) getFileValue(name string) []byte {
	if value := store.state.document.Load().Values[name]; value != nil {
		return value
	}
	if value := store.fileValues.getCurrent(name).Value; len(value) > 0 {
		return value
	}
	return nil
}

// setFileValueLocked needs lockValue.
func (store *DiskStore) setFileValueLocked(name string, value []byte) error {
	if len(value) > valuefile.MaxValueBytes {
		return fmt.Errorf("%w: sizeBytes=%d maxSizeBytes=%d", blobstore.ErrInvalid, len(value), valuefile.MaxValueBytes)
	}
	if err := store.writeFileValue(valuefile.File{Name: name, Generation: store.fileValues.allocateGeneration(name), Value: slices.Clone(value)}); err != nil {
		return err
	}
	if store.state.document.Load().Values[name] == nil {
		return nil
	}
	return store.setStateValue(name, nil)
}

// writeFileValue makes file current once a volume has it.
func (store *DiskStore) writeFileValue(file valuefile.File) error {
	set, err := store.getVolumes()
	if err != nil {
		return err
	}
	err = errNoVolume
	for candidates := set.listHealthy(); len(candidates) > 0; {
		targets := slices.Clone(store.fileValues.selectTargets(file.Name, candidates))
		err = store.fileValues.writeCopies(file, targets)
		if err == nil {
			store.fileValues.setCurrent(file)
			break
		}
		candidates = slices.DeleteFunc(candidates, func(volume *volume) bool { return slices.Contains(targets, volume) })
	}
	return err
}

// repairValueFiles copies each value but the snapshots to the volumes that lack its current version.
func (store *DiskStore) repairValueFiles() {
	table := &store.fileValues
	for _, name := range slices.DeleteFunc(table.listNames(), blobstore.IsSnapshot) {
		unlock := table.lockValue(name)
		file := table.getCurrent(name)
		targets := slices.DeleteFunc(store.volumes.Load().listHealthy(), func(volume *volume) bool {
			return file.Generation == 0 || table.getCopy(volume, name).generation.Load() == file.Generation
		})
		_ = table.writeCopies(file, targets) // The next write of the value, or the next start, repeats it.
		unlock()
	}
}

// writeValueFile returns the errors of Store. Values can wait, so they leave the last space of a disk to deletes.
func (volume *volume) writeValueFile(name string, content []byte) error {
	return volume.handleError(volume.runInterruptibly(func() error {
		if err := volume.CheckAvailableBytes(int64(len(content)) + volume.getTombstoneHeadroomBytes()); err != nil {
			return fmt.Errorf("directory=%q: %w: %w", volume.Path, blobstore.ErrFull, err)
		}
		if err := volume.CheckExists(volumedir.IdentityFileName); err != nil { // A wiped directory stays untouched.
			return err
		}
		return volume.ReplaceFile(name+valuefile.Suffix, func(writer io.Writer) error {
			// vfs.File.Write may modify its argument, and the volumes share content.
			_, err := io.CopyN(writer, bytes.NewReader(content), int64(len(content)))
			return err
		})
	}))
}
