//go:build external

package deploy

import (
	"encoding/csv"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// To HAProxy, a stall of the machine is a hung node. So a test either turns off the timers with these replacements,
// or keeps the shipped ones and uses runWithStallMonitor.
var (
	// A server then fails a health check only by its answer, and keeps its transfers.
	noCheckTimeouts = []string{
		"timeout check 1500ms", "timeout check 1h", "timeout server 1s", "timeout server 1h", "timeout connect 5s", "timeout connect 1h",
		" 10000:", " 3600000:", " 30000:", " 3600000:",
	}
	// A read then stays on its node.
	noMoves = []string{"inspect-delay 500ms", "inspect-delay 1h"}
	// A read then follows its route, although that node is late.
	noSkips = []string{" 20:", " 3600000:"}
	// All of them.
	noTimers = slices.Concat(noCheckTimeouts, noMoves, noSkips, []string{"timeout connect 700ms", "timeout connect 1h"})

	singleThread = []string{"user haproxy\n    group haproxy", "nbthread 1"}
)

// observedProxy shows the results of its HAProxy's health checks, so that a test sends no request to learn them.
type observedProxy struct {
	t                    *testing.T
	url, statsSocketPath string
}

// startObservedProxy returns once the first health check of every server has ended.
func (site proxySite) startObservedProxy(startProxy func(proxySite, ...string) string, replacements ...string) observedProxy {
	proxy := observedProxy{t: site.t, statsSocketPath: site.allocateSocketPath()}
	proxy.url = startProxy(site, slices.Concat(replacements, []string{"\nglobal\n", "\nglobal\n    stats socket " + proxy.statsSocketPath + "\n"})...)
	// The status of a check begins with an asterisk while the next one is in progress.
	proxy.waitForServers("", "check_status", func(status string) bool { return status != "INI" && !strings.HasPrefix(status, "*") })
	return proxy
}

// waitForStatus waits until the server nodeName of the backend reads has had expectedStatus, such as UP or DOWN.
func (proxy observedProxy) waitForStatus(nodeName, expectedStatus string) {
	proxy.waitForServers("reads/"+nodeName, "status", func(status string) bool { return status == expectedStatus })
}

// waitForServers waits until each server whose BACKEND/NAME has prefix has once had an expected value in column.
func (proxy observedProxy) waitForServers(prefix, column string, isExpected func(value string) bool) {
	proxy.t.Helper()
	isDone := map[string]bool{}
	testcluster.WaitUntil(proxy.t, "HAProxy has the expected "+column, func() error {
		rows, err := proxy.fetchServerRows()
		if err != nil || len(rows) < 2 {
			return fmt.Errorf("rowCount=%d: %w", len(rows), err)
		}
		for _, row := range rows[1:] {
			name, value := row[0]+"/"+row[1], row[slices.Index(rows[0], column)]
			if isDone[name] = isDone[name] || !strings.HasPrefix(name, prefix) || isExpected(value); !isDone[name] {
				err = fmt.Errorf("server=%s value=%q", name, value)
			}
		}
		return err
	})
}

// fetchServerRows returns the names of the columns, and a row for each server.
func (proxy observedProxy) fetchServerRows() ([][]string, error) {
	connection, err := net.Dial("unix", proxy.statsSocketPath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, "show stat -1 4 -1\n"); err != nil {
		return nil, err
	}
	return csv.NewReader(connection).ReadAll()
}
