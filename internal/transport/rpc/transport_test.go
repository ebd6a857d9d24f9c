package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

func generateBytes(seed, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func TestCallCarriesEveryField(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{
		GetEpoch: func() uint64 { return 1<<40 | 9 },
		Handler: func(_ context.Context, request Incoming) ([]byte, error) {
			text := fmt.Sprintf("%s %d %d %d %s", request.Peer, request.Method, request.Class, request.Epoch, request.Body)
			if request.Method == 0 {
				return nil, errors.New(text)
			}
			return []byte(text), nil
		},
	})
	client := cluster.startTransport("client", Options{SourceAddress: "127.0.0.1"})
	request := Request{Peer: "server", Method: 200, Class: ClassBulk, Epoch: 7, Timeout: testTimeout, Body: []byte("body")}
	if response := Call(t.Context(), client, request); string(response.Body) != "client 200 1 7 body" || response.Epoch != 1<<40|9 {
		t.Errorf("response=%+v", response)
	}
	request.Method = 0
	response := Call(t.Context(), client, request)
	if remote, ok := errors.AsType[*RemoteError](response.Err); !ok || remote.Message != "client 0 1 7 body" || response.Epoch != 1<<40|9 {
		t.Errorf("response=%+v, expected a RemoteError and the epoch", response)
	}
	if client.GetRoundTrip("server") <= 0 || client.GetRoundTrip("other") != 0 || client.GetHealth("other") != health.Responsive {
		t.Errorf("roundTrip=%v otherRoundTrip=%v", client.GetRoundTrip("server"), client.GetRoundTrip("other"))
	}
}

func TestConcurrentCallsOfAllSizesReturnTheirOwnBytes(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	client := cluster.startTransport("client", Options{})
	sizes := []int{0, 1, 600, maxSmallBytes, maxSmallBytes + 1, maxPayloadBytes, maxPayloadBytes + 1, 256<<10 + 100, 3 << 20}
	var callers sync.WaitGroup
	for callerIndex := range 12 {
		callers.Go(func() {
			for callIndex := range 2 * len(sizes) {
				body := generateBytes(callerIndex*100+callIndex, sizes[(callerIndex+callIndex)%len(sizes)])
				response := Call(t.Context(), client, Request{
					Peer: "server", Class: Class(callerIndex % 2), Timeout: testTimeout, Body: body,
				})
				if response.Err != nil || !bytes.Equal(response.Body, body) {
					t.Errorf("bodyBytes=%d responseBytes=%d err=%v", len(body), len(response.Body), response.Err)
				}
			}
		})
	}
	callers.Wait()
}

func TestInvalidRequestsFailBeforeSendReturns(t *testing.T) {
	client := newTestCluster(t).startTransport("client", Options{})
	for _, testCase := range []struct {
		request     Request
		expectedErr error
	}{
		{Request{Peer: "client"}, ErrInvalidRequest},
		{Request{Peer: "client", Timeout: time.Second, Method: methodCancel}, ErrInvalidRequest},
		{Request{Peer: "client", Timeout: time.Second, Class: 2}, ErrInvalidRequest},
		{Request{Peer: "absent", Timeout: time.Second}, ErrUnknownPeer},
	} {
		var actualErr error
		client.Send(testCase.request, func(response Response) { actualErr = response.Err })
		if !errors.Is(actualErr, testCase.expectedErr) {
			t.Errorf("request=%+v: actualErr=%v expectedErr=%v", testCase.request, actualErr, testCase.expectedErr)
		}
	}
}

