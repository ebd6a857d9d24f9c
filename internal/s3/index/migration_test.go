package index

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// migrationCases run on both engines, in real time, because the stored indexes have real timestamps.
var migrationCases = map[string]func(testing.TB, *schema1Index){
	"OpensWhole":        testSchema1OpensWhole,
	"Interruption":      testInterruptedMigration,
	"ConcurrentOpening": testConcurrentMigrations,
	"DiscardedSegments": testSchema1DiscardedSegments,
	"Commands":          testCommandsDoNotMigrate,
	"WrongKey":          testMigrationNeedsTheKey,
	"FormerWriter":      testMigrationFencesFormerWriter,
	"OutdatedBackup":    testRebuildReplacesOutdatedSchema1,
	"Replacement":       testRebuildReplacesSchema1,
}

func TestSQLiteMigration(t *testing.T) { runMigrationCases(t, createSQLitePath) }

func runMigrationCases(t *testing.T, createDatabase func(testing.TB) string) {
	t.Parallel()
	for name, runCase := range migrationCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCase(t, restoreSchema1Index(t, createDatabase))
		})
	}
}

// schema1Index is a database and a store that release 0.5.0 wrote. Its last batch is pending.
type schema1Index struct {
	storage
	options Options
	fixture *fixture
}

func restoreSchema1Index(t testing.TB, createDatabase func(testing.TB) string) *schema1Index {
	location := createDatabase(t)
	pathPrefix := "testdata/schema-v1-" + strings.ToLower(string(sqldb.DetectEngine(location)))
	videos := &hookedStore{Store: loadStore(t, pathPrefix+".txt")}
	options := buildOptions(location, videos)
	opened, err := openStorage(options, sqldb.OpenOrCreate)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, opened.database.Close()) })
	dump, err := os.ReadFile(pathPrefix + ".sql")
	requireSuccess(t, err)
	_, err = opened.database.Execute(t.Context(), string(dump))
	requireSuccess(t, err)
	return &schema1Index{opened, options, &fixture{t: t, videos: videos, createDatabase: createDatabase}}
}

func (s *schema1Index) requireVersion(t testing.TB, expectedVersion int64) {
	t.Helper()
	version, err := readSchemaVersion(t.Context(), s.database, s.key)
	requireSuccess(t, err)
	requireEqual(t, "version", version, expectedVersion)
}

// requireAppliedRows opens a gateway, and checks all that the index had applied.
func (s *schema1Index) requireAppliedRows(t testing.TB) *fixture {
	f := s.fixture.openProcess(s.options)
	s.requireVersion(t, schemaVersion)
	for key, text := range map[string]string{"inline": "hi", "source": "shared", "copy": "shared", "deleted": ""} {
		f.requireText(key, text)
	}
	accessKey, err := f.GetAccessKey(t.Context(), "application")
	requireSuccess(t, err)
	requireEqual(t, "secret", accessKey.Secret, "secret")
	uploads, err := f.ListUploads(t.Context(), testBucket, ListQuery{Limit: 1})
	requireSuccess(t, err)
	f.submitRequest(buildCompletion(model.UploadName{Bucket: testBucket, Key: "upload", UploadID: uploads.Entries[0].Value.ID},
		model.CompletedPart{Number: 1, ETag: "part"}), nil)
	f.requireText("upload", "part")
	return f
}

func testSchema1OpensWhole(t testing.TB, s *schema1Index) {
	f := s.requireAppliedRows(t)
	f.requireText("pending", "pending")
	f.submitRequest(buildDelete("source"), nil)
	f.requireUsage(Usage{ObjectCount: 4, ObjectBytes: 19})
	f.requireEqualRebuild()
}

// Release 0.5.0 registered the segments that `rebuild --until` had discarded, whose sequences exceed the database's.
func (s *schema1Index) registerDiscardedSegment(t testing.TB) {
	inventory, err := s.readInventory(t.Context(), nil)
	requireSuccess(t, err)
	header := journal.Header{Kind: journal.KindSegment, IndexID: inventory.videos[0].IndexID, Epoch: 1, Sequence: 1000, BatchID: journal.BatchID{1}}
	discarded, err := s.uploadJournalVideo(t.Context(), header, format.EncodeValue(&format.ChangeSet{}))
	requireSuccess(t, err)
	requireSuccess(t, registerJournalVideos(t.Context(), s.database, discarded))
}

func testRebuildReplacesOutdatedSchema1(t testing.TB, s *schema1Index) {
	s.registerDiscardedSegment(t)
	requireSuccess(t, s.migrateSchema(t.Context()))
	current, err := readHead(t.Context(), s.database)
	requireSuccess(t, err)
	requireError(t, s.requireNoSchema1Discards(t.Context(), current, nil), errSchema1Discards)
	_, err = s.deleteVideos(t.Context(), current.listMarkerIDs()[:1])
	requireSuccess(t, err)
	requireSuccess(t, s.requireNoSchema1Discards(t.Context(), current, nil))
}

