//go:build external

package index

import (
	"testing"

	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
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

func BenchmarkPostgreSQL(b *testing.B) {
	f := newFixture(b, indextest.StartPostgreSQL(b).CreateDatabase)
	measureIndex(b, f, f.openProcess(f.options), f.openProcess(f.options))
}
