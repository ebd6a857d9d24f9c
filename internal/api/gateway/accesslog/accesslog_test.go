package accesslog

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/tools/policysim"
)

func TestSimulatorReadsRotatedLogOfSampledVideos(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const videoCount, sampling = 400, 4
		path := filepath.Join(t.TempDir(), "access.csv")
		log := Open(Options{Path: path, Sampling: sampling, Region: "east", Logger: slog.New(slog.DiscardHandler)})
		defer log.Close()
		var text string
		for _, method := range []string{http.MethodPost, http.MethodGet, http.MethodDelete} {
			for seed := range uint64(videoCount) {
				id, _ := videotest.GenerateVideo(seed, 0, 1000)
				log.RecordAccess(method, &id, 0, 500)
			}
			time.Sleep(flushInterval)
			synctest.Wait()
			content, err := os.ReadFile(path)
			if err != nil || !strings.HasPrefix(string(content), header) || os.Remove(path) != nil {
				t.Fatalf("method=%s content=%.100q err=%v", method, content, err)
			}
			text += string(content)
		}
		trace, err := policysim.ReadAccessLog(strings.NewReader(text), time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		readCount := 0
		for step := range trace.Steps {
			readCount += len(step.Reads)
		}
		sampledCount := len(trace.Videos)
		if sampledCount < videoCount/sampling/2 || sampledCount > 2*videoCount/sampling || readCount != sampledCount {
			t.Errorf("sampledCount=%d readCount=%d", sampledCount, readCount)
		}
		for seed := range uint64(videoCount) {
			if id, _ := videotest.GenerateVideo(seed, 0, 1000); strings.Contains(text, id.String()) {
				t.Fatalf("the log has the ID of seed=%d", seed)
			}
		}
	})
}

func TestLostRowsAreCountedAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var warnings strings.Builder
		registry := prometheus.NewRegistry()
		log := Open(Options{
			Path: filepath.Join(t.TempDir(), "absent", "access.csv"), Sampling: 1,
			Logger: slog.New(slog.NewTextHandler(&warnings, nil)), Registerer: registry,
		})
		id, _ := videotest.GenerateVideo(1, 0, 1000)
		const rowCount = maxPendingCount + 10
		for range rowCount {
			log.RecordAccess(http.MethodGet, &id, 0, 1)
		}
		if len(log.pending) != maxPendingCount {
			t.Errorf("pendingCount=%d", len(log.pending))
		}
		log.Close()
		families, _ := registry.Gather()
		droppedCount := families[0].GetMetric()[0].GetCounter().GetValue()
		if droppedCount != rowCount || !strings.Contains(warnings.String(), "no such file or directory") {
			t.Errorf("droppedCount=%v warnings=%q", droppedCount, warnings.String())
		}
	})
}
