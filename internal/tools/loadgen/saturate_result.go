package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

// SaturationResult is the outcome of one run of Saturation.
type SaturationResult struct {
	Windows      []SaturationWindow `json:"windows"`
	Total        SaturationWindow   `json:"total"`
	FirstRefusal string             `json:"first_refusal,omitempty"`
	FirstFailure string             `json:"first_failure,omitempty"`
}

// SaturationWindow counts the transfers that started in one interval, and the bytes that arrived in it.
// Each transfer is completed, refused or failed. A truncated one is also completed, if it resumed, or failed.
type SaturationWindow struct {
	StartSeconds float64 `json:"start_seconds"`
	// GoodputBytesPerSecond counts only completed transfers, and an upload at its acknowledgement.
	GoodputBytesPerSecond float64 `json:"goodput_bytes_per_second"`
	CompletedCount        int     `json:"completed"`
	RefusedCount          int     `json:"refused"`
	FailedCount           int     `json:"failed"`
	TruncatedCount        int     `json:"truncated"`
	// The latencies are those of the completed transfers.
	StartLatency      Histogram `json:"start_latency"`
	CompletionLatency Histogram `json:"completion_latency"`
}

type saturationRecorder struct {
	startTime time.Time
	window    time.Duration

	mutex          sync.Mutex
	result         SaturationResult
	completedBytes int64
}

func (recorder *saturationRecorder) getWindowIndex(instant time.Time) int {
	return int(instant.Sub(recorder.startTime) / recorder.window)
}

// getWindow appends the windows up to index. The result is valid until the next call.
func (recorder *saturationRecorder) getWindow(index int) *SaturationWindow {
	windows := &recorder.result.Windows
	for len(*windows) <= index {
		*windows = append(*windows, SaturationWindow{StartSeconds: float64(len(*windows)) * recorder.window.Seconds()})
	}
	return &(*windows)[index]
}

func (recorder *saturationRecorder) recordTransfer(transfer *videoTransfer, err error) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	result := &recorder.result
	isRefused := errors.Is(err, errRefused) && !transfer.wasTruncated
	for _, window := range []*SaturationWindow{&result.Total, recorder.getWindow(recorder.getWindowIndex(transfer.startTime))} {
		if transfer.wasTruncated {
			window.TruncatedCount++
		}
		switch {
		case err == nil:
			window.CompletedCount++
			window.StartLatency.addLatency(transfer.startLatency)
			window.CompletionLatency.addLatency(time.Since(transfer.startTime))
		case isRefused:
			window.RefusedCount++
			result.FirstRefusal = cmp.Or(result.FirstRefusal, err.Error())
		default:
			window.FailedCount++
			result.FirstFailure = cmp.Or(result.FirstFailure, err.Error())
		}
	}
	if errors.Is(err, errWrongBytes) {
		result.FirstFailure = err.Error() // No other failure may hide it.
	}
	if err == nil {
		recorder.completedBytes += transfer.sizeBytes
		for index, byteCount := range transfer.bytesByWindow {
			recorder.getWindow(index).GoodputBytesPerSecond += float64(byteCount) / recorder.window.Seconds()
		}
	}
}

// buildResult runs after the last transfer.
func (recorder *saturationRecorder) buildResult() *SaturationResult {
	recorder.result.Total.GoodputBytesPerSecond = float64(recorder.completedBytes) / time.Since(recorder.startTime).Seconds()
	return &recorder.result
}

// CheckOutcome fails unless every transfer either completed in one response or was refused before its body.
func (result *SaturationResult) CheckOutcome() error {
	if total := &result.Total; total.FailedCount+total.TruncatedCount > 0 {
		return fmt.Errorf("admitted transfers did not finish: failedCount=%d truncatedCount=%d", total.FailedCount, total.TruncatedCount)
	}
	return nil
}

// FormatSaturation returns a table with one row per window.
func FormatSaturation(result *SaturationResult) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "window\tMB/s\tcompleted\trefused\tfailed\ttruncated\tstart p50\tstart p99\twhole p50\twhole p99\t")
	printRow := func(label string, window *SaturationWindow) {
		fmt.Fprintf(table, "%s\t%.1f\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t\n", label, window.GoodputBytesPerSecond/1e6,
			window.CompletedCount, window.RefusedCount, window.FailedCount, window.TruncatedCount,
			window.StartLatency.GetQuantile(0.5), window.StartLatency.GetQuantile(0.99),
			window.CompletionLatency.GetQuantile(0.5), window.CompletionLatency.GetQuantile(0.99))
	}
	for _, window := range result.Windows {
		printRow(fmt.Sprintf("%g s", window.StartSeconds), &window)
	}
	printRow("total", &result.Total)
	_ = table.Flush() // A strings.Builder never fails.
	if result.FirstRefusal != "" {
		fmt.Fprintln(&text, "First refusal:", result.FirstRefusal)
	}
	if result.FirstFailure != "" {
		fmt.Fprintln(&text, "First failure:", result.FirstFailure)
	}
	return text.String()
}
