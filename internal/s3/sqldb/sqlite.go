package sqldb

import (
	"context"
	"database/sql"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	_ "modernc.org/sqlite" // Registers the driver "sqlite".
)

// sqlitePools sends all writes of a process through one connection. They then queue for that connection instead
// of polling the file's lock until busy_timeout, and no other connection's commit invalidates its page cache.
type sqlitePools struct {
	// pool has the connection for writes.
	pool
	readPool pool
}

func (p sqlitePools) Query(ctx context.Context, statement string, arguments []any, visit func(ScanFunc) error) error {
	if strings.HasPrefix(statement, "SELECT ") {
		return p.readPool.Query(ctx, statement, arguments, visit)
	}
	return p.pool.Query(ctx, statement, arguments, visit)
}

func (p sqlitePools) Close() error { return errors.Join(p.readPool.Close(), p.pool.Close()) }

func openSQLite(path string) (Database, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(absolutePath); err != nil {
		return nil, err
	}
	// 64 MiB hold the pages that a full batch of scattered keys modifies.
	writeConnections, writeErr := openSQLiteConnections(absolutePath, "cache_size(-65536)")
	readConnections, readErr := openSQLiteConnections(absolutePath)
	if err := errors.Join(writeErr, readErr); err != nil {
		return nil, err
	}
	return sqlitePools{newPool(writeConnections, SQLite, 1), newPool(readConnections, SQLite, maxConnectionCount)}, nil
}

func openSQLiteConnections(absolutePath string, pragmas ...string) (*sql.DB, error) {
	parameters := url.Values{
		"mode":    {"rw"},
		"_txlock": {"immediate"},
		"_pragma": append(pragmas,
			"busy_timeout(5000)", "journal_mode(WAL)", "synchronous(FULL)", "journal_size_limit(67108864)"),
	}
	address := url.URL{Scheme: "file", Path: absolutePath, RawQuery: parameters.Encode()}
	return sql.Open("sqlite", address.String())
}
