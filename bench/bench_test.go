//go:build linux

package main

import (
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

func TestSendfileServerServesTheLibrary(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &peer{
		comparison: &comparison{basePort: listener.Addr().(*net.TCPAddr).Port},
		directory:  t.TempDir(),
		library:    loadgen.NewLibrary(librarySeed, loadgen.SizeReal, loadgen.LibraryShape{HotCount: 3}, loadgen.Shard{Count: 1}),
	}
	if err := p.writeVideoFiles(0); err != nil {
		t.Fatal(err)
	}
	go func() { _ = serveFiles(t.Context(), listener, filepath.Join(p.directory, "videos")) }()
	batch := loadgen.Batch{Target: p.target, Library: p.library, Concurrency: 1, Logger: slog.New(slog.DiscardHandler)}
	if verification, err := batch.VerifyVideos(t.Context(), loadgen.Shard{Count: 1}); err != nil || verification.VerifiedCount != 3 {
		t.Errorf("verification=%+v err=%v", verification, err)
	}
}

func TestSelectRows(t *testing.T) {
	rows, err := selectRows(listRows(1, false), []string{" Upload", "hot-real"}, []string{"NGINX"})
	if err != nil || len(rows) != 1 || rows[0].name != "hot-real" || len(rows[0].entries) != 1 {
		t.Errorf("rows=%+v err=%v", rows, err)
	}
	rows, err = selectRows(listRows(1, true), []string{"mix-tls"}, []string{"baseline", "sendfile"})
	if err != nil || len(rows) != 1 || !rows[0].usesTLS || len(rows[0].entries) != 1 || !rows[0].entries[0].isCoralreel() {
		t.Errorf("rows=%+v err=%v", rows, err)
	}
	if _, err := selectRows(listRows(1, false), nil, []string{"ceph"}); err == nil || !strings.Contains(err.Error(), `unknown system="ceph"`) {
		t.Errorf("err=%v", err)
	}
}

func TestReportShowsMedianRangeAndViolations(t *testing.T) {
	result := systemResult{Row: "hot-small", System: systemNginx}
	result.addRun(runResult{Value: 1500, Summary: loadgen.Summary{Violations: []string{"requests failed"}}})
	summary := loadgen.Summary{Kinds: map[string]loadgen.KindSummary{"warm": {Distribution: loadgen.Distribution{P50: 0.5, P99: 7}}}}
	result.addRun(runResult{Value: 20, Summary: summary})
	result.addRun(runResult{Value: 21.5, Summary: summary})
	report := formatResults([]systemResult{result})
	if !strings.Contains(report, "| 21.5 | 20 to 1,500 |") || !strings.Contains(report, "| 0.5 | 7.0 |  |") ||
		!strings.Contains(report, "run 1: requests failed") {
		t.Errorf("report:\n%s", report)
	}
}
