package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// maxRunGapBytes is the distance up to which reading the bytes between two records is cheaper than a second read.
const maxRunGapBytes = 4 << 10

// Verify implements blobstore.Store.
func (store *DiskStore) Verify(key blobstore.Key) error {
	return store.VerifyAll([]blobstore.Key{key})[0]
}

// VerifyAll implements blobstore.Store. Records that were written together are read together.
func (store *DiskStore) VerifyAll(keys []blobstore.Key) []error {
	files := reopenedFiles{}
	defer files.releaseAll()
	isIntact, errs := verifyShortRecords(files, store.locateShortRecords(keys), keys)
	// The rest are long, missing, corrupt or were moved meanwhile.
	for index := range keys {
		if key := &keys[index]; !isIntact[index] && errs[index] == nil {
			errs[index] = store.withRecord(key, func(volume *volume, record indexdb.Location) error {
				return volume.verifyRecord(files, &key.ID, record)
			})
		}
	}
	return errs
}

// locatedRecord is the record of keys[keyIndex].
type locatedRecord struct {
	indexdb.Location
	volume   *volume
	keyIndex int
}

func (record *locatedRecord) getEnd() int64 { return int64(record.Offset) + record.GetSegmentBytes() }

// isShortRecord reports an inline record of at most getMaxReadBytes.
func (volume *volume) isShortRecord(record indexdb.Location) bool {
	return record.Blob == 0 && record.GetSegmentBytes() <= volume.getMaxReadBytes()
}

func (store *DiskStore) locateShortRecords(keys []blobstore.Key) []locatedRecord {
	located := make([]locatedRecord, 0, len(keys))
	for index := range keys {
		if volume, record, err := store.findRecord(&keys[index]); err == nil && volume.isShortRecord(record) {
			located = append(located, locatedRecord{record, volume, index})
		}
	}
	return located
}

// verifyShortRecords reads located in the order of their positions. Its results are parallel to keys, and omit corruption.
func verifyShortRecords(files reopenedFiles, located []locatedRecord, keys []blobstore.Key) (isIntact []bool, errs []error) {
	slices.SortFunc(located, func(a, b locatedRecord) int {
		if a.volume != b.volume {
			return cmp.Compare(a.volume.Path, b.volume.Path)
		}
		return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Offset, b.Offset))
	})
	isIntact, errs = make([]bool, len(keys)), make([]error, len(keys))
	for len(located) > 0 {
		run := cutRun(located)
		located = located[len(run):]
		if err := run[0].volume.withUncachedFile(files, volumedir.FileName{Number: run[0].Segment}, func(file *sharedFile) error {
			return verifyRun(file, run, keys, isIntact)
		}); err != nil && !errors.Is(err, blobstore.ErrCorrupt) {
			for _, record := range run {
				errs[record.keyIndex] = err
			}
		}
	}
	return isIntact, errs
}

// cutRun returns the first records that one read of at most getMaxReadBytes covers.
func cutRun(records []locatedRecord) []locatedRecord {
	first := &records[0]
	maxEnd := int64(first.Offset) + first.volume.getMaxReadBytes()
	for index := 1; index < len(records); index++ {
		if next := &records[index]; next.volume != first.volume || next.Segment != first.Segment ||
			int64(next.Offset) > records[index-1].getEnd()+maxRunGapBytes || next.getEnd() > maxEnd {
			return records[:index]
		}
	}
	return records
}

// verifyRun sets isIntact[keyIndex] for each record of the run whose header and payload are correct.
func verifyRun(file io.ReaderAt, run []locatedRecord, keys []blobstore.Key, isIntact []bool) error {
	volume, start := run[0].volume, int64(run[0].Offset)
	owner := volume.buffers.Get(int(run[len(run)-1].getEnd() - start))
	err := logformat.ReadFull(file.ReadAt, owner.Bytes(), start)
	defer logformat.ReleaseUnlessAbandoned(owner, err)
	if err != nil {
		return err
	}
	for index := range run {
		record, id := &run[index], &keys[run[index].keyIndex].ID
		stored := owner.Bytes()[int64(record.Offset)-start : record.getEnd()-start]
		actual, isValid := volume.codec.ParseHeader(stored, record.Position)
		_, payload := volume.locatePayload(id, record.Location)
		isIntact[record.keyIndex] = isValid && record.MatchesHeader(id, &actual) && payload.CheckBlocks(stored[logformat.HeaderBytes:], 0) == nil
	}
	return nil
}

// verifyRecord checks the header and the payload as the device has them.
func (volume *volume) verifyRecord(files reopenedFiles, id *videoid.ID, record indexdb.Location) error {
	err := volume.withUncachedFile(files, volumedir.FileName{Number: record.Segment}, func(file *sharedFile) error {
		actual, err := volume.codec.ReadHeader(file, record.Position)
		if err == nil && !record.MatchesHeader(id, &actual) {
			return fmt.Errorf("header differs from the index: segment=%d offset=%d: %w", record.Segment, record.Offset, blobstore.ErrCorrupt)
		}
		return err
	})
	if err != nil || record.PayloadBytes == 0 {
		return err
	}
	name, payload := volume.locatePayload(id, record)
	return volume.withUncachedFile(files, name, func(file *sharedFile) error {
		return payload.VerifyBlocks(file, volume.buffers, volume.getMaxReadBytes())
	})
}

// maxReopenedFileCount bounds the descriptors of one verification.
const maxReopenedFileCount = 16

// reopenedFiles holds the files that one verification has opened, which its records share. Nil shares none.
type reopenedFiles map[volumeFile]*sharedFile

type volumeFile struct {
	volume *volume
	name   volumedir.FileName
}

func (files reopenedFiles) releaseAll() {
	for _, file := range files {
		file.release()
	}
}

// reopenFile notices a file that was deleted or replaced. The caller releases the result.
func (volume *volume) reopenFile(name volumedir.FileName) (*sharedFile, error) {
	if err := volume.checkReadable(); err != nil {
		return nil, err
	}
	file, err := callInterruptibly(volume, func() (*sharedFile, error) { return volume.files.openFile(name) })
	return file, volume.handleOpenError(err)
}

func (volume *volume) withReopenedFile(name volumedir.FileName, use func(*sharedFile) error) error {
	file, err := volume.reopenFile(name)
	if err != nil {
		return err
	}
	defer file.release()
	return volume.handleError(use(file))
}

// withUncachedFile is withReopenedFile past the page cache.
func (volume *volume) withUncachedFile(files reopenedFiles, name volumedir.FileName, use func(*sharedFile) error) (err error) {
	if err := volume.checkReadable(); err != nil {
		return err
	}
	file := files[volumeFile{volume, name}]
	if file == nil {
		if file, err = volume.reopenFile(name); err != nil {
			return err
		}
		if file.File, err = volumedir.BypassPageCache(file.File, volume.buffers); err != nil {
			file.release()
			return volume.handleError(err)
		}
		if files != nil && len(files) < maxReopenedFileCount {
			files[volumeFile{volume, name}] = file
		} else {
			defer file.release()
		}
	}
	return volume.handleError(use(file))
}
