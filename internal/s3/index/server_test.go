//go:build external

package index

import (
	"errors"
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

func TestSessionOverridesServerSettings(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgreSQL(t)
	requireSuccess(t, server.ExecuteStatement(`ALTER ROLE postgres SET default_transaction_isolation = 'repeatable read';
		ALTER ROLE postgres SET statement_timeout = '1min'; ALTER ROLE postgres SET synchronous_commit = off`))
	readSettings := func(parameters string) (settings string) {
		database, err := sqldb.Open(server.GetURL("postgres") + parameters)
		requireSuccess(t, err)
		defer database.Close()
		const statement = `SELECT string_agg(current_setting(name), ',')
			FROM unnest(ARRAY['transaction_isolation', 'statement_timeout', 'synchronous_commit', 'jit']) AS name`
		_, err = sqldb.QueryRow(t.Context(), database, statement, nil, &settings)
		requireSuccess(t, err)
		return settings
	}
	requireEqual(t, "settings", readSettings(""), "read committed,0,local,off")
	requireEqual(t, "settings", readSettings("&jit=on&synchronous_commit=remote_apply&default_transaction_isolation=serializable"),
		"read committed,0,remote_apply,on")
}

func TestGatewayLeavesAPrimaryWhoseCommitsHang(t *testing.T) {
	t.Parallel()
	former := indextest.StartPostgreSQL(t)
	standby := former.StartStandby()
	location := "postgres:///postgres?user=postgres&port=5432&target_session_attrs=read-write&host=" +
		former.GetSocketDirectory() + "," + standby.GetSocketDirectory()
	f := newFixture(t, func(testing.TB) string { return location })
	f.putObject("before", "text")
	replica, err := sqldb.Open(standby.GetURL("postgres"))
	requireSuccess(t, err)
	defer replica.Close()
	testsupport.WaitUntil(t, time.Minute, "the standby has every batch", func() bool {
		current, err := readHead(t.Context(), replica)
		return err == nil && current.Applied == f.getHead().Applied
	})

	// The standby receives the commits, but its name keeps it from confirming them.
	requireSuccess(t, former.ExecuteStatement("ALTER SYSTEM SET synchronous_standby_names = 'absent'"))
	requireSuccess(t, former.ExecuteStatement("SELECT pg_reload_conf()"))
	testsupport.WaitUntil(t, time.Minute, "the gateway reports its stalled commits", func() bool {
		return errors.Is(f.CheckReadiness(t.Context()), errStalledCommits)
	})
	standby.PromoteServer()
	testsupport.WaitUntil(t, 2*time.Minute, "a write succeeds", func() bool {
		_, err := f.Submit(t.Context(), f.buildPut("after", "text"))
		return err == nil && f.CheckReadiness(t.Context()) == nil
	})
}

func TestLateStallDoesNotReturnToTheFormerPrimary(t *testing.T) {
	t.Parallel()
	former, next := indextest.StartPostgreSQL(t), indextest.StartPostgreSQL(t)
	database, err := sqldb.Open(former.GetURL("postgres") + "," + next.GetSocketDirectory() + "&connect_timeout=60")
	requireSuccess(t, err)
	defer database.Close()
	_, err = database.Execute(t.Context(), "SELECT 1")
	requireSuccess(t, err)
	stalledHostIndex := sqldb.GetActiveHost(database)
	for _, expected := range []bool{true, false} {
		requireEqual(t, "isSwitched", sqldb.SwitchToOtherPrimary(t.Context(), database, stalledHostIndex), expected)
		requireEqual(t, "usesFormerPrimary", sqldb.GetActiveHost(database) == stalledHostIndex, false)
	}
}
