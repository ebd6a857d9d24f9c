package index

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

//go:generate go tool msgp -unexported -io=false -tests=false -o formats_gen.go

// These types are stored in the database or the journal as MessagePack maps, whose keys are the
// field names. A release may add a field. Any other change needs a new schema or journal version.

// row is an object, upload, part, bucket or access key in its stored form. Package rowkey defines Key.
type row struct {
	Key string `msg:"k"`
	// Summary is what a listing reads: the Summary of an object, or all of another row.
	// It is empty if the row is absent or deleted.
	Summary []byte `msg:"s,omitempty"`
	// Content is the Content of an object.
	Content []byte `msg:"c,omitempty"`
}

func (r row) isPresent() bool { return len(r.Summary) > 0 }

func (r row) getSizeBytes() int { return len(r.Key) + len(r.Summary) + len(r.Content) }

// changeSet is the payload of a segment or a checkpoint page. Applying it twice equals applying it once.
type changeSet struct {
	// Rows have distinct keys. Those of a segment ascend.
	Rows []row
	// UnusedVideoIDs await collection, unless a row references them. In a segment, they are the orphans and the
	// extents of its requests. The last pages of a checkpoint have all that were not yet collected.
	UnusedVideoIDs []string
	// State is nil in a page, and in a segment of journal version 1 or 2.
	State *segmentState `msg:"State,omitempty"`
}

// segmentState is the part of headState that a rebuild needs.
type segmentState struct {
	Lineage                     journal.Lineage
	CollectionPausedUntilMillis int64
	// NextMarkerID is deleted by the next batch, once its segment is durable.
	NextMarkerID  string
	OwnerMarkerID string
}

// checkpointRecord is the payload of a journal.KindCheckpoint video.
type checkpointRecord struct {
	StartSequence int64
	PageIDs       []string
}

// position identifies a batch. Its fields are those of journal.Header.
type position struct {
	Epoch      int64
	Sequence   int64
	UnixMillis int64
	BatchID    [16]byte
	ParentID   [16]byte
}

// headState is the state of the commit protocol. protocol.go has its transitions.
type headState struct {
	IndexID int64
	// Epoch is that of the latest writer.
	Epoch int64
	// Applied is the last batch in the tables. Its segment is durable.
	Applied position
	// Pending is the batch in s3_pending, or the zero value. Its segment may or may not be stored.
	Pending position
	// Lineage is that of the last batch, or of the next one if a takeover has followed it. Its Term is
	// noTerm after a rebuild, and 0 before the first takeover of a new or migrated database.
	Lineage journal.Lineage
	// Each batch deletes the first of MarkerIDs, and appends another.
	MarkerIDs []string
	// OwnerMarkerIDs are the first markers that a takeover deletes. Schema 1 used its spare markers for that.
	OwnerMarkerIDs []string `msg:"SpareMarkerIDs"`
	// TiebreakerIDs has one set, after a rebuild all that the store had, and after a migration one for each marker.
	TiebreakerIDs [][]string
	// OwnerID is the sqldb.ServerID of the last takeover, or noOwnerID until the next one has finished.
	OwnerID int64
	// A takeover deletes ReplacedMarkerIDs, then confirms RetainedMarkerIDs, and then deletes these too.
	// Neither needs to be readable.
	ReplacedMarkerIDs []string
	RetainedMarkerIDs []string
	// CollectionPausedUntilMillis is the time before which no unreferenced video is deleted.
	CollectionPausedUntilMillis int64
	// InheritedSequence is that of the batch that was pending during the last takeover.
	InheritedSequence int64
	// IsExactRebuild is set by a rebuild that has discarded nothing, and whose last segment no takeover had followed.
	IsExactRebuild bool
	// OrphanCutoffMillis is the time before which fsck may delete any extent that has no row.
	OrphanCutoffMillis int64
}

// batch is the result of evaluating requests.
type batch struct {
	Changes changeSet
	Outcome outcome
	// RetiredMarkerIDs are deleted after the upload of the segment.
	RetiredMarkerIDs []string
}

// outcome is what gateways need to know of an applied batch.
type outcome struct {
	Position position
	// InvalidatedKeys are the changed rows of which a gateway may have an earlier state in memory.
	InvalidatedKeys []string
	Responses       []response
}

// response is the answer to one submission.
type response struct {
	SubmissionID uint64        `msg:"i"`
	Refusal      model.Refusal `msg:"e"`
	Result       model.Result  `msg:"r"`
}

// submission is a Request on its way to the writer.
type submission struct {
	ID       uint64
	Deadline time.Time
	// ServerID is the only server on which the request may be evaluated.
	ServerID int64
	Request  model.Request
}

func encodeValue(value msgp.Marshaler) []byte {
	encoded, err := value.MarshalMsg(nil)
	if err != nil {
		panic(fmt.Sprintf("encode value: type=%T: %v", value, err))
	}
	return encoded
}

func decodeValue(encoded []byte, value msgp.Unmarshaler) error {
	if _, err := value.UnmarshalMsg(encoded); err != nil {
		return fmt.Errorf("decode value: type=%T sizeBytes=%d: %w", value, len(encoded), err)
	}
	return nil
}
