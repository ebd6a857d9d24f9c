// Package evaluator computes the rows and responses of one batch of the S3 index from its requests, without I/O.
// The caller loads the rows that ReadSet names into a Snapshot, and passes that to EvaluateBatch.
package evaluator

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

const (
	// A batch ends at MaxBatchRequestCount, or with the request that takes its rows above maxBatchBytes.
	MaxBatchRequestCount = 1 << 12
	maxBatchBytes        = 8 << 20
)

// Snapshot has the stored rows of a ReadSet, and the object counts of its buckets.
type Snapshot struct {
	Rows         map[string]format.Row
	ObjectCounts map[int64]int64
	// UsedOrphanIDs are the OrphanIDs of the requests that the database needs.
	UsedOrphanIDs map[string]bool
}

// evaluation applies the requests of one batch to a snapshot, without I/O. An operation returns its
// Refusal before it writes any row.
type evaluation struct {
	snapshot           Snapshot
	position           format.Position
	time               time.Time
	orphanCutoffMillis int64
	serverID           int64

	responses    []format.Response
	writtenRows  map[string]format.Row
	writtenBytes int
	// objectCounts includes the effect of writtenRows.
	objectCounts map[int64]int64
	// partKeys maps a result of EncodePartPrefix to the parts that are in the snapshot or were written.
	partKeys    map[string][]string
	newVideoIDs []string
}

// Parameters are the fields of the head's state on which a batch depends.
type Parameters struct {
	Position           format.Position
	OrphanCutoffMillis int64
	// ServerID is the server on which the batch is evaluated.
	ServerID int64
}

// EvaluateBatch evaluates a prefix of submissions as the batch at parameters.Position. It has one response for each.
func EvaluateBatch(stored Snapshot, submissions []format.Submission, parameters Parameters) (format.Batch, error) {
	e := &evaluation{
		snapshot:           stored,
		position:           parameters.Position,
		time:               time.UnixMilli(parameters.Position.UnixMillis),
		orphanCutoffMillis: parameters.OrphanCutoffMillis,
		serverID:           parameters.ServerID,
		writtenRows:        map[string]format.Row{},
		objectCounts:       map[int64]int64{},
		partKeys:           map[string][]string{},
	}
	maps.Copy(e.objectCounts, stored.ObjectCounts)
	for rowKey := range stored.Rows {
		e.registerPartKey(rowKey)
	}
	for _, submitted := range submissions {
		if e.writtenBytes > maxBatchBytes || len(e.responses) == MaxBatchRequestCount {
			break
		}
		answer := format.Response{SubmissionID: submitted.ID, Result: model.Result{Version: e.position.Sequence, ModifiedAt: e.time}}
		err := e.evaluateSubmission(submitted, &answer.Result)
		if err != nil && !errors.As(err, &answer.Refusal) {
			return format.Batch{}, err
		}
		e.responses = append(e.responses, answer)
	}
	return e.buildBatch()
}

func (e *evaluation) evaluateSubmission(submitted format.Submission, result *model.Result) error {
	request := submitted.Request
	newVideoIDs := ListNewVideoIDs(request)
	e.newVideoIDs = append(e.newVideoIDs, newVideoIDs...)
	switch {
	case e.time.After(submitted.Deadline):
		return model.ErrDeadlinePassed
	case submitted.ServerID != e.serverID:
		return model.ErrServerChanged
	case slices.ContainsFunc(newVideoIDs, e.isBeforeOrphanCutoff):
		return model.ErrExtentExpired
	}
	if err := e.checkAuthorization(request.Authorization); err != nil {
		return err
	}
	switch {
	case request.PutObject != nil:
		return e.putObject(request.PutObject, result)
	case request.DeleteObjects != nil:
		return e.deleteObjects(request.DeleteObjects, result)
	case request.CreateUpload != nil:
		return e.createUpload(request.CreateUpload, result)
	case request.PutPart != nil:
		return e.putPart(request.PutPart)
	case request.CompleteUpload != nil:
		return e.completeUpload(request.CompleteUpload, result)
	case request.AbortUpload != nil:
		return e.abortUpload(request.AbortUpload)
	case request.ExpireUpload != nil:
		return e.expireUpload(request.ExpireUpload)
	case request.CreateBucket != nil:
		return e.createBucket(request.CreateBucket)
	case request.UpdateBucket != nil:
		return e.updateBucket(request.UpdateBucket)
	case request.DeleteBucket != nil:
		return e.deleteBucket(request.DeleteBucket)
	case request.CreateAccessKey != nil:
		return e.createAccessKey(request.CreateAccessKey)
	case request.DeleteAccessKey != nil:
		return e.deleteAccessKey(request.DeleteAccessKey)
	case request.Barrier != nil:
		return e.releaseOrphans(request.Barrier)
	default:
		return model.ErrInvalidRequest // A gateway of a later release has submitted an unknown operation.
	}
}

