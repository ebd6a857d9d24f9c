package index

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// requestGenerator draws requests that conflict often.
type requestGenerator struct {
	*rand.Rand
	videos       *indextest.Store
	uploadNames  []model.UploadName
	lastSequence int64
}

func (g *requestGenerator) drawRequest() model.Request {
	bucket := fmt.Sprint(g.IntN(2))
	key := fmt.Sprint(g.IntN(2))
	object := uploadObject(g.videos, "text")
	name := g.uploadNames[max(0, len(g.uploadNames)-1-g.IntN(2))]
	source := &model.CopySource{Bucket: fmt.Sprint(g.IntN(2)), Key: "0", Version: g.lastSequence + g.Int64N(2)}
	requests := []model.Request{
		{CreateBucket: &model.CreateBucket{Name: bucket}},
		{DeleteBucket: &model.DeleteBucket{Name: bucket}},
		{PutObject: &model.PutObject{Bucket: bucket, Key: key, Object: object, Condition: model.Condition{IfAbsent: g.IntN(2) == 0}, Source: nil}},
		{PutObject: &model.PutObject{Bucket: bucket, Key: key, Source: source}},
		{DeleteObjects: &model.DeleteObjects{Bucket: bucket, Objects: []model.Deletion{{Key: key}, {Key: "1"}}}},
		{CreateUpload: &model.CreateUpload{Bucket: bucket, Upload: model.Upload{Key: key}}},
		{PutPart: &model.PutPart{UploadName: name, Part: model.Part{Number: 1, Summary: object.Summary, Extents: object.Extents}}},
		{PutPart: &model.PutPart{UploadName: name, Part: model.Part{Number: 1 + g.IntN(2), Summary: object.Summary, Extents: object.Extents}}},
		buildCompletion(name, model.CompletedPart{Number: 1, ETag: "text"}),
		{AbortUpload: &model.AbortUpload{UploadName: name}},
	}
	request := requests[g.IntN(len(requests))]
	if g.IntN(16) == 0 {
		request.Authorization.BucketIDs = map[string]int64{fmt.Sprint(g.IntN(2)): g.Int64N(2)}
	}
	return request
}

// TestBatchesMatchWholeTables compares each batch with its evaluation on all rows, and the counters with a recount.
func TestBatchesMatchWholeTables(t *testing.T) {
	ctx := t.Context()
	opened, err := openStorage(buildOptions(createSQLitePath(t), nil), sqldb.OpenOrCreate)
	requireSuccess(t, err)
	database := opened.database
	defer database.Close()
	_, err = database.Execute(ctx, "PRAGMA synchronous = OFF")
	requireSuccess(t, err)
	requireSuccess(t, replaceSchema(ctx, database, opened.key))
	requireSuccess(t, insertHead(ctx, database, headState{}))

	generator := &requestGenerator{Rand: rand.New(rand.NewPCG(1, 1)), videos: indextest.NewStore(), uploadNames: []model.UploadName{{}}}
	var state headState
	var whole evaluator.Snapshot
	var submittedVideoIDs []string
	for range 150 {
		submissions := make([]format.Submission, 1+generator.IntN(16))
		for submissionIndex := range submissions {
			request := generator.drawRequest()
			submissions[submissionIndex] = format.Submission{Deadline: time.Now().Add(time.Hour), Request: request}
			submittedVideoIDs = append(submittedVideoIDs, evaluator.ListNewVideoIDs(request)...)
		}
		state = state.beginBatch([16]byte{1}, submissions, time.Now())
		stored, err := loadSnapshot(ctx, database, submissions)
		requireSuccess(t, err)
		actual, err := evaluator.EvaluateBatch(stored, submissions, state.getEvaluationParameters())
		requireSuccess(t, err)
		expected, err := evaluator.EvaluateBatch(whole, submissions, state.getEvaluationParameters())
		requireSuccess(t, err)
		requireEqual(t, "batch", actual, expected)
		requireSuccess(t, applyChanges(ctx, database, actual.Changes, stored.Rows))
		state = state.finishBatch("")

		generator.lastSequence = state.Applied.Sequence
		for responseIndex, answer := range actual.Outcome.Responses {
			if creation := submissions[responseIndex].Request.CreateUpload; answer.Result.UploadID != "" {
				generator.uploadNames = append(generator.uploadNames,
					model.UploadName{Bucket: creation.Bucket, Key: creation.Upload.Key, UploadID: answer.Result.UploadID})
			}
		}
		whole = recountRows(t, database)
	}
	trackedIDs, err := queryVideoIDs(ctx, database, "SELECT video_id FROM s3_videos WHERE video_id %s", submittedVideoIDs)
	requireSuccess(t, err)
	requireEqual(t, "trackedVideoCount", len(trackedIDs), len(submittedVideoIDs))
}

// recountRows checks the counters of database, and returns a snapshot of all its rows.
func recountRows(t *testing.T, database sqldb.Database) evaluator.Snapshot {
	rows, err := readRange(t.Context(), database, scanRowsStatement, rowkey.AllRows, 1<<20)
	requireSuccess(t, err)
	expectedCounters, err := computeCounterDeltas(format.ChangeSet{Rows: rows}, nil)
	requireSuccess(t, err)
	actualCounters := readCounters(t, database)
	requireEqual(t, "counters", actualCounters, expectedCounters)
	whole := evaluator.Snapshot{Rows: map[string]format.Row{}, ObjectCounts: map[int64]int64{}}
	for _, storedRow := range rows {
		whole.Rows[storedRow.Key] = storedRow
	}
	for bucketID, usage := range expectedCounters.usages {
		whole.ObjectCounts[bucketID] = usage.ObjectCount
	}
	return whole
}

func TestLateRequestIsRefused(t *testing.T) {
	object := uploadObject(indextest.NewStore(), "text")
	now := time.Now()
	submissions := []format.Submission{{Deadline: now, Request: model.Request{PutObject: &model.PutObject{Object: object}}}}
	state := headState{}.beginBatch([16]byte{1}, nil, now.Add(time.Second))
	evaluated, err := evaluator.EvaluateBatch(evaluator.Snapshot{}, submissions, state.getEvaluationParameters())
	requireSuccess(t, err)
	requireEqual(t, "refusal", evaluated.Outcome.Responses[0].Refusal, model.ErrDeadlinePassed)
	requireEqual(t, "unusedVideoIDs", evaluated.Changes.UnusedVideoIDs, []string{object.Extents[0].VideoID})
}
