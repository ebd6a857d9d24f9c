package index

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const testBucket = "videos"

var (
	testNamesKey   = []byte("0123456789abcdef0123456789abcdef")
	requireSuccess = testsupport.RequireSuccess
)

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error=%v, expected %v", actual, expected)
	}
}

func requireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s=%+v, expected %+v", name, actual, expected)
	}
}

// hookedStore lets a test replace the uploads of the journal.
type hookedStore struct {
	*indextest.Store
	mutex      sync.Mutex
	uploadHook func(upload func() (string, error)) (string, error)
	// pageHook runs once, before the next upload of a checkpoint's page.
	pageHook atomic.Pointer[func()]
}

func (s *hookedStore) setUploadHook(hook func(upload func() (string, error)) (string, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uploadHook = hook
}

func (s *hookedStore) UploadJournalVideo(ctx context.Context, video []byte) (string, error) {
	key, keyErr := journal.NewKey(testNamesKey)
	if header, err := key.DecodeHeader(video); errors.Join(keyErr, err) == nil && header.Kind == journal.KindPage {
		if action := s.pageHook.Swap(nil); action != nil {
			(*action)()
		}
	}
	s.mutex.Lock()
	hook := s.uploadHook
	s.mutex.Unlock()
	upload := func() (string, error) { return s.Store.UploadJournalVideo(ctx, video) }
	if hook == nil {
		return upload()
	}
	return hook(upload)
}

// fixture is a process of an initialized index that has testBucket.
type fixture struct {
	*Index
	t              testing.TB
	videos         *hookedStore
	createDatabase func(testing.TB) string
}

func createSQLitePath(t testing.TB) string { return filepath.Join(t.TempDir(), "new ?#%", "names.db") }

func buildOptions(database string, store Store) Options {
	return Options{
		Database: database, NamesKey: testNamesKey, Store: store, IsGateway: true, Logger: slog.New(slog.DiscardHandler),
	}
}

func newFixture(t testing.TB, createDatabase func(testing.TB) string) *fixture {
	f := &fixture{t: t, videos: &hookedStore{Store: indextest.NewStore()}, createDatabase: createDatabase}
	options := buildOptions(createDatabase(t), f.videos)
	requireSuccess(t, Initialize(t.Context(), options))
	f = f.openProcess(options)
	f.submitRequest(model.Request{CreateBucket: &model.CreateBucket{Name: testBucket}}, nil)
	return f
}

func (f *fixture) openProcess(options Options) *fixture {
	f.t.Helper()
	x, err := Open(f.t.Context(), options)
	requireSuccess(f.t, err)
	f.t.Cleanup(func() { requireSuccess(f.t, x.Close()) })
	return &fixture{x, f.t, f.videos, f.createDatabase}
}

// openCommand opens the database as a process that is not a gateway.
func (f *fixture) openCommand() *fixture {
	options := f.options
	options.IsGateway = false
	return f.openProcess(options)
}

// rebuildCopy rebuilds the index in a new database, and returns the options that open it.
func (f *fixture) rebuildCopy() (Options, RebuildReport) {
	f.t.Helper()
	options := buildOptions(f.createDatabase(f.t), f.videos)
	report, err := Rebuild(f.t.Context(), options, RebuildOptions{})
	requireSuccess(f.t, err)
	return options, report
}

func (f *fixture) submitRequest(request model.Request, expectedErr error) model.Result {
	f.t.Helper()
	result, err := f.Submit(f.t.Context(), request)
	requireError(f.t, err, expectedErr)
	return result
}

// uploadObject returns an object with one extent, whose bytes and ETag are text.
func uploadObject(store *indextest.Store, text string) model.Object {
	extent := model.Extent{VideoID: store.AddVideo(videoid.ContentTypeS3Extent, []byte(text)), SizeBytes: int64(len(text))}
	return model.Object{Summary: model.Summary{SizeBytes: extent.SizeBytes, ETag: text}, Content: model.Content{Extents: []model.Extent{extent}}}
}

func (f *fixture) buildPut(key, text string) model.Request {
	return model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: key, Object: uploadObject(f.videos.Store, text)}}
}

func (f *fixture) putObject(key, text string) model.Result {
	f.t.Helper()
	return f.submitRequest(f.buildPut(key, text), nil)
}

