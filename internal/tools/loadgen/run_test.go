package loadgen_test

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/loadgentest"
)

var wholeJob = loadgen.Shard{Index: 0, Count: 1}

type fixture struct {
	*loadgentest.Cluster
	loadgen.Batch
}

func newFixture(t *testing.T, size loadgen.SizeClass, shape loadgen.LibraryShape, regions ...string) fixture {
	t.Helper()
	t.Parallel()
	cluster := loadgentest.NewCluster(t, 3, regions...)
	batch := loadgen.Batch{Target: cluster.GetTarget(), Library: loadgen.NewLibrary(1, size, shape, wholeJob), Concurrency: 8, Logger: slog.New(slog.DiscardHandler)}
	if err := batch.UploadVideos(t.Context()); err != nil {
		t.Fatal(err)
	}
	return fixture{cluster, batch}
}

func newSmallFixture(t *testing.T) fixture {
	t.Helper()
	return newFixture(t, loadgen.SizeSmall, loadgen.LibraryShape{HotCount: 5, ReserveCount: 5, ColdCount: 5}, "east")
}

func (f fixture) getOptions(pattern loadgen.Pattern, rate float64) loadgen.Options {
	workload := loadgen.Workload{Pattern: pattern, Rate: rate, Duration: time.Second}
	return loadgen.Options{Target: f.Target, Library: f.Library, Workload: workload, Shard: wholeJob, Logger: f.Logger}
}

func runWorkload(t *testing.T, options loadgen.Options) *loadgen.Result {
	t.Helper()
	result, err := loadgen.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// interceptReads applies intercept to the video reads of every node.
func (f fixture) interceptReads(intercept loadgentest.Interceptor) {
	for _, node := range f.Nodes {
		node.Intercept(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/v1/videos/") {
				intercept(w, request, next)
			} else {
				next.ServeHTTP(w, request)
			}
		})
	}
}

func TestMixStaysInTheClientRegion(t *testing.T) {
	f := newFixture(t, loadgen.SizeSmall, loadgen.LibraryShape{HotCount: 20, ReserveCount: 5, ColdCount: 20}, "east", "west")
	options := f.getOptions(loadgen.PatternMix, 600)
	options.Target.ClientRegions = []string{" West"}
	result := runWorkload(t, options)
	if len(result.Failures) > 0 || result.Summary.ReadCount < 450 || result.Summary.Servers.RebuildCount == 0 || len(result.Processes) != 6 {
		t.Errorf("report:\n%s", loadgen.FormatReport(result))
	}
	for _, node := range f.Nodes {
		if readCount := node.ReadCount.Load(); (readCount > 0) != (node.Region == "west") {
			t.Errorf("node=%s readCount=%d", node.Name, readCount)
		}
	}
}

func TestWrongByteAndLossAreDetected(t *testing.T) {
	f := newSmallFixture(t)
	data := f.GetBytes(f.Library.Videos[0].ID)
	data[len(data)-1] ^= 1
	f.LoseVideo(f.Library.Videos[1].ID)

	result := runWorkload(t, f.getOptions(loadgen.PatternHot, 200))
	if result.CheckIntegrity() == nil || result.Failures["wrong bytes"].Count == 0 || result.Failures["status 404"].Count == 0 ||
		!math.IsInf(float64(result.Summary.Kinds["warm"].P99), 1) {
		t.Errorf("report:\n%s", loadgen.FormatReport(result))
	}
	verification, err := f.VerifyVideos(t.Context(), wholeJob)
	if err != nil || verification.VerifiedCount != 13 || verification.Failures["wrong bytes"] != 1 || verification.Failures["status 404"] != 1 {
		t.Errorf("verification=%+v err=%v", verification, err)
	}
}