// newBlockingHandler returns a handler that blocks method 1 until shutdown and echoes other methods.
func newBlockingHandler(blockedCount *atomic.Int32) Handler {
	return func(ctx context.Context, request Incoming) ([]byte, error) {
		if request.Method != 1 {
			return request.Body, nil
		}
		blockedCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
}

func TestSlowHandlerTimesOutOnlyItsOwnCall(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{Handler: newBlockingHandler(new(atomic.Int32))})
	client := cluster.startTransport("client", Options{})
	responses := sendAsynchronously(client, Request{Peer: "server", Method: 1, Timeout: health.DownTimeout + 500*time.Millisecond})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	if err := (<-responses).Err; !errors.Is(err, ErrTimeout) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("err=%v, expected ErrTimeout", err)
	}
	if downCount := countHealthChanges(t, client, health.Down); downCount != 0 {
		t.Errorf("downCount=%v, expected 0", downCount)
	}
}

func TestSendToStoppedPeerIsBounded(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	link.setCut(true)
	var sentCount, doneCount, rejectedCount atomic.Int32
	for _, bodyBytes := range []int{4 << 20, maxSmallBytes, 0} {
		body := make([]byte, bodyBytes)
		for rejectedCount.Store(0); rejectedCount.Load() == 0; sentCount.Add(1) {
			if sentCount.Load() > 2*maxCallCount {
				t.Fatalf("bodyBytes=%d: no ErrQueueFull after sentCount=%d", bodyBytes, sentCount.Load())
			}
			client.Send(Request{Peer: "server", Timeout: testTimeout, Body: body}, func(response Response) {
				doneCount.Add(1)
				if errors.Is(response.Err, ErrQueueFull) {
					rejectedCount.Add(1)
				}
			})
		}
	}
	testsupport.RequireSuccess(t, client.Close())
	if doneCount.Load() != sentCount.Load() {
		t.Errorf("doneCount=%d sentCount=%d", doneCount.Load(), sentCount.Load())
	}
}

func TestBodyIsNotReadAfterTimeout(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{Handler: func(_ context.Context, request Incoming) ([]byte, error) {
		if bytes.IndexByte(request.Body, 1) >= 0 {
			t.Error("the handler received bytes that were written after the timeout")
		}
		return nil, nil
	}})
	cluster.insertLink("server", 100*time.Microsecond)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	body := make([]byte, 32<<20)
	if err := Call(t.Context(), client, Request{Peer: "server", Timeout: 10 * time.Millisecond, Body: body}).Err; !errors.Is(err, ErrTimeout) {
		t.Fatalf("err=%v, expected ErrTimeout", err)
	}
	body[len(body)-1] = 1
	testsupport.RequireSuccess(t, callServer(client, make([]byte, 1<<20)).Err)
}

func TestCloseEndsCallsHandlersAndGoroutines(t *testing.T) {
	initialCount := runtime.NumGoroutine()
	cluster := newTestCluster(t)
	var blockedCount atomic.Int32
	server := cluster.startTransport("server", Options{Handler: newBlockingHandler(&blockedCount)})
	first, second := cluster.startTransport("first", Options{}), cluster.startTransport("second", Options{})
	request := Request{Peer: "server", Method: 1, Timeout: testTimeout}
	firstResponses, secondResponses := sendAsynchronously(first, request), sendAsynchronously(second, request)
	testsupport.WaitUntil(t, testTimeout, "both handlers run", func() bool { return blockedCount.Load() == 2 })
	testsupport.RequireSuccess(t, errors.Join(first.Close(), server.Close()))
	if firstErr, secondErr := (<-firstResponses).Err, (<-secondResponses).Err; !errors.Is(firstErr, ErrClosed) || !errors.Is(secondErr, ErrPeerDown) {
		t.Errorf("firstErr=%v secondErr=%v, expected ErrClosed and ErrPeerDown", firstErr, secondErr)
	}
	if err := callServer(first, nil).Err; !errors.Is(err, ErrClosed) {
		t.Errorf("err=%v, expected ErrClosed", err)
	}
	testsupport.RequireSuccess(t, second.Close())
	testsupport.WaitUntil(t, testTimeout, "all goroutines end", func() bool { return runtime.NumGoroutine() <= initialCount })
}

