//go:build external

package index

import (
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPostgreSQLMigration(t *testing.T) {
	runMigrationCases(t, indextest.StartPostgreSQL(t).CreateDatabase)
}

func TestPostgreSQLDamage(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgreSQL(t)
	for name, runCase := range damageCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCase(t, newFixture(t, server.CreateDatabase))
		})
	}
}

func TestCrashRecoveryChangesTheServerID(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgreSQL(t)
	requireSuccess(t, server.ExecuteStatement("CREATE TABLE s3_head (); CREATE ROLE unprivileged LOGIN"))
	database, err := sqldb.Open(server.GetURL("postgres") + "&role=unprivileged")
	requireSuccess(t, err)
	defer database.Close()
	var serverID, processID int64
	readIDs := func() error {
		_, err := sqldb.QueryRow(t.Context(), database, "SELECT "+sqldb.ServerID+", pg_backend_pid()", nil, &serverID, &processID)
		return err
	}
	requireSuccess(t, readIDs())
	formerServerID := serverID
	requireSuccess(t, server.ExecuteStatement("CHECKPOINT"))
	requireSuccess(t, readIDs())
	requireEqual(t, "serverID", serverID, formerServerID)

	requireSuccess(t, syscall.Kill(int(processID), syscall.SIGKILL))
	testsupport.WaitUntil(t, time.Minute, "the server has another ID", func() bool {
		return readIDs() == nil && serverID != formerServerID
	})
}

func TestWritesSucceedInAPublishedDatabase(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgreSQL(t)
	requireSuccess(t, server.ExecuteStatement("CREATE PUBLICATION everything FOR ALL TABLES"))
	testSchema1OpensWhole(t, restoreSchema1Index(t, server.CreateDatabase))
}
