// Package sqldb runs the same SQL on SQLite and PostgreSQL. The placeholders of a statement are ?, or $1, $2 and so on.
package sqldb

import (
	"context"
	"database/sql"
	"fmt"
	"strconv"
	"strings"
)

// ServerID is an SQL expression with a positive integer value. Two databases that may differ in their commits have
// different values: see postgresServerID and computeFileID.
const ServerID = "server_id()"

// ScanFunc copies the columns of the current row to destinations.
type ScanFunc func(destinations ...any) error

// Querier executes statements, inside or outside a transaction.
type Querier interface {
	// Execute returns the number of affected rows.
	Execute(ctx context.Context, statement string, arguments ...any) (int64, error)
	// Query calls visit for each row of the result.
	Query(ctx context.Context, statement string, arguments []any, visit func(ScanFunc) error) error
	GetEngine() Engine
}

// Database is a connection pool.
type Database interface {
	Querier
	// RunTransaction commits if body returns nil. After an error of the commit, the outcome is unknown.
	RunTransaction(ctx context.Context, body func(Querier) error) error
	Close() error
}

// executor is *sql.DB or *sql.Tx.
type executor interface {
	ExecContext(ctx context.Context, query string, arguments ...any) (sql.Result, error)
	QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error)
}

type querier struct {
	executor executor
	engine   Engine
	// serverID is the expression that replaces ServerID.
	serverID string
}

func (q querier) Execute(ctx context.Context, statement string, arguments ...any) (int64, error) {
	result, err := q.executor.ExecContext(ctx, q.translateStatement(statement), arguments...)
	if err != nil {
		return 0, wrapError(statement, err)
	}
	return result.RowsAffected()
}

func (q querier) Query(ctx context.Context, statement string, arguments []any, visit func(ScanFunc) error) error {
	rows, err := q.executor.QueryContext(ctx, q.translateStatement(statement), arguments...)
	if err != nil {
		return wrapError(statement, err)
	}
	defer rows.Close()
	scan := rows.Scan
	for rows.Next() {
		if err := visit(scan); err != nil {
			return err
		}
	}
	return wrapError(statement, rows.Err())
}

func (q querier) GetEngine() Engine { return q.engine }

func wrapError(statement string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("execute SQL: statement=%.48q: %w", statement, err)
}

func (q querier) translateStatement(statement string) string {
	statement = strings.ReplaceAll(statement, ServerID, q.serverID)
	if q.engine == SQLite {
		return statement
	}
	var bound strings.Builder
	for position, text := range strings.Split(statement, "?") {
		if position > 0 {
			bound.WriteByte('$')
			bound.WriteString(strconv.Itoa(position))
		}
		bound.WriteString(text)
	}
	return bound.String()
}

type pool struct {
	querier
	connections *sql.DB
}

func newPool(connections *sql.DB, engine Engine, serverID string, connectionCount int) pool {
	connections.SetMaxOpenConns(connectionCount)
	connections.SetMaxIdleConns(connectionCount)
	return pool{querier{connections, engine, serverID}, connections}
}

func (p pool) RunTransaction(ctx context.Context, body func(Querier) error) error {
	transaction, err := p.connections.BeginTx(ctx, nil)
	if err != nil {
		return wrapError("BEGIN", err)
	}
	defer func() { _ = transaction.Rollback() }() // It has no effect after Commit.
	if err := body(querier{transaction, p.engine, p.serverID}); err != nil {
		return err
	}
	return wrapError("COMMIT", transaction.Commit())
}

func (p pool) Close() error { return p.connections.Close() }

// QueryRow scans a result of at most one row, and reports whether it had one.
func QueryRow(ctx context.Context, q Querier, statement string, arguments []any, destinations ...any) (bool, error) {
	isFound := false
	err := q.Query(ctx, statement, arguments, func(scan ScanFunc) error {
		isFound = true
		return scan(destinations...)
	})
	return isFound, err
}