func TestServerRejectsClientsWithoutCredentials(t *testing.T) {
	cluster := newTestCluster(t)
	server := cluster.startTransport("server", Options{Handler: func(context.Context, Incoming) ([]byte, error) {
		t.Error("the handler ran")
		return nil, nil
	}})
	member, foreign := cluster.issueCredentials("member"), newTestCluster(t).issueCredentials("member")
	modifications := map[string]func(*tls.Config){
		"no certificate": func(configuration *tls.Config) { configuration.GetClientCertificate = nil },
		"other cluster": func(configuration *tls.Config) {
			configuration.GetClientCertificate = foreign.NewClientTLSConfig("server").GetClientCertificate
		},
		"TLS 1.2": func(configuration *tls.Config) {
			configuration.MinVersion, configuration.MaxVersion = 0, tls.VersionTLS12
		},
		"other version": func(configuration *tls.Config) { configuration.NextProtos = []string{"coralreel-rpc/200"} },
		"no version":    func(configuration *tls.Config) { configuration.NextProtos = nil },
	}
	for name, modify := range modifications {
		configuration := member.NewClientTLSConfig("server")
		configuration.NextProtos = ListProtocolNames(clustermap.NewestFormatVersion)
		modify(configuration)
		raw, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.getAddress("server"))
		testsupport.RequireSuccess(t, err)
		secured := tls.Client(raw, configuration)
		_, _ = secured.Write((&header{frameType: frameRequest, callID: 1}).appendTo(nil))
		if reply, _ := io.ReadAll(secured); len(reply) > 0 {
			t.Errorf("%s: replyBytes=%d, expected none", name, len(reply))
		}
		_ = raw.Close()
	}
	testsupport.WaitUntil(t, testTimeout, "all rejections are counted", func() bool {
		return readMetric(t, server.metrics.failedHandshakes) == float64(len(modifications))
	})
}

func TestClientRejectsWrongServer(t *testing.T) {
	cluster, foreignCluster := newTestCluster(t), newTestCluster(t)
	cluster.startTransport("SERVER-2", Options{})
	foreignCluster.startTransport("server", Options{})
	for expectedText, address := range map[string]string{
		`actualName="SERVER-2"`: cluster.getAddress("SERVER-2"),
		"unknown authority":     foreignCluster.getAddress("server"),
	} {
		cluster.routes.Store("server", Route{Address: address})
		err := callServer(cluster.startTransport("client", Options{}), nil).Err
		if !errors.Is(err, ErrPeerDown) || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("err=%v, expected ErrPeerDown with %q", err, expectedText)
		}
	}
}

func TestCrossRegionBytesAreCountedByTheirSender(t *testing.T) {
	cluster := newTestCluster(t)
	server, local := cluster.startTransport("server", Options{}), cluster.startTransport("local", Options{})
	const bodyBytes = 1 << 20
	testsupport.RequireSuccess(t, callServer(local, make([]byte, bodyBytes)).Err)
	remote := cluster.startTransport("remote", Options{})
	for _, name := range []string{"server", "remote"} {
		cluster.routes.Store(name, Route{Address: cluster.getAddress(name), IsCrossRegion: true})
	}
	testsupport.RequireSuccess(t, callServer(remote, make([]byte, bodyBytes)).Err)
	testsupport.RequireSuccess(t, errors.Join(remote.Close(), server.Close()))
	for _, sender := range []*Transport{server, remote} {
		if sentBytes := readMetric(t, sender.metrics.crossRegionBytes); sentBytes < bodyBytes || sentBytes > 1.02*bodyBytes {
			t.Errorf("sentBytes=%v bodyBytes=%d", sentBytes, bodyBytes)
		}
	}
	if sentBytes := readMetric(t, local.metrics.crossRegionBytes); sentBytes != 0 {
		t.Errorf("sentBytes=%v inside a region, expected 0", sentBytes)
	}
}
