package loadgen_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

func TestOnlyTheStandardClientAsksForInterimResponsesAndMarksHedges(t *testing.T) {
	for name, isPlain := range map[string]bool{"standard": false, "plain": true} {
		t.Run(name, func(t *testing.T) {
			f := newSmallFixture(t)
			var interimCount, markedCount atomic.Int64
			f.interceptReads(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				if httputil.ParseInterimDelay([]byte(request.Header.Get(httputil.InterimField))) > 0 {
					interimCount.Add(1)
					w.WriteHeader(http.StatusProcessing)
				}
				if request.Header.Get(httputil.HedgedReadField) != "" {
					markedCount.Add(1)
				}
				next.ServeHTTP(w, request)
			})
			f.Nodes[0].Intercept(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				if strings.HasPrefix(request.URL.Path, "/v1/videos/") {
					f.Nodes[0].Pause() // It answers its first read.
				}
				next.ServeHTTP(w, request)
			})
			options := f.getOptions(loadgen.PatternCold, 100)
			options.Workload.IsPlain = isPlain
			result := runWorkload(t, options)
			if len(result.Failures) > 0 || result.Summary.Kinds["cold"].HedgeCount == 0 ||
				(interimCount.Load() == 0) != isPlain || (markedCount.Load() == 0) != isPlain {
				t.Errorf("interimCount=%d markedCount=%d report:\n%s", interimCount.Load(), markedCount.Load(), loadgen.FormatReport(result))
			}
		})
	}
}

// The reads are sequential, so the result does not depend on the speed of this machine.
func TestSilentNodeGetsFewReads(t *testing.T) {
	const videoCount = 90
	f := newFixture(t, loadgen.SizeSmall, loadgen.LibraryShape{ColdCount: videoCount}, "east")
	var silentReadCount atomic.Int64
	f.Nodes[0].Intercept(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		if request.URL.Path != "/healthz" {
			silentReadCount.Add(1)
		}
		<-request.Context().Done()
	})
	f.Concurrency = 1
	verification, err := f.VerifyVideos(t.Context(), wholeJob)
	if err != nil || verification.VerifiedCount != videoCount || silentReadCount.Load() > videoCount/5 {
		t.Errorf("silentReadCount=%d, expected clearly less than a third: verification=%+v err=%v", silentReadCount.Load(), verification, err)
	}
}

func TestReadFollowsOneRedirect(t *testing.T) {
	for name, isEndless := range map[string]bool{"once": false, "endless": true} {
		t.Run(name, func(t *testing.T) {
			f := newSmallFixture(t)
			f.interceptReads(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				if isEndless || request.URL.RawQuery != httputil.DirectQuery {
					http.Redirect(w, request, f.Nodes[1].URL+request.URL.Path+"?"+httputil.DirectQuery, http.StatusTemporaryRedirect)
				} else {
					next.ServeHTTP(w, request)
				}
			})
			result := runWorkload(t, f.getOptions(loadgen.PatternHot, 100))
			if (result.Failures["status 307"].Count > 0) != isEndless || (result.Summary.ReadCount == 0) != isEndless || result.Client.RedirectCount == 0 {
				t.Errorf("report:\n%s", loadgen.FormatReport(result))
			}
		})
	}
}
