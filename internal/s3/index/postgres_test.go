//go:build external

package index

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/election"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPostgreSQLConformance(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgreSQL(t)
	for name, runCase := range conformanceCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCase(t, newFixture(t, server.CreateDatabase))
		})
	}
}

func TestPausedTransactionReleasesTheHead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.StartPostgreSQL(t).CreateDatabase)
	err := f.database.RunTransaction(t.Context(), func(q sqldb.Querier) error {
		_, err := q.Execute(t.Context(), "UPDATE s3_head SET renewal_count = renewal_count + 1")
		requireSuccess(t, err)
		f.putObject("key", "text")
		return nil
	})
	if err == nil {
		t.Error("the paused transaction has committed")
	}
}

func TestLongTransactionSurvivesAPause(t *testing.T) {
	t.Parallel()
	database, err := sqldb.Open(indextest.StartPostgreSQL(t).GetURL("postgres"))
	requireSuccess(t, err)
	defer database.Close()
	requireSuccess(t, sqldb.RunLongTransaction(t.Context(), database, func(sqldb.Querier) error {
		time.Sleep(election.LeaseDuration + time.Second)
		return nil
	}))
}

func TestRestoreWithinTheServerIsDetected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.StartPostgreSQL(t).CreateDatabase)
	before, err := readHead(t.Context(), f.database)
	requireSuccess(t, err)
	backup := dumpTables(t, f.database)
	_, err = f.database.Execute(t.Context(), "TRUNCATE s3_head")
	requireSuccess(t, err)
	restoreTables(t, f.database, backup)
	_, version, err := readVersionedRow(t.Context(), f.database, rowkey.AllRows.End, time.Minute)
	requireSuccess(t, err)
	requireEqual(t, "isSameDatabase", before.getVersion().isSameDatabase(version), false)
}

func TestTemplateCopyHasAnotherServerID(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgreSQL(t)
	requireSuccess(t, server.ExecuteStatement("CREATE DATABASE original"))
	requireSuccess(t, Initialize(t.Context(), buildOptions(server.GetURL("original"), indextest.NewStore())))
	requireSuccess(t, server.ExecuteStatement("CREATE DATABASE copied TEMPLATE original"))
	for name, expectsTakeover := range map[string]bool{"original": false, "copied": true} {
		database, err := sqldb.Open(server.GetURL(name))
		requireSuccess(t, err)
		current, err := readHead(t.Context(), database)
		requireSuccess(t, err)
		requireSuccess(t, database.Close())
		requireEqual(t, name+".awaitsTakeover", current.awaitsTakeover(), expectsTakeover)
	}
}

// countingDatabase counts queries.
type countingDatabase struct {
	sqldb.Database
	queryCount int
}

func (d *countingDatabase) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	d.queryCount++
	return d.Database.Query(ctx, statement, arguments, visit)
}

func TestStandbyAnswersReads(t *testing.T) {
	t.Parallel()
	primary := indextest.StartPostgreSQL(t)
	f := newFixture(t, func(testing.TB) string { return primary.GetURL("postgres") })
	var keys []string
	for keyIndex := range 200 {
		keys = append(keys, fmt.Sprintf("%d/%d", keyIndex%10, keyIndex))
	}
	f.putObjects(keys)
	standby := primary.StartStandby()
	options := f.options
	options.Standby = standby.GetURL("postgres")
	options.CacheBytes = 1
	f = f.openProcess(options)
	primaryPool := &countingDatabase{Database: f.readPool}
	f.readPool = primaryPool
	countPrimaryQueries := func() int {
		primaryPool.queryCount = 0
		f.requireText(keys[0], keys[0])
		f.listAll(ListQuery{Delimiter: "/"}, 10)
		return primaryPool.queryCount
	}
	testsupport.WaitUntil(t, time.Minute, "the standby answers", func() bool { return countPrimaryQueries() == 1 })
	standby.KillServer()
	// These are the lookup, the sequence, a first scan, and one skip scan for all other common prefixes.
	requireEqual(t, "queryCount", countPrimaryQueries(), 4)
}

func BenchmarkPostgreSQL(b *testing.B) {
	f := newFixture(b, indextest.StartPostgreSQL(b).CreateDatabase)
	measureIndex(b, f, f.openProcess(f.options), f.openProcess(f.options))
}