func testSchema1DiscardedSegments(t testing.TB, s *schema1Index) {
	s.registerDiscardedSegment(t)
	_, err := Rebuild(t.Context(), s.options, RebuildOptions{ShouldReplace: true})
	requireError(t, err, errSchema1Discards)
	requireSuccess(t, s.migrateSchema(t.Context()))
	_, err = Rebuild(t.Context(), s.options, RebuildOptions{ShouldReplace: true})
	requireError(t, err, errSchema1Discards)
	commandOptions := s.options
	commandOptions.IsGateway = false
	requireEqual(t, "problems before the takeover", s.fixture.openProcess(commandOptions).runCheck(CheckOptions{}).Problems, []string{})
	f := s.requireAppliedRows(t)
	f.submitRequest(buildDelete("source"), nil)
	requireEqual(t, "problems", f.runCheck(CheckOptions{}).Problems, []string{})
	f.requireEqualRebuild()
}

func testRebuildReplacesSchema1(t testing.TB, s *schema1Index) {
	_, err := Rebuild(t.Context(), s.options, RebuildOptions{ShouldReplace: true})
	requireSuccess(t, err)
	s.requireAppliedRows(t)
}

// failingQuerier fails once it has executed remainingCount statements.
type failingQuerier struct {
	sqldb.Querier
	remainingCount int
}

func (q *failingQuerier) Execute(ctx context.Context, statement string, arguments ...any) (int64, error) {
	if q.remainingCount--; q.remainingCount < 0 {
		return 0, errInjected
	}
	return q.Querier.Execute(ctx, statement, arguments...)
}

type failingDatabase struct {
	sqldb.Database
	statementCount int
}

func (d failingDatabase) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	return d.Database.RunTransaction(ctx, func(q sqldb.Querier) error { return body(&failingQuerier{q, d.statementCount}) })
}

func testInterruptedMigration(t testing.TB, s *schema1Index) {
	statementCount := 0
	for ; ; statementCount++ {
		err := (&storage{database: failingDatabase{s.database, statementCount}, store: s.store, key: s.key}).migrateSchema(t.Context())
		if !errors.Is(err, errInjected) {
			requireSuccess(t, err)
			break
		}
		s.requireVersion(t, 1)
	}
	if statementCount == 0 {
		t.Fatal("no migration was interrupted")
	}
	s.requireAppliedRows(t).requireEqualRebuild()
}

func testConcurrentMigrations(t testing.TB, s *schema1Index) {
	errs := make([]error, 4)
	var migrations sync.WaitGroup
	for migrationIndex := range errs {
		migrations.Go(func() { errs[migrationIndex] = s.migrateSchema(t.Context()) })
	}
	migrations.Wait()
	requireSuccess(t, errors.Join(errs...))
	s.requireAppliedRows(t).requireEqualRebuild()
}

func testMigrationNeedsTheKey(t testing.TB, s *schema1Index) {
	otherKey, err := journal.NewKey([]byte(strings.Repeat("k", 32)))
	requireSuccess(t, err)
	requireError(t, (&storage{database: s.database, key: otherKey}).migrateSchema(t.Context()), ErrWrongKey)
	s.requireVersion(t, 1)
}

// testMigrationFencesFormerWriter repeats what release 0.5.0 does at the start of each transaction of its writer.
func testMigrationFencesFormerWriter(t testing.TB, s *schema1Index) {
	const formerWriterID = 7
	_, err := s.database.Execute(t.Context(), "UPDATE s3_head SET writer_id = ?", formerWriterID)
	requireSuccess(t, err)
	requireSuccess(t, s.migrateSchema(t.Context()))
	var writerID int64
	var state []byte
	_, err = sqldb.QueryRow(t.Context(), s.database, "SELECT writer_id, state FROM s3_head", nil, &writerID, &state)
	requireSuccess(t, err)
	if err := format.DecodeValue(state, &headState{}); writerID == formerWriterID || err == nil {
		t.Errorf("writerID=%d decodeError=%v, expected neither a lease nor a state that the former release decodes", writerID, err)
	}
}

func testCommandsDoNotMigrate(t testing.TB, s *schema1Index) {
	s.options.IsGateway = false
	_, err := Open(t.Context(), s.options)
	requireError(t, err, errEarlierSchema)
	_, err = Rebuild(t.Context(), s.options, RebuildOptions{})
	requireError(t, err, errEarlierSchema)
	requireError(t, Initialize(t.Context(), s.options), ErrInitialized)
	s.requireVersion(t, 1)
}
