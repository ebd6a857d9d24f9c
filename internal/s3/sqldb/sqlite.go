package sqldb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"
	_ "modernc.org/sqlite" // Registers the driver "sqlite".
)

// sqlitePools sends all writes of a process through one connection. They then queue for that connection instead
// of polling the file's lock until busy_timeout, and no other connection's commit invalidates its page cache.
type sqlitePools struct {
	// pool has the connection for writes.
	pool
	readPool pool
	walPath  string
	// walLimitBytes is the size of the write-ahead log above which a transaction truncates it.
	walLimitBytes *atomic.Int64
}

// maxWALBytes is below journal_size_limit, to which SQLite shortens the log when it restarts it by itself.
const maxWALBytes = 32 << 20

func (p sqlitePools) RunTransaction(ctx context.Context, body func(Querier) error) error {
	if err := p.truncateLongWAL(ctx); err != nil {
		return err
	}
	return p.pool.RunTransaction(ctx, body)
}

// RunReadTransaction is RunTransaction for a body that only reads. It takes no lock that a writer waits for.
func RunReadTransaction(ctx context.Context, database Database, body func(Querier) error) error {
	if pools, isSQLite := database.(sqlitePools); isSQLite {
		database = pools.readPool
	}
	return database.RunTransaction(ctx, body)
}

// truncateLongWAL waits for the running reads. SQLite's own checkpoints never do, so while reads overlap, it never
// restarts the log. Reads that start meanwhile neither wait nor delay it.
func (p sqlitePools) truncateLongWAL(ctx context.Context) error {
	status, err := os.Stat(p.walPath)
	if err != nil || status.Size() <= p.walLimitBytes.Load() {
		return nil // The log is absent before the first write.
	}
	var isBusy bool
	_, err = QueryRow(ctx, p.pool, "PRAGMA wal_checkpoint(TRUNCATE)", nil, &isBusy, new(int64), new(int64))
	limitBytes := int64(maxWALBytes)
	if isBusy {
		// A read of another program has outlasted busy_timeout, and must not delay every transaction by as long.
		limitBytes += status.Size()
	}
	p.walLimitBytes.Store(limitBytes)
	return err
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
	// SQLite stores its log beside the target of a symbolic link.
	absolutePath, err = filepath.EvalSymlinks(absolutePath)
	if err != nil {
		return nil, err
	}
	fileID, err := computeFileID(absolutePath)
	if err != nil {
		return nil, err
	}
	// 64 MiB hold the pages that a full batch of scattered keys modifies.
	writeConnections, writeErr := openSQLiteConnections(absolutePath, "immediate", "cache_size(-65536)")
	readConnections, readErr := openSQLiteConnections(absolutePath, "deferred")
	if err := errors.Join(writeErr, readErr); err != nil {
		return nil, err
	}
	serverID := strconv.FormatInt(fileID, 10)
	pools := sqlitePools{
		pool:          newPool(writeConnections, SQLite, serverID, 1),
		readPool:      newPool(readConnections, SQLite, serverID, maxConnectionCount),
		walPath:       absolutePath + "-wal",
		walLimitBytes: &atomic.Int64{},
	}
	pools.walLimitBytes.Store(maxWALBytes)
	return pools, nil
}

// computeFileID returns the ServerID of a SQLite file. It is equal for all processes that open the file, and differs
// for a copy. The clone of a disk has the same device and inode numbers, so it includes the kernel's boot ID.
func computeFileID(path string) (int64, error) {
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		// The error must not match fs.ErrNotExist, which means that the database is absent.
		return 0, errors.New("identify the machine: " + err.Error())
	}
	return int64(xxhash.Sum64(fmt.Append(bootID, status.Dev, status.Ino))>>1 | 1), nil
}

func openSQLiteConnections(absolutePath, transactionMode string, pragmas ...string) (*sql.DB, error) {
	parameters := url.Values{
		"mode":    {"rw"},
		"_txlock": {transactionMode},
		"_pragma": append(pragmas,
			"busy_timeout(5000)", "journal_mode(WAL)", "synchronous(FULL)", "journal_size_limit(67108864)"),
	}
	address := url.URL{Scheme: "file", Path: absolutePath, RawQuery: parameters.Encode()}
	return sql.Open("sqlite", address.String())
}
