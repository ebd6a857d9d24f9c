package sqldb

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func openTestDatabase(t *testing.T, path string) Database {
	database, err := OpenOrCreate(path)
	testsupport.RequireSuccess(t, err)
	t.Cleanup(func() { testsupport.RequireSuccess(t, database.Close()) })
	return database
}

func TestCopyOfFileHasAnotherServerID(t *testing.T) {
	directory := t.TempDir()
	readServerID := func(name string) (serverID int64) {
		database := openTestDatabase(t, filepath.Join(directory, name))
		_, err := QueryRow(t.Context(), database, "SELECT "+ServerID, nil, &serverID)
		testsupport.RequireSuccess(t, err)
		return serverID
	}
	originalID := readServerID("original")
	testsupport.RequireSuccess(t, os.Symlink("original", filepath.Join(directory, "link")))
	content, err := os.ReadFile(filepath.Join(directory, "original"))
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, os.WriteFile(filepath.Join(directory, "copy"), content, 0o600))
	if linkID, copyID := readServerID("link"), readServerID("copy"); originalID <= 0 || linkID != originalID || copyID == originalID {
		t.Errorf("originalID=%d linkID=%d copyID=%d, expected only the copy to differ", originalID, linkID, copyID)
	}
}

// startOverlappingReads keeps a read open at all times: each ends only once the next has begun.
func startOverlappingReads(t *testing.T, database Database) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	var startRead func(hasBegun chan struct{})
	startRead = func(hasBegun chan struct{}) {
		reads.Go(func() {
			// The statement has a second row, so it is still open while it visits the first.
			_ = database.Query(ctx, "SELECT id FROM blobs", nil, func(ScanFunc) error {
				close(hasBegun)
				nextHasBegun := make(chan struct{})
				startRead(nextHasBegun)
				select {
				case <-nextHasBegun:
				case <-ctx.Done():
				}
				return io.EOF
			})
		})
	}
	hasBegun := make(chan struct{})
	startRead(hasBegun)
	<-hasBegun
	return func() {
		cancel()
		reads.Wait()
	}
}

func TestWALIsBoundedWhileReadsOverlap(t *testing.T) {
	path := filepath.Join(t.TempDir(), "database")
	database := openTestDatabase(t, path)
	_, err := database.Execute(t.Context(), `PRAGMA synchronous = OFF; CREATE TABLE blobs (id BIGINT PRIMARY KEY, content BLOB);
		INSERT INTO blobs VALUES (1, NULL), (2, NULL)`)
	testsupport.RequireSuccess(t, err)
	defer startOverlappingReads(t, database)()
	const writeBytes = 1 << 20
	for writeIndex := range 3 * maxWALBytes / writeBytes {
		testsupport.RequireSuccess(t, database.RunTransaction(t.Context(), func(q Querier) error {
			_, err := q.Execute(t.Context(), "UPDATE blobs SET content = ? WHERE id = 1", bytes.Repeat([]byte{byte(writeIndex)}, writeBytes))
			return err
		}))
		status, err := os.Stat(path + "-wal")
		testsupport.RequireSuccess(t, err)
		if status.Size() > 2*maxWALBytes+4*writeBytes {
			t.Fatalf("walBytes=%d maxWALBytes=%d", status.Size(), maxWALBytes)
		}
	}
}
