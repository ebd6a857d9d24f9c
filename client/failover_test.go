package client

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// requestLog records requests to a mock transport, on the simulated clock.
type requestLog struct {
	mutex sync.Mutex
	hosts []string
	times []time.Duration
}

// newSimulatedClient passes handle the index of each request. It opens no socket.
func newSimulatedClient(t *testing.T, endpointCount int, handle func(index int, writer http.ResponseWriter, request *http.Request)) (*Client, *requestLog) {
	log, start := &requestLog{}, time.Now()
	transport := handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == routing.Path || request.URL.Path == healthPath || request.URL.Path == httputil.UploadHealthPath {
			writer.WriteHeader(http.StatusNotFound)
			return
		}
		log.mutex.Lock()
		index := len(log.hosts)
		log.hosts, log.times = append(log.hosts, request.URL.Host), append(log.times, time.Since(start))
		log.mutex.Unlock()
		handle(index, writer, request)
	})
	endpoints := []string{"a.invalid", "b.invalid", "c.invalid"}[:endpointCount]
	return newTestClient(t, endpoints, Options{Transport: transport, HedgeDelay: latency.SlowResponseDelay}), log
}

func TestRetryAfterIsHonored(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	// With a second endpoint, the first refusal fails over at once.
	for endpointCount, firstDelay := range map[int]time.Duration{1: time.Second, 3: 0} {
		synctest.Test(t, func(t *testing.T) {
			c, log := newSimulatedClient(t, endpointCount, func(_ int, writer http.ResponseWriter, _ *http.Request) {
				httputil.WriteProblem(writer, http.StatusServiceUnavailable, "too few holders")
			})
			err := c.Delete(t.Context(), id.String())
			statusError, ok := errors.AsType[*StatusError](err)
			if !errors.Is(err, ErrUnavailable) || !ok || statusError.Detail != "too few holders" || len(log.times) != defaultMaxAttempts {
				t.Fatalf("err=%v requestCount=%d", err, len(log.times))
			}
			for index, expected := 1, firstDelay; index < len(log.times); index, expected = index+1, time.Second {
				if delay := log.times[index] - log.times[index-1]; delay < expected || delay > expected*5/4 {
					t.Errorf("endpointCount=%d attempt=%d: delay=%s, expected %s", endpointCount, index, delay, expected)
				}
			}
		})
	}
}

func TestHedgeBypassesAPausedEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, content := videotest.GenerateVideo(1, 0, 10)
		c, log := newSimulatedClient(t, 3, func(index int, writer http.ResponseWriter, request *http.Request) {
			if index == 0 {
				<-request.Context().Done()
			}
			_, _ = writer.Write(content)
		})
		for range 10 {
			if _, err := c.Download(t.Context(), id.String(), io.Discard); err != nil {
				t.Fatal(err)
			}
		}
		for index := 1; index < len(log.hosts); index++ {
			if log.hosts[index] == log.hosts[0] || log.times[index] != latency.SlowResponseDelay {
				t.Fatalf("hosts=%q times=%v: expected one hedge, then no request to the paused endpoint", log.hosts, log.times)
			}
		}
	})
}

func TestAReadHedgesOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, _ := videotest.GenerateVideo(1, 0, 10)
		c, log := newSimulatedClient(t, 3, func(_ int, _ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		if _, err := c.Stat(t.Context(), id.String()); !errors.Is(err, ErrUnavailable) || len(log.hosts) != defaultMaxAttempts+1 {
			t.Errorf("err=%v requestCount=%d", err, len(log.hosts))
		}
	})
}

func TestSlowAttemptSurvivesAFailedHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, _ := videotest.GenerateVideo(1, 0, 10)
		c, log := newSimulatedClient(t, 2, func(index int, writer http.ResponseWriter, _ *http.Request) {
			if index == 0 {
				time.Sleep(time.Second)
			} else {
				writer.WriteHeader(http.StatusBadGateway)
			}
		})
		if _, err := c.Stat(t.Context(), id.String()); err != nil || len(log.hosts) != 2 {
			t.Errorf("err=%v requestCount=%d", err, len(log.hosts))
		}
	})
}

func TestSlowCallerIsNotAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, content := videotest.GenerateVideo(1, 0, 10)
		var requestCount atomic.Int64
		c, _ := newSimulatedClient(t, 1, func(_ int, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == healthPath {
				return
			}
			requestCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body)
			_, _ = io.WriteString(writer, `{"id":"`+id.String()+`"}`)
		})
		pipeReader, pipeWriter := io.Pipe()
		go func() {
			time.Sleep(time.Hour)
			_, _ = pipeWriter.Write(content)
			_ = pipeWriter.Close()
		}()
		if _, err := c.Upload(t.Context(), pipeReader, UploadOptions{}); err != nil || requestCount.Load() != 1 {
			t.Errorf("err=%v requestCount=%d", err, requestCount.Load())
		}
	})
}

func TestParseRetryAfter(t *testing.T) {
	now := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	for value, expected := range map[string]time.Duration{
		"3": 3 * time.Second, "": 0, "-1": 0, "soon": 0, "99999999999999999999": 0,
		"Wed, 02 Jan 2030 03:04:07 GMT": 2 * time.Second, "Wed, 02 Jan 2030 03:04:00 GMT": 0,
	} {
		if actual := parseRetryAfter(value, now); actual != expected {
			t.Errorf("value=%q: actual=%s expected=%s", value, actual, expected)
		}
	}
}
