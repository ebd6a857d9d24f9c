package sqldb

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Engine is a database implementation.
type Engine string

// The supported engines.
const (
	SQLite     Engine = "SQLite"
	PostgreSQL Engine = "PostgreSQL"
)

const maxConnectionCount = 16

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
	database, err := openEngine(location)
	if err != nil {
		return nil, fmt.Errorf("open database: engine=%s: %w", engine, err)
	}
	return database, nil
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
