//go:build external

package index

import (
	"testing"

	"github.com/coralreel/coralreel/internal/s3/index/indextest"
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

func BenchmarkPostgreSQL(b *testing.B) {
	f := newFixture(b, indextest.StartPostgreSQL(b).CreateDatabase)
	measureIndex(b, f, f.openProcess(f.options), f.openProcess(f.options))
}
