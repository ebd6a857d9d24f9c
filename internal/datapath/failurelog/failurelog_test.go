package failurelog

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestEveryFailureIsCountedAndEachReasonIsLoggedOncePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		registry := prometheus.NewRegistry()
		log := New(slog.New(slog.NewTextHandler(&output, nil)), registry)
		for range 2 {
			for _, err := range []error{wire.ErrDiskFull, fmt.Errorf("second: %w", wire.ErrDiskFull), wire.ErrStalled, nil} {
				log.RecordFailure(Demotion, err)
			}
			time.Sleep(logInterval)
		}
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		counts := map[string]float64{}
		for _, metric := range families[0].GetMetric() {
			counts[metric.GetLabel()[1].GetValue()] = metric.GetCounter().GetValue()
		}
		for reason, expectedCount := range map[string]float64{"disk_full": 4, "stalled": 2, "ok": 0} {
			lineCount := strings.Count(output.String(), "operation=demotion reason="+reason)
			if counts[reason] != expectedCount || lineCount != min(2, int(expectedCount)) {
				t.Errorf("reason=%s: count=%v lineCount=%d, expectedCount=%v", reason, counts[reason], lineCount, expectedCount)
			}
		}
	})
}
