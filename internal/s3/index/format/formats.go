// Package format defines the stored form of the rows, batches and requests of the S3 index, in the database and in the
// payloads of the journal, and the checksums that detect a damaged database (checksums.go).
package format

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

//go:generate go tool msgp -io=false -tests=false -o formats_gen.go

// These types are stored in the database or the journal as MessagePack maps, whose keys are the
// field names. A release may add a field. Any other change needs a new schema or journal version.

// Row is an object, upload, part, bucket or access key in its stored form. Package rowkey defines Key.
type Row struct {
	Key string `msg:"k"`
	// Summary is what a listing reads: the Summary of an object, or all of another row.
	// It is empty if the row is absent or deleted.
	Summary []byte `msg:"s,omitempty"`
	// Content is the Content of an object.
	Content []byte `msg:"c,omitempty"`
}

// IsPresent is false for an absent or deleted row.
func (r Row) IsPresent() bool { return len(r.Summary) > 0 }

// GetSizeBytes returns the total length of the fields.
func (r Row) GetSizeBytes() int { return len(r.Key) + len(r.Summary) + len(r.Content) }

// ChangeSet is the payload of a segment or a checkpoint page. Applying it twice equals applying it once.
type ChangeSet struct {
	// Rows have distinct keys. Those of a segment ascend.
	Rows []Row
	// UnusedVideoIDs await collection, unless a row references them. In a segment, they are the orphans and the
	// extents of its requests. The last pages of a checkpoint have all that were not yet collected.
	UnusedVideoIDs []string
	// State is nil in a page, and in a segment of journal version 1 or 2.
	State *SegmentState `msg:"State,omitempty"`
}

// SegmentState is the part of the head's state that a rebuild needs.
type SegmentState struct {
	Lineage                     journal.Lineage
	CollectionPausedUntilMillis int64
	// NextMarkerID is deleted by the next batch, once its segment is durable.
	NextMarkerID  string
	OwnerMarkerID string
}

// CheckpointRecord is the payload of a journal.KindCheckpoint video.
type CheckpointRecord struct {
	StartSequence int64
	PageIDs       []string
}

// Position identifies a batch. Its fields are those of journal.Header.
type Position struct {
	Epoch      int64
	Sequence   int64
	UnixMillis int64
	BatchID    [16]byte
	ParentID   [16]byte
}

// Batch is the result of evaluating requests.
type Batch struct {
	Changes ChangeSet
	Outcome Outcome
	// RetiredMarkerIDs are deleted after the upload of the segment.
	RetiredMarkerIDs []string
}

// Outcome is what gateways need to know of an applied batch.
type Outcome struct {
	Position Position
	// InvalidatedKeys are the changed rows of which a gateway may have an earlier state in memory.
	InvalidatedKeys []string
	Responses       []Response
}

// Response is the answer to one submission.
type Response struct {
	SubmissionID uint64        `msg:"i"`
	Refusal      model.Refusal `msg:"e"`
	Result       model.Result  `msg:"r"`
}

// Submission is a Request on its way to the writer.
type Submission struct {
	ID       uint64
	Deadline time.Time
	// ServerID is the only server on which the request may be evaluated.
	ServerID int64
	Request  model.Request
}

// EncodeValue returns the MessagePack of value.
func EncodeValue(value msgp.Marshaler) []byte {
	encoded, err := value.MarshalMsg(nil)
	if err != nil {
		panic(fmt.Sprintf("encode value: type=%T: %v", value, err))
	}
	return encoded
}

// DecodeValue is the inverse of EncodeValue.
func DecodeValue(encoded []byte, value msgp.Unmarshaler) error {
	if _, err := value.UnmarshalMsg(encoded); err != nil {
		return fmt.Errorf("decode value: type=%T sizeBytes=%d: %w", value, len(encoded), err)
	}
	return nil
}

// DecodeExtents returns the extents of an object or a part, and nil for any other row.
func DecodeExtents(storedRow Row) ([]model.Extent, error) {
	switch {
	case !storedRow.IsPresent():
		return nil, nil
	case rowkey.GetKind(storedRow.Key) == rowkey.KindObject:
		var content model.Content
		err := DecodeValue(storedRow.Content, &content)
		return content.Extents, err
	case rowkey.GetKind(storedRow.Key) == rowkey.KindPart:
		var part model.Part
		err := DecodeValue(storedRow.Summary, &part)
		return part.Extents, err
	default:
		return nil, nil
	}
}

// ListRowKeys returns the keys of c.Rows in their order.
func (c ChangeSet) ListRowKeys() []string {
	rowKeys := make([]string, len(c.Rows))
	for rowIndex, changedRow := range c.Rows {
		rowKeys[rowIndex] = changedRow.Key
	}
	return rowKeys
}