func TestBadResponsesFail(t *testing.T) {
	for expectedCause, respond := range map[string]func(http.ResponseWriter, []byte){
		"status 503":  func(w http.ResponseWriter, _ []byte) { http.Error(w, "overloaded", http.StatusServiceUnavailable) },
		"wrong bytes": func(w http.ResponseWriter, data []byte) { _, _ = w.Write(data[:100]) },
		"connection error": func(w http.ResponseWriter, _ []byte) {
			panic(http.ErrAbortHandler)
		},
	} {
		t.Run(expectedCause, func(t *testing.T) {
			f := newFixture(t, loadgen.SizeSmall, loadgen.LibraryShape{HotCount: 1}, "east")
			f.interceptReads(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				respond(w, f.GetBytes(f.Library.Videos[0].ID))
			})
			result := runWorkload(t, f.getOptions(loadgen.PatternHot, 50))
			if result.Summary.ReadCount != 0 || result.Failures[expectedCause].Count == 0 || len(result.Failures) != 1 {
				t.Errorf("report:\n%s", loadgen.FormatReport(result))
			}
		})
	}
}

func TestFailedNodeCostsNoRequest(t *testing.T) {
	for _, pattern := range []loadgen.Pattern{loadgen.PatternHot, loadgen.PatternUploads} {
		t.Run(string(pattern)+" with a killed node", func(t *testing.T) {
			f := newSmallFixture(t)
			f.Nodes[0].Kill()
			if result := runWorkload(t, f.getOptions(pattern, 100)); len(result.Failures) > 0 || result.Client.FailoverCount == 0 {
				t.Errorf("report:\n%s", loadgen.FormatReport(result))
			}
		})
		t.Run(string(pattern)+" with a paused node", func(t *testing.T) {
			f := newSmallFixture(t)
			f.Nodes[0].Pause()
			if result := runWorkload(t, f.getOptions(pattern, 100)); len(result.Failures) > 0 || result.Client.HedgeCount == 0 {
				t.Errorf("report:\n%s", loadgen.FormatReport(result))
			}
		})
	}
}

// The server answers nothing until 40 reads are in flight, which a closed loop never reaches.
func TestLoadIsOpenLoop(t *testing.T) {
	f := newSmallFixture(t)
	var arrivalCount atomic.Int64
	release := make(chan struct{})
	f.interceptReads(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		if arrivalCount.Add(1) == 40 {
			close(release)
		}
		<-release
		next.ServeHTTP(w, request)
	})
	result := runWorkload(t, f.getOptions(loadgen.PatternCold, 100))
	if len(result.Failures) > 0 || result.Summary.Kinds["cold"].Max < 50 {
		t.Errorf("report:\n%s", loadgen.FormatReport(result))
	}
}

// stallingWriter stalls once, after the first 256 KiB.
type stallingWriter struct {
	http.ResponseWriter
	writtenBytes int
}

const stallLength = 4 * time.Second

func (w *stallingWriter) Write(data []byte) (int, error) {
	if w.writtenBytes == 256<<10 {
		w.ResponseWriter.(http.Flusher).Flush()
		time.Sleep(stallLength)
	}
	w.writtenBytes += len(data)
	return w.ResponseWriter.Write(data)
}

func TestLatencyOfALargeVideoEndsAt256KiB(t *testing.T) {
	f := newFixture(t, loadgen.SizeReal, loadgen.LibraryShape{HotCount: 1}, "east")
	f.interceptReads(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(&stallingWriter{ResponseWriter: w}, request)
	})
	startTime := time.Now()
	result := runWorkload(t, f.getOptions(loadgen.PatternHot, 20))
	reads := result.Summary.Kinds["warm"]
	expectedBytes := int64(reads.RequestCount) * int64(len(f.GetBytes(f.Library.Videos[0].ID)))
	if time.Since(startTime) < stallLength || reads.Bytes != expectedBytes || float64(reads.P50) >= float64(stallLength.Milliseconds()) {
		t.Errorf("report:\n%s", loadgen.FormatReport(result))
	}
}

