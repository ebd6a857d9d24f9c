package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func expectTiming(t *testing.T, actual reply, expectedSource string) {
	t.Helper()
	pattern := `^source;desc=` + expectedSource + `, queue;dur=[0-9.]+(, [a-z]+;dur=[0-9.]+)*, total;dur=[0-9.]+$`
	if timing := actual.Header.Get("Server-Timing"); !regexp.MustCompile(pattern).MatchString(timing) {
		t.Errorf("timing=%q expectedSource=%s", timing, expectedSource)
	}
}

func TestReadWithRequestIDReportsItsSource(t *testing.T) {
	fixture := startFixture(t, Options{CacheMaxAge: time.Minute})
	replicaPath, _ := fixture.addVideo(100)
	coldPath, _ := fixture.addVideo(200)
	failingPath, _ := fixture.addVideo(300)
	readVideo := func(path, expectedSource string) {
		t.Helper()
		actual := fixture.sendRequest(http.MethodGet, path, nil, "X-Request-Id: a-1")
		expectStatus(t, actual, http.StatusOK, "X-Request-Id: a-1", "Cache-Control: private, max-age=60, immutable, must-revalidate")
		expectTiming(t, actual, expectedSource)
	}
	readVideo(replicaPath, "replica")
	readVideo(replicaPath, "cache")
	fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
		readtrace.GetTrace(ctx).RecordSource(readtrace.SourceRebuild)
		return nil
	}))
	readVideo(coldPath+"?parser=general", "rebuild")
	expectStatus(t, fixture.sendRequest(http.MethodGet, coldPath, nil), http.StatusOK,
		"X-Request-Id: ", "Server-Timing: ", "Cache-Control: public, max-age=60, immutable, must-revalidate")
	fixture.backend.isUnavailable.Store(true)
	failed := fixture.sendRequest(http.MethodGet, failingPath, nil, "X-Request-Id: a-2")
	expectProblem(t, failed, http.StatusServiceUnavailable, "unreachable", "X-Request-Id: a-2")
	expectTiming(t, failed, "none")

	if err := fixture.server.Shutdown(t.Context()); err != nil { // Every response has then ended.
		t.Fatal(err)
	}
	families, _ := fixture.registry.Gather()
	seriesCount := 0
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if histogram := metric.GetHistogram(); histogram != nil {
				seriesCount++
				source := metric.GetLabel()[0].GetValue()
				if histogram.GetSampleCount() != map[string]uint64{"cache": 2, "replica": 1, "rebuild": 1, "none": 1}[source] {
					t.Errorf("metric=%s source=%s sampleCount=%d", family.GetName(), source, histogram.GetSampleCount())
				}
			}
		}
	}
	if seriesCount != 2*int(outcomeCount) {
		t.Errorf("seriesCount=%d", seriesCount)
	}
}

func TestRequestIDIsBoundedAndEscaped(t *testing.T) {
	const traceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(100)
	for fields, expectedID := range map[string]string{
		"traceparent: " + traceParent:                         traceParent,
		"Traceparent: " + traceParent + "\r\nx-request-id: a": "a",
		"X-Request-Id: a\r\nX-Request-Id: b":                  "a,b",
		"X-REQUEST-ID:  <b>\"a\\\"\tü ":                       "%3Cb%3E%22a%5C%22%09%C3%BC",
		"X-Request-Id: " + strings.Repeat("a", 5000):          strings.Repeat("a", maxRequestIDBytes),
		"X-Request-Id:": "",
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			actual := fixture.dialRaw(formatRequest(method, path, fields)).readReply(method)
			expectStatus(t, actual, http.StatusOK, "X-Request-Id: "+expectedID)
		}
	}
}

func TestSlowestReadOfEachIntervalIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		server := NewServer(Options{
			Logger: slog.New(slog.NewTextHandler(&output, nil)),
			GetMap: func() *clustermap.Map { return &clustermap.Map{Nodes: []clustermap.Node{{}, {Name: "west-1"}}} },
		})
		id, _ := videotest.GenerateVideo(1, 0, 100)
		finishRead := func(waitTime, sendTime time.Duration) {
			request := &httpserver.ReadRequest{RequestID: "a b", ReceivedAt: time.Now().Add(-waitTime - sendTime)}
			read := videoRead{server: server, request: request, id: id}
			trace := readtrace.GetTrace(read.startTrace(t.Context()))
			trace.RecordSource(readtrace.SourceRebuild)
			trace.AddDuration(readtrace.PhaseDisk, waitTime/4)
			trace.RecordReply(1, waitTime)
			read.timing.addWait(waitTime, nil)
			read.reportIfSlow()
			synctest.Wait()
		}
		finishRead(slowReadThreshold-1, time.Hour)
		for _, waitTime := range []time.Duration{time.Second, time.Second, 8 * time.Second, 2 * time.Second} {
			finishRead(waitTime, time.Second)
		}
		server.slowReads.mutex.Lock() // The timer's goroutine locks it after each line.
		earlyOutput := output.String()
		server.slowReads.mutex.Unlock()
		if strings.Count(earlyOutput, "\n") != 1 {
			t.Fatalf("before the interval's end: output=%q", earlyOutput)
		}
		time.Sleep(10 * slowReadLogInterval)
		server.slowReads.close()
		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		const expectedSuffix = " total=9s queue=0s admission=0s lookup=0s peer=6s disk=2s decode=0s send=1s" +
			" slowestNode=west-1 slowestLatency=8s requestID=a%20b slowReadCount=3"
		if len(lines) != 2 || !strings.Contains(lines[1], ":02.000") || !strings.HasSuffix(lines[1], expectedSuffix) || strings.Contains(output.String(), id.String()) {
			t.Errorf("lines=%q", lines)
		}
	})
}
