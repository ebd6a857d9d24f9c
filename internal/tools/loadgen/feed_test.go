package loadgen_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

func newFeedFixture(t *testing.T) fixture {
	t.Helper()
	return newFixture(t, loadgen.SizeReal, loadgen.LibraryShape{HotCount: 1, ReserveCount: 1, ColdCount: 1}, "east")
}

func TestFeedSendsPrefetchesAndSlicesThroughProxy(t *testing.T) {
	f := newFeedFixture(t)
	var firstCount, laterCount, requestedBytes atomic.Int64
	f.interceptReads(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		var start, last int64
		_, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &start, &last)
		if err != nil || start%(1<<20) != 0 || last-start >= 1<<20 || last+1 < 200_000 {
			t.Errorf("range=%q err=%v", request.Header.Get("Range"), err)
		}
		if requestedBytes.Add(last + 1 - start); start == 0 {
			firstCount.Add(1)
		} else {
			laterCount.Add(1)
		}
		next.ServeHTTP(w, request)
	})
	options := f.getOptions(loadgen.PatternFeed, 250)
	options.Target.ProxyURL, options.Target.ClientRegions = f.Nodes[2].URL, []string{"east"}
	result := runWorkload(t, options)
	summary := result.Summary
	viewCount := int64(summary.Kinds["view"].RequestCount)
	if len(result.Failures) > 0 || summary.ReadBytes != requestedBytes.Load() || int64(summary.ReadCount) != firstCount.Load() ||
		int64(summary.Kinds["slice"].RequestCount) != laterCount.Load() || viewCount == 0 || viewCount > firstCount.Load()/4 ||
		f.Nodes[2].ReadCount.Load() != firstCount.Load()+laterCount.Load() {
		t.Errorf("firstCount=%d laterCount=%d report:\n%s", firstCount.Load(), laterCount.Load(), loadgen.FormatReport(result))
	}
}

func TestRefusedLaterSliceTruncatesView(t *testing.T) {
	f := newFeedFixture(t)
	f.interceptReads(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasPrefix(request.Header.Get("Range"), "bytes=0-") {
			next.ServeHTTP(w, request)
		} else {
			http.Error(w, "overloaded", http.StatusServiceUnavailable)
		}
	})
	result := runWorkload(t, f.getOptions(loadgen.PatternFeed, 250))
	expectedText := fmt.Sprintf("%d views were truncated", result.Summary.Kinds["view"].RequestCount)
	if err := result.CheckOutcome(); err == nil || !strings.HasPrefix(err.Error(), expectedText) {
		t.Errorf("err=%v report:\n%s", err, loadgen.FormatReport(result))
	}
}
