package sqldb

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite" // Registers the driver "sqlite".
)

// Engine is a database implementation.
type Engine string

// The supported engines.
const (
	SQLite     Engine = "SQLite"
	PostgreSQL Engine = "PostgreSQL"
)

const (
	maxConnectionCount    = 16
	defaultConnectTimeout = 2 * time.Second
	// After a failover, each idle connection to a silent primary would cost one statement its whole timeout.
	maxConnectionIdleTime = 5 * time.Second
)

// DetectEngine returns PostgreSQL if location is a URL, and SQLite if it is a path.
func DetectEngine(location string) Engine {
	if strings.Contains(location, "://") {
		return PostgreSQL
	}
	return SQLite
}

// Open returns a pool for a postgres:// URL, or for the path of a SQLite file.
// If that file is absent, the error matches fs.ErrNotExist.
func Open(location string) (Database, error) {
	engine := DetectEngine(location)
	openEngine := openSQLite
	if engine == PostgreSQL {
		openEngine = openPostgreSQL
	}
	connections, err := openEngine(location)
	if err != nil {
		return nil, fmt.Errorf("open database: engine=%s: %w", engine, err)
	}
	connections.SetMaxOpenConns(maxConnectionCount)
	connections.SetMaxIdleConns(maxConnectionCount)
	return pool{querier{connections, engine}, connections}, nil
}

// OpenOrCreate is Open, but first creates an absent SQLite file that only its owner can read.
func OpenOrCreate(location string) (Database, error) {
	if DetectEngine(location) == SQLite {
		if err := createFile(location); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, fmt.Errorf("create database: %w", err)
		}
	}
	return Open(location)
}

// createFile never opens an existing file, because closing it would release this process's POSIX locks.
func createFile(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

func openSQLite(path string) (*sql.DB, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(absolutePath); err != nil {
		return nil, err
	}
	parameters := url.Values{
		"mode":    {"rw"},
		"_txlock": {"immediate"},
		"_pragma": {"busy_timeout(5000)", "journal_mode(WAL)", "synchronous(FULL)", "journal_size_limit(67108864)"},
	}
	address := url.URL{Scheme: "file", Path: absolutePath, RawQuery: parameters.Encode()}
	return sql.Open("sqlite", address.String())
}

func openPostgreSQL(address string) (*sql.DB, error) {
	scheme, _, _ := strings.Cut(address, "://")
	if scheme != "postgres" && scheme != "postgresql" {
		return nil, fmt.Errorf("scheme=%q: expected a postgres:// URL, or the path of a SQLite file", scheme)
	}
	config, err := pgx.ParseConfig(address)
	if err != nil {
		return nil, err
	}
	// Without a timeout, a silent host would keep the later hosts of the URL from being tried.
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, defaultConnectTimeout)
	// The timeouts make the server release the locks of a client that is paused or cut off.
	defaults := map[string]string{
		"application_name":                    "coralreel-s3",
		"idle_in_transaction_session_timeout": "3s",
		"tcp_user_timeout":                    "5s",
	}
	for name, value := range defaults {
		if config.RuntimeParams[name] == "" {
			config.RuntimeParams[name] = value
		}
	}
	connections := stdlib.OpenDB(*config)
	connections.SetConnMaxIdleTime(maxConnectionIdleTime)
	return connections, nil
}
