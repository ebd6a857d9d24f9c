package sqldb

import (
	"os"
	"path/filepath"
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