// putObjects stores each key concurrently, with the key as its text.
func (f *fixture) putObjects(keys []string) {
	var puts sync.WaitGroup
	for _, key := range keys {
		puts.Go(func() {
			if _, err := f.Submit(f.t.Context(), f.buildPut(key, key)); err != nil {
				f.t.Errorf("put key=%q: %v", key, err)
			}
		})
	}
	puts.Wait()
}

func buildDelete(keys ...string) model.Request {
	request := &model.DeleteObjects{Bucket: testBucket}
	for _, key := range keys {
		request.Objects = append(request.Objects, model.Deletion{Key: key})
	}
	return model.Request{DeleteObjects: request}
}

func buildCopy(key, sourceKey string, source *model.Object) model.Request {
	copySource := &model.CopySource{Bucket: testBucket, Key: sourceKey, Version: source.Version}
	return model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: key, Object: model.Object{Summary: source.Summary}, Source: copySource}}
}

func (f *fixture) createUpload(key string) model.UploadName {
	f.t.Helper()
	result := f.submitRequest(model.Request{CreateUpload: &model.CreateUpload{Bucket: testBucket, Upload: model.Upload{Key: key}}}, nil)
	return model.UploadName{Bucket: testBucket, Key: key, UploadID: result.UploadID}
}

func (f *fixture) putPart(name model.UploadName, number int, text string, expectedErr error) {
	f.t.Helper()
	object := uploadObject(f.videos.Store, text)
	f.submitRequest(model.Request{PutPart: &model.PutPart{UploadName: name, Part: model.Part{Number: number, Summary: object.Summary, Extents: object.Extents}}}, expectedErr)
}

// requireText reads the extents of key from the store. The empty text expects an absent key.
func (f *fixture) requireText(key, expectedText string) *model.Object {
	f.t.Helper()
	object, err := f.Lookup(f.t.Context(), testBucket, key)
	if expectedText == "" {
		requireError(f.t, err, model.ErrNoSuchKey)
		return nil
	}
	requireSuccess(f.t, err)
	text := ""
	for _, extent := range object.Extents {
		extentBytes := extent.Inline
		if extent.VideoID != "" {
			extentBytes, err = f.videos.ReadPrefix(f.t.Context(), extent.VideoID, -1)
			requireSuccess(f.t, err)
		}
		text += string(extentBytes)
	}
	requireEqual(f.t, "text", text, expectedText)
	return object
}

func (f *fixture) requireUsage(expected Usage) {
	f.t.Helper()
	usage, err := f.GetUsage(f.t.Context(), testBucket)
	requireSuccess(f.t, err)
	requireEqual(f.t, "usage", usage, expected)
}

func countVideos(t testing.TB, store *indextest.Store, contentType string) (videoCount int) {
	for video, err := range store.List(t.Context()) {
		requireSuccess(t, err)
		if video.ContentType == contentType {
			videoCount++
		}
	}
	return videoCount
}

// tableDump maps the name of a table to the values of its rows, in the order of their first column.
type tableDump map[string][]any

var columnCounts = map[string]int{
	"s3_head": 9, "s3_rows": 4, "s3_videos": 3, "s3_usage": 5, "s3_pending": 2, "s3_outcomes": 2, "s3_journal": 5,
}

// dumpTables reads the named tables, or all that survive a failover.
func dumpTables(t testing.TB, database sqldb.Database, names ...string) tableDump {
	if len(names) == 0 {
		for name := range columnCounts {
			names = append(names, name)
		}
	}
	dump := tableDump{}
	for _, name := range names {
		dump[name] = nil
		err := database.Query(context.Background(), "SELECT * FROM "+name+" ORDER BY 1", nil, func(scan sqldb.ScanFunc) error {
			values := make([]any, columnCounts[name])
			destinations := make([]any, len(values))
			for columnIndex := range values {
				destinations[columnIndex] = &values[columnIndex]
			}
			err := scan(destinations...)
			dump[name] = append(dump[name], values...)
			return err
		})
		requireSuccess(t, err)
	}
	return dump
}

func restoreTables(t testing.TB, database sqldb.Database, dump tableDump) {
	ctx := context.Background()
	requireSuccess(t, database.RunTransaction(ctx, func(q sqldb.Querier) error {
		for name, values := range dump {
			if _, err := q.Execute(ctx, "DELETE FROM "+name); err != nil {
				return err
			}
			if err := sqldb.InsertTuples(ctx, q, "INSERT INTO "+name+" %s", columnCounts[name], values); err != nil {
				return err
			}
		}
		return nil
	}))
}