func (e *evaluation) isBeforeOrphanCutoff(videoID string) bool {
	id, err := videoid.Parse(videoID)
	return err != nil || id.GetCreatedAt().UnixMilli() < e.orphanCutoffMillis
}

// getSerialNumber returns a positive number that increases with each request of the index.
func (e *evaluation) getSerialNumber() int64 {
	const responseIndexBits = 16
	return e.position.Sequence<<responseIndexBits | int64(len(e.responses))
}

func (e *evaluation) readRow(rowKey string) format.Row {
	if writtenRow, isWritten := e.writtenRows[rowKey]; isWritten {
		return writtenRow
	}
	return e.snapshot.Rows[rowKey]
}

// readSummary decodes the Summary of a row into value, or returns absence.
func (e *evaluation) readSummary(rowKey string, value msgp.Unmarshaler, absence model.Refusal) error {
	currentRow := e.readRow(rowKey)
	if !currentRow.IsPresent() {
		return absence
	}
	return format.DecodeValue(currentRow.Summary, value)
}

func (e *evaluation) writeRow(newRow format.Row) {
	e.registerPartKey(newRow.Key)
	e.writtenRows[newRow.Key] = newRow
	e.writtenBytes += newRow.GetSizeBytes()
}

func (e *evaluation) deleteRow(rowKey string) {
	if e.readRow(rowKey).IsPresent() {
		e.writeRow(format.Row{Key: rowKey})
	}
}

func (e *evaluation) registerPartKey(rowKey string) {
	if rowkey.GetKind(rowKey) == rowkey.KindPart {
		prefix := rowkey.GetPartPrefix(rowKey)
		e.partKeys[prefix] = append(e.partKeys[prefix], rowKey)
	}
}

func (e *evaluation) buildBatch() (format.Batch, error) {
	built := format.Batch{Outcome: format.Outcome{Position: e.position, Responses: e.responses}}
	usedVideoIDs := map[string]bool{}
	for _, rowKey := range slices.Sorted(maps.Keys(e.writtenRows)) {
		writtenRow := e.writtenRows[rowKey]
		built.Changes.Rows = append(built.Changes.Rows, writtenRow)
		// Gateways hold every configuration row, so they also know which ones are absent.
		if rowkey.ConfigurationRows.Contains(rowKey) || rowkey.GetKind(rowKey) == rowkey.KindObject && e.snapshot.Rows[rowKey].IsPresent() {
			built.Outcome.InvalidatedKeys = append(built.Outcome.InvalidatedKeys, rowKey)
		}
		extents, err := format.DecodeExtents(writtenRow)
		if err != nil {
			return format.Batch{}, err
		}
		for _, extent := range extents {
			usedVideoIDs[extent.VideoID] = true
		}
	}
	built.Changes.UnusedVideoIDs = slices.DeleteFunc(e.newVideoIDs, func(id string) bool { return usedVideoIDs[id] })
	return built, nil
}

// ErrOrphanInUse refuses a Barrier with an orphan that is in Snapshot.UsedOrphanIDs.
const ErrOrphanInUse model.Refusal = "the database uses a video that fsck took for an orphan"

// releaseOrphans hands the orphans of barrier to collection. The writer has raised the cutoff, so no request of this
// or a later batch can reference one.
func (e *evaluation) releaseOrphans(barrier *model.Barrier) error {
	if slices.ContainsFunc(barrier.OrphanIDs, func(videoID string) bool { return e.snapshot.UsedOrphanIDs[videoID] }) {
		return ErrOrphanInUse
	}
	e.newVideoIDs = append(e.newVideoIDs, barrier.OrphanIDs...)
	return nil
}
