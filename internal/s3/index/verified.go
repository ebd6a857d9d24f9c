package index

import (
	"context"
	"strings"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// verifiedDatabase is the database of an operation that takes several statements. The pool may continue with a former
// primary or a lagging standby at any time, so each statement runs in a transaction that first checks its server.
type verifiedDatabase struct {
	sqldb.Database
	version rowVersion
}

// verifyDatabase returns a database that has every batch that was acknowledged before the call.
func (x *Index) verifyDatabase(ctx context.Context) (verifiedDatabase, error) {
	err := x.CheckHealth(ctx)
	return verifiedDatabase{x.database, x.validation.Load().version}, err
}

// readWithHead runs body, which only reads, in a transaction that verifyBefore has checked.
func (d verifiedDatabase) readWithHead(ctx context.Context, body func(sqldb.Querier, head) error) error {
	return sqldb.RunReadTransaction(ctx, d.Database, d.verifyBefore(ctx, body))
}

// verifyBefore returns a transaction that runs body, unless the database has been replaced, has lost a batch, or is outdated.
func (d verifiedDatabase) verifyBefore(ctx context.Context, body func(sqldb.Querier, head) error) func(sqldb.Querier) error {
	return func(q sqldb.Querier) error {
		current, err := readHead(ctx, q)
		if err != nil {
			return err
		}
		if err := d.version.checkSuccessor(current.getVersion()); err != nil {
			return err
		}
		if current.isStale {
			return ErrStaleDatabase
		}
		return body(q, current)
	}
}

func (d verifiedDatabase) RunTransaction(ctx context.Context, body func(sqldb.Querier) error) error {
	return d.Database.RunTransaction(ctx, d.verifyBefore(ctx, func(q sqldb.Querier, _ head) error { return body(q) }))
}

func (d verifiedDatabase) Execute(ctx context.Context, statement string, arguments ...any) (rowCount int64, err error) {
	err = d.RunTransaction(ctx, func(q sqldb.Querier) (err error) {
		rowCount, err = q.Execute(ctx, statement, arguments...)
		return err
	})
	return rowCount, err
}

func (d verifiedDatabase) Query(ctx context.Context, statement string, arguments []any, visit func(sqldb.ScanFunc) error) error {
	if strings.HasPrefix(statement, "SELECT ") {
		return d.readWithHead(ctx, func(q sqldb.Querier, _ head) error { return q.Query(ctx, statement, arguments, visit) })
	}
	return d.RunTransaction(ctx, func(q sqldb.Querier) error { return q.Query(ctx, statement, arguments, visit) })
}
