package diskstore

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// A blob is durable before its link record, and is unlinked only after its replica has left the index. The removal is then
// in a checkpoint, or in the log after the link record, or the identity file has an erasure mark. Any other missing blob is lost.

// trackBlob records whether the last record that affects the replica of a video is a link to a missing blob.
func (replayer *replayer) trackBlob(record *logformat.Header) {
	if record.Action != logformat.ActionVoid && (record.Kind == blobstore.KindReplica || record.Kind == blobstore.KindTombstone) && replayer.isBlobMissing != nil {
		replayer.isBlobMissing[record.ID] = record.Action == logformat.ActionLink && !replayer.blobs[record.Argument]
	}
}

// findLostBlobs sets lostBlobIDs. It follows the replay, and precedes dropReplicasWithoutBlob.
func (replayer *replayer) findLostBlobs() {
	volume := replayer.volume
	if replayer.isBlobMissing == nil {
		return
	}
	var missingIDs []videoid.ID
	for id, blob := range volume.index.replicas {
		if _, isReplayed := replayer.isBlobMissing[id]; !isReplayed && blob != 0 && !replayer.blobs[blob] {
			missingIDs = append(missingIDs, id)
		}
	}
	for id, isMissing := range replayer.isBlobMissing {
		if isMissing {
			missingIDs = append(missingIDs, id)
		}
	}
	switch _, isMarked := volume.marks.isDurable[volumedir.IdentityFileName]; {
	case len(missingIDs) == 0:
	case isMarked:
		volume.index.requireErasureMarks() // Until the next checkpoint, a replay meets the same link records.
	case volume.CheckExists(ballastFileName) == nil: // Otherwise the disk was full, and release 0.5.0 set no mark for blobs.
		replayer.lostBlobIDs = missingIDs
	}
}
