//go:build external

package indextest

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// PostgreSQL is a server that listens only on a Unix socket in its own directory. It ends with the test.
type PostgreSQL struct {
	t         testing.TB
	directory string
	// credential is nil unless the test runs as root, which PostgreSQL refuses.
	credential    *syscall.Credential
	process       *exec.Cmd
	databaseCount atomic.Int32
}

// StartPostgreSQL initializes and starts a primary.
func StartPostgreSQL(t testing.TB) *PostgreSQL {
	p := newPostgreSQL(t)
	p.runProgram("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "--encoding=UTF8")
	p.StartServer()
	return p
}

// StartStandby starts an asynchronous streaming replica of p.
func (p *PostgreSQL) StartStandby() *PostgreSQL {
	standby := newPostgreSQL(p.t)
	standby.runProgram("pg_basebackup", "--no-sync", "--write-recovery-conf", "--checkpoint=fast",
		"--dbname="+p.GetURL("postgres"), "--pgdata="+standby.getDataDirectory())
	standby.StartServer()
	return standby
}

// PromoteServer makes a standby the primary. The snapshot of SELECT pg_promote() could conflict with the remaining
// WAL, which delays the promotion by 30 s and then fails the statement.
func (p *PostgreSQL) PromoteServer() { p.runProgram("pg_ctl", "promote", "--timeout=120") }

// RequireSynchronousCommits makes each commit wait for one standby.
func (p *PostgreSQL) RequireSynchronousCommits() {
	testsupport.RequireSuccess(p.t, p.ExecuteStatement("ALTER SYSTEM SET synchronous_standby_names = '*'"))
	testsupport.RequireSuccess(p.t, p.ExecuteStatement("SELECT pg_reload_conf()"))
}

func newPostgreSQL(t testing.TB) *PostgreSQL {
	// The path of t.TempDir is too long for a socket.
	directory, err := os.MkdirTemp("", "postgres-")
	testsupport.RequireSuccess(t, err)
	p := &PostgreSQL{t: t, directory: directory}
	t.Cleanup(func() {
		p.KillServer()
		testsupport.RequireSuccess(t, os.RemoveAll(directory))
	})
	if os.Geteuid() == 0 {
		account, err := user.Lookup("nobody")
		testsupport.RequireSuccess(t, err)
		id, err := strconv.Atoi(account.Uid)
		testsupport.RequireSuccess(t, err)
		p.credential = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
		testsupport.RequireSuccess(t, os.Chown(directory, id, id))
	}
	return p
}

func (p *PostgreSQL) getDataDirectory() string { return filepath.Join(p.directory, "data") }

// GetSocketDirectory returns the value of the connection parameter host.
func (p *PostgreSQL) GetSocketDirectory() string { return p.directory }

// GetURL returns the URL of one of the server's databases.
func (p *PostgreSQL) GetURL(databaseName string) string {
	return fmt.Sprintf("postgres:///%s?user=postgres&port=5432&host=%s", databaseName, p.directory)
}

// CreateDatabase returns a URL with a new, empty schema. CREATE DATABASE would write 8 MB twice.
func (p *PostgreSQL) CreateDatabase(t testing.TB) string {
	name := fmt.Sprintf("index%d", p.databaseCount.Add(1))
	testsupport.RequireSuccess(t, p.ExecuteStatement("CREATE SCHEMA "+name))
	return p.GetURL("postgres") + "&search_path=" + name
}

// ExecuteStatement executes statement in the database postgres.
func (p *PostgreSQL) ExecuteStatement(statement string) error {
	database, err := sqldb.Open(p.GetURL("postgres"))
	if err != nil {
		return err
	}
	defer database.Close()
	_, err = database.Execute(p.t.Context(), statement)
	return err
}

// StartServer returns once the server accepts statements.
func (p *PostgreSQL) StartServer() {
	// A killed process keeps its page cache, so a test would observe nothing of fsync but the stalls of a shared disk.
	_, isBenchmark := p.t.(*testing.B)
	p.process = p.buildCommand("postgres", "-k", p.directory, "-c", "listen_addresses=", "-c", "max_connections=500",
		"-c", fmt.Sprint("fsync=", isBenchmark))
	p.process.SysProcAttr.Pdeathsig = syscall.SIGQUIT
	testsupport.RequireSuccess(p.t, p.process.Start())
	testsupport.WaitUntil(p.t, 2*time.Minute, "PostgreSQL accepts statements", func() bool {
		return p.ExecuteStatement("SELECT 1") == nil
	})
}

// KillServer stops the server without a checkpoint, as a crash does.
func (p *PostgreSQL) KillServer() {
	if p.process != nil {
		_ = p.process.Process.Signal(syscall.SIGQUIT) // It fails only if the server has exited.
		p.ResumeServer()
		_ = p.process.Wait()
		p.process = nil
	}
}

func (p *PostgreSQL) runProgram(name string, arguments ...string) {
	if output, err := p.buildCommand(name, arguments...).CombinedOutput(); err != nil {
		p.t.Fatalf("run %s: %v\n%s", name, err, output)
	}
}

// buildCommand finds a program in Debian's directory, which is not in PATH, or else in PATH.
func (p *PostgreSQL) buildCommand(name string, arguments ...string) *exec.Cmd {
	if paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name); len(paths) > 0 {
		name = paths[len(paths)-1]
	}
	command := exec.Command(name, arguments...)
	command.Dir = p.directory
	command.Env = []string{"PGDATA=" + p.getDataDirectory()}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: p.credential}
	return command
}