func TestDemotionAndWaiting(t *testing.T) {
	f := newSmallFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := f.WaitUntilCold(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("waiting for hot videos: err=%v", err)
	}
	if err := errors.Join(f.DemoteVideos(t.Context()), f.WaitUntilCold(t.Context())); err != nil {
		t.Fatal(err)
	}
	for position, video := range f.Library.Videos {
		if f.IsCold(video.ID) != (position >= 5) {
			t.Errorf("position=%d isCold=%t", position, f.IsCold(video.ID))
		}
	}
}

func TestWrongTokenStopsTheUpload(t *testing.T) {
	f := newSmallFixture(t)
	f.Target.Token = "wrong"
	if err := f.UploadVideos(t.Context()); err == nil || !strings.Contains(err.Error(), "status=401") {
		t.Errorf("err=%v", err)
	}
}

func TestRunRejectsBadOptions(t *testing.T) {
	f := newSmallFixture(t)
	for expectedText, change := range map[string]func(*loadgen.Options){
		`unknown region="north"`: func(options *loadgen.Options) { options.Target.ClientRegions = []string{"north"} },
		"has passed":             func(options *loadgen.Options) { options.StartAt = time.Now().Add(-time.Minute) },
		"a fault needs":          func(options *loadgen.Options) { options.Fault = &loadgen.Fault{} },
	} {
		options := f.getOptions(loadgen.PatternHot, 10)
		change(&options)
		if _, err := loadgen.Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("expectedText=%q err=%v", expectedText, err)
		}
	}
}

// The mock counts one rebuild per read. A sample of many nodes takes as long as this slow one.
func TestFirstSamplePrecedesTheViralReads(t *testing.T) {
	f := newSmallFixture(t)
	for _, node := range f.Nodes {
		node.Intercept(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.URL.Path == "/metrics" {
				time.Sleep(500 * time.Millisecond)
			}
			next.ServeHTTP(w, request)
		})
	}
	options := f.getOptions(loadgen.PatternViral, 0)
	options.Workload.Viral = loadgen.Viral{VideoCount: 1, Rate: 100}
	if summary := runWorkload(t, options).Summary; summary.ReadCount == 0 || summary.Servers.RebuildCount < 0.9*float64(summary.ReadCount) {
		t.Errorf("rebuildCount=%g readCount=%d", summary.Servers.RebuildCount, summary.ReadCount)
	}
}

// With many nodes, each is silent while it answers one slow read.
func TestSlowReadsCauseFewProbes(t *testing.T) {
	t.Parallel()
	cluster := loadgentest.NewCluster(t, 60, "east")
	library := loadgen.NewLibrary(1, loadgen.SizeSmall, loadgen.LibraryShape{ColdCount: 5}, wholeJob)
	f := fixture{cluster, loadgen.Batch{Target: cluster.GetTarget(), Library: library, Concurrency: 1, Logger: slog.New(slog.DiscardHandler)}}
	if err := f.UploadVideos(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.interceptReads(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		time.Sleep(80 * time.Millisecond)
		next.ServeHTTP(w, request)
	})
	options := f.getOptions(loadgen.PatternCold, 600)
	options.Workload.Duration, options.Workload.IsPlain = 3*time.Second, true
	// The burst is 500. The margin covers the probes of nodes that a stall of this process ejects.
	if result := runWorkload(t, options); result.Client.ProbeCount > 800 {
		t.Errorf("report:\n%s", loadgen.FormatReport(result))
	}
}

func TestConnectionsAreOpenBeforeTheFirstRead(t *testing.T) {
	f := newSmallFixture(t)
	var addresses sync.Map
	var earlyConnectionCount atomic.Int64
	node := f.Nodes[0]
	node.Intercept(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
		if _, isKnown := addresses.LoadOrStore(request.RemoteAddr, true); !isKnown && node.ReadCount.Load() == 0 {
			earlyConnectionCount.Add(1)
		}
		next.ServeHTTP(w, request)
	})
	runWorkload(t, f.getOptions(loadgen.PatternCold, 300))
	if count := earlyConnectionCount.Load(); count < 15 { // 100 reads a second of 150 ms each
		t.Errorf("earlyConnectionCount=%d, expected at least 15", count)
	}
}
