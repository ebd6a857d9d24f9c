package loadgen_test

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/loadgentest"
)

// editingWriter passes each write of a response through edit.
type editingWriter struct {
	http.ResponseWriter
	edit func([]byte) []byte
}

func (writer editingWriter) Write(data []byte) (int, error) {
	return writer.ResponseWriter.Write(writer.edit(append([]byte(nil), data...)))
}

func TestSaturationClassifiesEachTransfer(t *testing.T) {
	refuse := func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	failAfterBody := func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	editBody := func(edit func([]byte) []byte) loadgentest.Interceptor {
		return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			next.ServeHTTP(editingWriter{writer, edit}, request)
		}
	}
	truncate := editBody(func(data []byte) []byte { return data[:len(data)/2] })
	corrupt := editBody(func(data []byte) []byte { data[0]++; return data })
	for _, testCase := range []struct {
		name           string // starts with the workload
		firstResponse  loadgentest.Interceptor
		maxRetryCount  int
		expectedCounts [4]int // completed, refused, failed, truncated
	}{
		{"downloads refused", refuse, 0, [4]int{1, 1, 0, 0}},
		{"downloads retried", refuse, 1, [4]int{2, 0, 0, 0}},
		{"downloads truncated", truncate, 0, [4]int{1, 0, 1, 1}},
		{"downloads corrupt", corrupt, 0, [4]int{1, 0, 1, 0}},
		{"overload resumed", truncate, 0, [4]int{1, 0, 0, 1}},
		{"uploads refused", refuse, 0, [4]int{1, 1, 0, 0}},
		{"uploads failed", failAfterBody, 0, [4]int{1, 0, 1, 0}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			node := loadgentest.NewCluster(t, 1, "east").Nodes[0]
			target := loadgen.Target{Nodes: []loadgen.Node{node.Node}, Token: loadgentest.Token}
			library := loadgen.NewLibrary(1, loadgen.SizeSmall, loadgen.LibraryShape{ColdCount: 2}, loadgen.Shard{Count: 1})
			testsupport.RequireSuccess(t, loadgen.Batch{Target: target, Library: library, Concurrency: 1, Logger: slog.New(slog.DiscardHandler)}.UploadVideos(t.Context()))
			var requestCount atomic.Int64
			node.Intercept(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if requestCount.Add(1) == 1 {
					testCase.firstResponse(writer, request, next)
				} else {
					next.ServeHTTP(writer, request)
				}
			})
			saturation := loadgen.Saturation{Target: target, Library: library, Timeout: time.Minute, Window: time.Second, MaxRetryCount: testCase.maxRetryCount}
			var result *loadgen.SaturationResult
			var err error
			switch workload, _, _ := strings.Cut(testCase.name, " "); workload {
			case "downloads":
				result, err = saturation.RunDownloads(t.Context(), 2, 2)
			case "uploads":
				result, err = saturation.RunUploads(t.Context(), 2, 2)
			default: // The first video takes up the whole schedule.
				result, err = saturation.RunOverload(t.Context(), loadgen.Overload{CapacityBytesPerSecond: 1, Peak: time.Second})
			}
			testsupport.RequireSuccess(t, err)
			total := result.Total
			if actualCounts := [4]int{total.CompletedCount, total.RefusedCount, total.FailedCount, total.TruncatedCount}; actualCounts != testCase.expectedCounts {
				t.Errorf("actualCounts=%v expectedCounts=%v\n%s", actualCounts, testCase.expectedCounts, loadgen.FormatSaturation(result))
			}
			if shouldPass := testCase.expectedCounts[2]+testCase.expectedCounts[3] == 0; (result.CheckOutcome() == nil) != shouldPass {
				t.Errorf("outcome=%v shouldPass=%t", result.CheckOutcome(), shouldPass)
			}
		})
	}
}
