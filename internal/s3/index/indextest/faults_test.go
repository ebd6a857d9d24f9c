//go:build external

package indextest

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPauseStopsTheProcessOfANewConnection(t *testing.T) {
	p := StartPostgreSQL(t)
	for pauseIndex := range 20 {
		connection, err := net.Dial("unix", filepath.Join(p.directory, socketName))
		testsupport.RequireSuccess(t, err)
		time.Sleep(time.Duration(pauseIndex) * 50 * time.Microsecond)
		p.PauseServer()
		p.waitUntilStopped(p.process.Process.Pid)
		for _, childPID := range p.listChildPIDs() {
			p.waitUntilStopped(childPID)
		}
		p.ResumeServer()
		testsupport.RequireSuccess(t, connection.Close())
	}
}
