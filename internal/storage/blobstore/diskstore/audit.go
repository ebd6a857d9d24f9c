package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// The index is trusted only as far as the files agree with it. A backup reads the files of a volume at different times,
// and a restore over existing files mixes two ages. So a copied volume gets a new index. In any other volume,
// a missing or short file costs its records.

const checkpointFileName = "CHECKPOINT"

var errVolumeCopied = errors.New("the files of the volume were copied or restored")

// checkpointDocument is rewritten after each checkpoint. Unlike the files of the index it has a fixed name, so a
// restore replaces it, and its DocumentStamp then shows the copy.
type checkpointDocument struct {
	FormatVersion int                `json:"format_version"`
	LogEnd        logformat.Position `json:"log_end"`
	// SegmentEnds has the size of each segment with live records.
	SegmentEnds []logformat.Position `json:"segment_ends,omitempty"`
	// SkippedBytes has each segmentUsage.SkippedBytes above zero, by segment.
	SkippedBytes map[uint32]int64 `json:"skipped_bytes,omitempty"`
	// RebuildEnd is the end of the log in the index while a rebuild is unfinished.
	RebuildEnd logformat.Position `json:"rebuild_end,omitzero"`
}

func hasCopiedDocument(directory volumedir.Directory) (bool, error) {
	isStateCopied, stateErr := directory.IsDocumentCopied(stateFileName)
	isCheckpointCopied, checkpointErr := directory.IsDocumentCopied(checkpointFileName)
	return isStateCopied || isCheckpointCopied, errors.Join(stateErr, checkpointErr)
}

// checkCheckpointIsLatest fails if Pebble has loaded an older checkpoint, as it does if the end of its MANIFEST is
// corrupt. Compaction may have removed the drops that followed that checkpoint.
func (volume *volume) checkCheckpointIsLatest(latest checkpointDocument) error {
	expectedLogEnd := cmp.Or(latest.RebuildEnd, latest.LogEnd)
	if logEnd := volume.index.summary.LogEnd; logEnd.IsBefore(expectedLogEnd) {
		return fmt.Errorf("%w: logEnd=%+v is before expectedLogEnd=%+v", indexdb.ErrIndexCorrupt, logEnd, expectedLogEnd)
	}
	return nil
}

// auditSegments compares the names of the segment files with the index, and submits all segments to reclamation.
func (volume *volume) auditSegments(segments []uint32) {
	for _, number := range slices.Concat(segments, slices.Collect(maps.Keys(volume.index.segments))) {
		_, isPresent := slices.BinarySearch(segments, number)
		volume.index.updateSegment(number, func(segment *segmentState) { segment.isDamaged = segment.isDamaged || !isPresent })
	}
	volume.unauditedSegments = segments
}

// auditSegmentFiles reads one inode per segment, so it runs in the first round of reclamation and does not delay the start.
func (volume *volume) auditSegmentFiles() error {
	for ; len(volume.unauditedSegments) > 0 && !volume.isStoreClosed.Load(); volume.unauditedSegments = volume.unauditedSegments[1:] {
		number := volume.unauditedSegments[0]
		if needsCompaction, err := volume.needsCompaction(number); needsCompaction || errors.Is(err, fs.ErrNotExist) {
			volume.markSegmentDamaged(number)
		} else if err != nil {
			return volume.handleError(err)
		}
	}
	return nil
}

// needsCompaction reports a segment whose size differs from that in the index, or that cannot be erased on a full disk.
// A restore that has outlasted the previous process leaves records in no index, which only compaction erases.
func (volume *volume) needsCompaction(number uint32) (bool, error) {
	name := volumedir.FileName{Number: number}.String()
	info, err := volume.FileSystem.Stat(volume.GetPath(name))
	if err != nil {
		return false, err
	}
	segment, _ := volume.index.getSegment(number)
	if hasOtherSize := info.Size() != segment.SizeBytes; hasOtherSize || !volume.shouldRewriteSegments {
		return hasOtherSize, nil
	}
	return volume.IsCopyOnWrite(name)
}

// dropReplicasWithoutBlob needs no drop record, because a replay skips their link records too.
func (volume *volume) dropReplicasWithoutBlob(blobs map[uint32]bool) error {
	for id, blob := range volume.index.replicas {
		if blob == 0 || blobs[blob] {
			continue
		}
		entry, err := volume.index.appendEntry(nil, &id)
		if err != nil {
			return err
		}
		replica, _ := entry.FindRecord(blobstore.KindReplica, 0)
		volume.index.applyOperations([]*operation{{Header: logformat.NewDropHeader(replica.GetKey(id), replica.Position), entry: &entry}})
	}
	return nil
}
