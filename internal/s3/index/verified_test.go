package index

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// switchingPool sends scans and the next transaction to another server once isSwitched is set, as a pool does while
// its primary restarts.
type switchingPool struct {
	sqldb.Database
	other      sqldb.Database
	isSwitched atomic.Bool
}

func (p *switchingPool) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	if p.isSwitched.Load() && (strings.Contains(statement, "FROM s3_videos") || strings.Contains(statement, "AS page")) {
		return p.other.Query(ctx, statement, arguments, visit)
	}
	return p.Database.Query(ctx, statement, arguments, visit)
}

func (p *switchingPool) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	if p.isSwitched.CompareAndSwap(true, false) {
		return p.other.RunTransaction(ctx, body)
	}
	return p.Database.RunTransaction(ctx, body)
}

func TestMaintenanceFailsOnAFormerPrimary(t *testing.T) {
	operations := map[string]func(*testing.T, *fixture, *switchingPool) error{
		"fsck": func(t *testing.T, f *fixture, pool *switchingPool) error {
			f.store = listingHookStore{f.videos, func() { pool.isSwitched.Store(true) }}
			_, err := f.Check(t.Context(), CheckOptions{})
			return err
		},
		"collection": func(t *testing.T, f *fixture, pool *switchingPool) error {
			pool.isSwitched.Store(true)
			return f.collectGarbage(t.Context())
		},
		"expiry": func(t *testing.T, f *fixture, pool *switchingPool) error {
			pool.isSwitched.Store(true)
			return f.expireRows(t.Context(), getLaterCalendar(1))
		},
		"checkpoint": func(t *testing.T, f *fixture, pool *switchingPool) error {
			database, err := f.verifyDatabase(t.Context())
			requireSuccess(t, err)
			comparison, _ := f.startComparison(t.Context(), nil, f.getHead())
			pool.isSwitched.Store(true)
			_, err = f.uploadPages(t.Context(), database, f.getHead(), comparison)
			return err
		},
	}
	for name, runOperation := range operations {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				f := newFixture(t, createSQLitePath)
				_, formerPrimary := f.restoreCopy(dumpTables(t, f.database))
				f.putObject("key", "text")
				time.Sleep(time.Second)
				pool := &switchingPool{Database: f.database, other: formerPrimary}
				requireError(t, runOperation(t, f.openReader(pool), pool), errChangedDatabase)
			})
		})
	}
}

func TestVerifiedScanOfSQLiteBlocksNoWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, createSQLitePath)
	database, err := f.openCommand().verifyDatabase(t.Context())
	requireSuccess(t, err)
	requireSuccess(t, database.Query(t.Context(), "SELECT sequence FROM s3_head", nil, func(sqldb.ScanFunc) error {
		f.putObject("key", "text")
		return nil
	}))
	f.requireText("key", "text")
}
