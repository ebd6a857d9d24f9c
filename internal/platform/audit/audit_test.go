package audit

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/platform/logging"
)

func newTestLog(output io.Writer, level slog.Level) *Log {
	logger := logging.WithLevel(logging.NewLogger(&fsutil.LogWriter{Output: output}, slog.LevelDebug), level)
	return NewLog(logger.With("process", "east-0"), func(token string) string { return map[string]string{"valid-token": "backup"}[token] })
}

func TestLinesAreWrittenAtEveryLevelWithoutSecrets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		id, _ := videotest.GenerateVideo(1, 0, 10)
		request := httptest.NewRequest(http.MethodDelete, "/", nil)
		request.Header.Set("Authorization", "Bearer valid-token")
		request.Header.Set("X-Forwarded-For", `a caller=other`)
		operation := newTestLog(&output, slog.LevelError+100).NewHTTPOperation("delete", request)
		operation.RecordStart()
		expected := `level=AUDIT msg=delete process=east-0 outcome=started caller=backup address=192.0.2.1:1234 forwarded_for="a caller=other"` + "\n"
		if !strings.HasSuffix(output.String(), expected) {
			t.Fatalf("output=%q when RecordStart has returned", &output)
		}
		operation.RecordResponse(http.StatusServiceUnavailable, "first line\n/"+id.String())
		operation.RecordResponse(http.StatusOK, "")
		text := output.String()
		if strings.Count(text, "\n") != 2 || !strings.Contains(text, "outcome=failed") || !strings.Contains(text, "/"+id.GetLabel()+`..."`) {
			t.Errorf("output=%q", text)
		}
	})
}

func TestForwardedForHasOnlyTheLabelOfAnID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		id, _ := videotest.GenerateVideo(1, 0, 10)
		request := httptest.NewRequest(http.MethodDelete, "/", nil)
		request.Header.Set("X-Forwarded-For", id.String())
		newTestLog(&output, slog.LevelInfo).NewHTTPOperation("delete", request).RecordStart()
		if !strings.HasSuffix(output.String(), "forwarded_for="+id.GetLabel()+"...\n") {
			t.Errorf("output=%q", &output)
		}
	})
}

func TestOnlyAnonymousRefusalsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log := newTestLog(&output, slog.LevelInfo)
		for range 100 {
			log.NewOperation("delete", Caller{}).RecordOutcome(OutcomeRefused, "")
			log.NewOperation("delete", Caller{Name: "backup"}).RecordOutcome(OutcomeRefused, "")
			log.NewOperation("delete", Caller{}).RecordOutcome(OutcomeSucceeded, "")
		}
		time.Sleep(time.Second)
		log.NewOperation("delete", Caller{}).RecordOutcome(OutcomeRefused, "")
		lineCount := strings.Count(output.String(), "\n")
		if lineCount != 200+anonymousBurstCount+1 || !strings.HasSuffix(output.String(), "suppressed_line_count=80\n") {
			t.Errorf("lineCount=%d output=%s", lineCount, &output)
		}
	})
}

func TestBlockedOutputDelaysOnceAndKeepsAuditLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		log := newTestLog(output, slog.LevelDebug)
		for range 40 {
			log.logger.Debug(strings.Repeat("x", 100_000))
			synctest.Wait()
		}
		startedAt := time.Now()
		for range 1000 {
			log.NewOperation("delete", Caller{Name: "backup"}).RecordStart()
		}
		elapsed := time.Since(startedAt)
		time.AfterFunc(time.Second, func() { _ = output.Close() })
		text, _ := io.ReadAll(reader)
		if lineCount := bytes.Count(text, []byte("level=AUDIT")); lineCount != 1000 || elapsed != 200*time.Millisecond {
			t.Errorf("lineCount=%d elapsed=%v", lineCount, elapsed)
		}
	})
}
