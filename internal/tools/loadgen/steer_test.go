package loadgen_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

const testPrefetchBytes = 300_000

// servePlayURLs ranks node 2 first and node 1 second. It returns the number of reads without the query of a play URL.
func (f fixture) servePlayURLs() (otherReadCount *atomic.Int64) {
	otherReadCount = new(atomic.Int64)
	for _, node := range f.Nodes {
		node.Intercept(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.URL.Path != "/v1/play-urls" {
				if request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/v1/videos/") && request.URL.RawQuery != "play" {
					otherReadCount.Add(1)
				}
				next.ServeHTTP(w, request)
				return
			}
			var parameters struct{ IDs []string }
			_ = json.NewDecoder(request.Body).Decode(&parameters) // The generator refuses a response with too few videos.
			var videos []map[string]any
			for _, id := range parameters.IDs {
				target := "/v1/videos/" + id + "?play"
				videos = append(videos, map[string]any{"urls": []string{f.Nodes[2].URL + target, f.Nodes[1].URL + target}, "prefetch_bytes": testPrefetchBytes})
			}
			_ = json.NewEncoder(w).Encode(map[string]any{"videos": videos})
		})
	}
	return otherReadCount
}

func TestSteeredReadsUseOnlyTheirPlayURLs(t *testing.T) {
	for name, hasViewerConnections := range map[string]bool{"shared connections": false, "viewer connections": true} {
		t.Run(name, func(t *testing.T) {
			f := newSmallFixture(t)
			otherReadCount := f.servePlayURLs()
			f.Nodes[2].Kill()
			options := f.getOptions(loadgen.PatternHot, 200)
			options.Workload.IsSteered, options.Workload.HasViewerConnections = true, hasViewerConnections
			result := runWorkload(t, options)
			pageCount := result.Summary.Kinds["play_urls"].RequestCount
			if len(result.Failures) > 0 || otherReadCount.Load() > 0 || f.Nodes[0].ReadCount.Load() > 0 || pageCount != (result.Summary.ReadCount+9)/10 ||
				hasViewerConnections && result.Client.DialCount < result.Client.PageNodeCount/2 {
				t.Errorf("otherReadCount=%d report:\n%s", otherReadCount.Load(), loadgen.FormatReport(result))
			}
		})
	}
}

func TestSteeredReadsFailWithoutPlayURLs(t *testing.T) {
	f := newSmallFixture(t)
	options := f.getOptions(loadgen.PatternHot, 100)
	options.Workload.IsSteered = true
	if result := runWorkload(t, options); result.Summary.ReadCount > 0 || len(result.Failures) == 0 || result.CheckIntegrity() != nil {
		t.Errorf("report:\n%s", loadgen.FormatReport(result))
	}
}

func TestCappedFeedPrefetchesThePrefetchBytes(t *testing.T) {
	f := newFixture(t, loadgen.SizeReal, loadgen.LibraryShape{HotCount: 1, ReserveCount: 1, ColdCount: 1}, "east")
	f.servePlayURLs()
	options := f.getOptions(loadgen.PatternFeed, 30)
	options.Workload.IsCapped = true
	result := runWorkload(t, options)
	views := result.Summary.Kinds["view"]
	expectedBytes := views.Bytes + int64(result.Summary.ReadCount-views.RequestCount)*testPrefetchBytes
	if len(result.Failures) > 0 || result.Summary.ReadCount == 0 || result.Summary.ReadBytes != expectedBytes {
		t.Errorf("expectedBytes=%d report:\n%s", expectedBytes, loadgen.FormatReport(result))
	}
}
