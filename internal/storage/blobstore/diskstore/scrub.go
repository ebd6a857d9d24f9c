package diskstore

import (
	"errors"
	"io"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A scrub reads a segment from start to end, and needs the index only for what is not intact: a record whose payload
// fails its checksums is usually an erased one. If the segment has invalid bytes that the index does not know of, the
// scrub finds its records by a scan of the whole index. Only Verify ever removes a record.

// maxSegmentShare bounds ScrubResult.Share, so that a volume with few segments advances between frequent restarts.
const maxSegmentShare = 1.0 / 8

// CountVolumes implements blobstore.Store.
func (store *DiskStore) CountVolumes() int { return len(store.specs) }

// ScrubSegment implements blobstore.Store.
func (store *DiskStore) ScrubSegment(volumeIndex int, after uint32, maxShare float64) (blobstore.ScrubResult, error) {
	set, err := store.getVolumes()
	if err != nil || !set.volumes[volumeIndex].isHealthy() {
		return blobstore.ScrubResult{Cursor: after}, err
	}
	volume := set.volumes[volumeIndex]
	number, share := volume.index.findNextSegment(after)
	if share = min(share, maxSegmentShare); number == 0 {
		return blobstore.ScrubResult{}, nil
	} else if share > maxShare {
		return blobstore.ScrubResult{Cursor: after}, nil
	}
	scrub := segmentScrub{store: store, volume: volume, number: number}
	err = volume.withUncachedFile(nil, volumedir.FileName{Number: number}, scrub.verifyScannedRecords)
	if errors.Is(err, blobstore.ErrCorrupt) {
		err = scrub.verifyIndexedRecords()
	}
	if err == nil {
		err = scrub.verifySuspects()
	}
	if err != nil {
		return blobstore.ScrubResult{Cursor: after}, err
	}
	return blobstore.ScrubResult{Cursor: number, Share: share, RecordCount: scrub.recordCount}, nil
}

// findNextSegment returns the first segment with live records above after, or 0, and its share of all such segments' bytes.
func (index *index) findNextSegment(after uint32) (next uint32, share float64) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	var totalBytes int64
	for number, segment := range index.segments {
		if segment.LiveBytes > 0 {
			if totalBytes += segment.SizeBytes; number > after && (next == 0 || number < next) {
				next = number
			}
		}
	}
	if next == 0 {
		return 0, 0
	}
	return next, float64(index.segments[next].SizeBytes) / float64(totalBytes)
}

type segmentScrub struct {
	store       *DiskStore
	volume      *volume
	number      uint32
	recordCount int
	suspects    []blobstore.Key // They may be corrupt.
}

// verifyScannedRecords returns ErrCorrupt if it may have missed a record.
func (scrub *segmentScrub) verifyScannedRecords(file *sharedFile) (err error) {
	volume := scrub.volume
	segment, _ := volume.index.getSegment(scrub.number)
	// A later commit may be in the file, but not yet complete.
	reader := &windowReader{file: file, endOffset: segment.SizeBytes, owner: volume.buffers.Get(int(max(volume.getMaxReadBytes(), 4*logformat.TransferBytes)))}
	defer func() { logformat.ReleaseUnlessAbandoned(reader.owner, err) }()
	scanner := logformat.NewScanner(volume.codec, reader, logformat.Position{Segment: scrub.number})
	err = scanner.ScanRecords(func(record *logformat.Header, at logformat.Position) error {
		if record.Action != logformat.ActionPut || record.Kind == blobstore.KindReplica {
			return nil
		}
		var err error
		if !record.IsInPlace && record.Length > 0 {
			seed := volume.codec.ComputeInlineSeed(at, &record.Key, record.Argument)
			payload := logformat.Extent{FileOffset: int64(at.Offset) + logformat.HeaderBytes, PayloadBytes: int64(record.Length), Seed: seed}
			err = payload.VerifyBlocks(scanner, volume.buffers, logformat.TransferBytes)
		}
		if errors.Is(err, blobstore.ErrCorrupt) && !errors.Is(err, volumedir.ErrFileDamaged) {
			var entry indexdb.Locations // The erased source of a move is no reason to read its copy.
			if entry, err = volume.appendPartialEntry(nil, &record.ID, 1<<record.Kind); entry.FindLiveBytes(at) > 0 {
				scrub.suspects = append(scrub.suspects, record.Key)
			}
		} else if err == nil {
			scrub.recordCount++
		}
		return err
	})
	if err == nil && scanner.SkippedBytes != segment.SkippedBytes {
		return volumedir.ErrFileDamaged
	}
	return err
}

func (scrub *segmentScrub) verifyIndexedRecords() error {
	scrub.suspects, scrub.recordCount = nil, 0
	volume := scrub.volume
	for _, group := range volume.index.listGroups() {
		for bucket := range blobstore.BucketCount {
			if segment, _ := volume.index.getSegment(scrub.number); segment.LiveBytes == 0 { // A compaction has overtaken the scrub.
				return nil
			}
			if _, err := scrub.store.getVolumes(); err != nil {
				return err
			}
			listed, err := volume.listEntries(group, videoid.GetBucketStart(group, bucket), getBucketEnd(group, bucket), maxListCount)
			if err != nil {
				return err
			}
			for _, video := range listed {
				for _, record := range video.entry {
					if record.Segment == scrub.number {
						scrub.suspects = append(scrub.suspects, record.GetKey(video.id))
					}
				}
			}
		}
	}
	return nil
}

func (scrub *segmentScrub) verifySuspects() error {
	for _, err := range scrub.store.VerifyAll(scrub.suspects) {
		if errors.Is(err, blobstore.ErrUnavailable) {
			return err
		} else if err == nil || errors.Is(err, blobstore.ErrCorrupt) {
			scrub.recordCount++
		}
	}
	return nil
}

// windowReader turns reads at ascending offsets, each far shorter than its buffer, into large adjacent ones. The file
// ends at endOffset; a shorter or unreadable one is ErrFileDamaged.
type windowReader struct {
	file      io.ReaderAt
	endOffset int64
	owner     *buffer.Buffer
	window    byteRange // The bytes that owner has.
}

// ReadAt implements io.ReaderAt.
func (reader *windowReader) ReadAt(destination []byte, offset int64) (byteCount int, err error) {
	if offset >= reader.endOffset {
		return 0, io.EOF
	}
	memory, old := reader.owner.Bytes(), reader.window
	if offset < old.start || min(offset+int64(len(destination)), reader.endOffset) > old.end {
		start, keptBytes := offset-offset%volumedir.PageBytes, 0
		if start >= old.start && start < old.end {
			keptBytes = copy(memory, memory[start-old.start:old.end-old.start])
		}
		end := min(start+int64(len(memory)), reader.endOffset)
		reader.window = byteRange{}
		if err := logformat.ReadFull(reader.file.ReadAt, memory[keptBytes:end-start], start+int64(keptBytes)); errors.Is(err, blobstore.ErrCorrupt) {
			return 0, volumedir.ErrFileDamaged
		} else if err != nil {
			return 0, err
		}
		reader.window = byteRange{start, end}
	}
	if byteCount = copy(destination, memory[offset-reader.window.start:reader.window.end-reader.window.start]); byteCount < len(destination) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}
