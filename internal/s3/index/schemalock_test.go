//go:build external

package index

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// dropHookDatabase calls hook before a transaction drops a table.
type dropHookDatabase struct {
	sqldb.Database
	hook func()
}

func (d dropHookDatabase) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	return d.Database.RunTransaction(ctx, func(q sqldb.Querier) error { return body(dropHookQuerier{q, d.hook}) })
}

type dropHookQuerier struct {
	sqldb.Querier
	hook func()
}

func (q dropHookQuerier) Execute(ctx context.Context, statement string, arguments ...any) (int64, error) {
	if strings.HasPrefix(statement, "DROP TABLE") {
		q.hook()
	}
	return q.Querier.Execute(ctx, statement, arguments...)
}

func TestOnlyOneOfTwoCommandsCreatesTheTables(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgreSQL(t)
	for _, isRebuild := range []bool{false, true} {
		f := newEmptyCluster(t)
		createTables, expectedErr := (*storage).initializeDatabase, ErrInitialized
		if isRebuild {
			requireSuccess(t, Initialize(t.Context(), buildOptions(createSQLitePath(t), f.videos)))
			createTables = func(s *storage, ctx context.Context) error { //nolint:revive // It has the type of a method expression.
				_, err := s.rebuildDatabase(ctx, RebuildOptions{})
				return err
			}
			expectedErr = errConcurrentWriter
		}
		options := buildOptions(server.CreateDatabase(t)+"&idle_in_transaction_session_timeout=0", f.videos)
		first, err := openStorage(options, sqldb.Open)
		requireSuccess(t, err)
		second, err := openStorage(options, sqldb.Open)
		requireSuccess(t, err)
		observer := first.database
		secondErrs := make(chan error, 1)
		first.database = dropHookDatabase{observer, sync.OnceFunc(func() {
			go func() { secondErrs <- createTables(&second, t.Context()) }()
			testsupport.WaitUntil(t, time.Minute, "the second command has ended, or waits for a lock", func() bool {
				isWaiting, err := sqldb.QueryRow(t.Context(), observer, "SELECT 1 FROM pg_locks WHERE NOT granted", nil, new(int))
				return err == nil && isWaiting || len(secondErrs) > 0
			})
		})}
		requireSuccess(t, createTables(&first, t.Context()))
		requireError(t, <-secondErrs, expectedErr)
		requireSuccess(t, first.database.Close())
		requireSuccess(t, second.database.Close())
	}
}
