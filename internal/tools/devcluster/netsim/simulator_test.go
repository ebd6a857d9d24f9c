package netsim

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const (
	targetRegion = 1
	testTimeout  = time.Minute
	// How long a test listens to confirm that nothing arrives.
	silencePeriod = 150 * time.Millisecond
)

// testNetwork is a simulator with one route, to a listener in targetRegion.
type testNetwork struct {
	testing.TB
	simulator *Simulator
	address   string
	target    *net.TCPListener
}

func startNetwork(t testing.TB, roundTrip time.Duration) *testNetwork {
	return startNetworkWithSchedule(t, roundTrip, new(Schedule))
}

func startNetworkWithSchedule(t testing.TB, roundTrip time.Duration, schedule *Schedule) *testNetwork {
	target, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testsupport.RequireSuccess(t, err)
	t.Cleanup(func() { target.Close() })
	simulator := New(roundTrip, schedule, slog.New(slog.DiscardHandler))
	t.Cleanup(simulator.Close)
	route := Route{ListenAddress: "127.0.0.1:0", TargetAddress: target.Addr().String(), Region: targetRegion}
	testsupport.RequireSuccess(t, simulator.Apply([]Route{route}, Cuts{}))
	return &testNetwork{TB: t, simulator: simulator, address: simulator.listeners[route.ListenAddress].Addr().String(), target: target}
}

func (n *testNetwork) register(connection net.Conn, err error) *net.TCPConn {
	n.Helper()
	testsupport.RequireSuccess(n, err)
	n.Cleanup(func() { connection.Close() })
	testsupport.RequireSuccess(n, connection.SetDeadline(time.Now().Add(testTimeout)))
	return connection.(*net.TCPConn)
}

func (n *testNetwork) dialFrom(region int) *net.TCPConn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: GetSourceAddress(region).AsSlice()}}
	return n.register(dialer.Dial("tcp", n.address))
}

func (n *testNetwork) acceptConnection() *net.TCPConn {
	testsupport.RequireSuccess(n, n.target.SetDeadline(time.Now().Add(testTimeout)))
	return n.register(n.target.Accept())
}

func (n *testNetwork) setCut(region int, isCut bool) {
	var cuts Cuts
	cuts.Set(region, targetRegion, isCut)
	testsupport.RequireSuccess(n, n.simulator.Apply(nil, cuts))
}

func (n *testNetwork) sendText(connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	testsupport.RequireSuccess(n, err)
}

func (n *testNetwork) expectText(connection net.Conn, expectedText string) {
	n.Helper()
	actualText := make([]byte, len(expectedText))
	if _, err := io.ReadFull(connection, actualText); err != nil || string(actualText) != expectedText {
		n.Fatalf("err=%v actualText=%q expectedText=%q", err, actualText, expectedText)
	}
}

func (n *testNetwork) expectReadError(connection net.Conn, expectedErr error) {
	n.Helper()
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expectedErr) {
		n.Fatalf("err=%v expectedErr=%v", err, expectedErr)
	}
}

func (n *testNetwork) expectSilence(connection net.Conn) {
	n.Helper()
	testsupport.RequireSuccess(n, connection.SetDeadline(time.Now().Add(silencePeriod)))
	n.expectReadError(connection, os.ErrDeadlineExceeded)
	testsupport.RequireSuccess(n, connection.SetDeadline(time.Now().Add(testTimeout)))
}

func (n *testNetwork) expectNoConnection() {
	n.Helper()
	testsupport.RequireSuccess(n, n.target.SetDeadline(time.Now().Add(silencePeriod)))
	if _, err := n.target.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
		n.Fatalf("accept: err=%v, expected a timeout", err)
	}
}

// The lower bounds hold on any machine, however loaded.
func TestBytesNeverArriveEarly(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	n := startNetwork(t, roundTrip)
	startTime := time.Now()
	client := n.dialFrom(0)
	n.sendText(client, "request")
	server := n.acceptConnection()
	n.expectText(server, "request")
	if elapsed := time.Since(startTime); elapsed < roundTrip*3/2 {
		t.Errorf("first bytes: elapsed=%s, expected a handshake and one direction", elapsed)
	}
	for _, ends := range [][2]net.Conn{{server, client}, {client, server}} {
		startTime = time.Now()
		n.sendText(ends[0], "message")
		n.expectText(ends[1], "message")
		if elapsed := time.Since(startTime); elapsed < roundTrip/2 {
			t.Errorf("elapsed=%s, expected at least %s", elapsed, roundTrip/2)
		}
	}
}

func TestSameRegionHasNoDelayAndNoCut(t *testing.T) {
	n := startNetwork(t, 24*time.Hour)
	n.setCut(0, true)
	n.sendText(n.dialFrom(targetRegion), "local")
	n.expectText(n.acceptConnection(), "local")
}

func TestStreamsStayIntactAcrossCuts(t *testing.T) {
	n := startNetwork(t, 4*time.Millisecond)
	var transfers sync.WaitGroup
	for seed := range uint8(8) {
		client, server := n.dialFrom(0), n.acceptConnection()
		source := rand.NewChaCha8([32]byte{seed})
		expected := make([]byte, 8<<20)
		_, _ = source.Read(expected)
		transfers.Go(func() {
			random := rand.New(source)
			for remaining := expected; len(remaining) > 0; {
				byteCount, err := client.Write(remaining[:min(len(remaining), 1<<random.IntN(20))])
				if err != nil {
					t.Error(err)
					return
				}
				remaining = remaining[byteCount:]
			}
			_ = client.CloseWrite()
		})
		transfers.Go(func() {
			_, _ = io.Copy(server, server)
			_ = server.CloseWrite()
		})
		transfers.Go(func() {
			if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("seed=%d err=%v actualBytes=%d: the echo differs", seed, err, len(actual))
			}
		})
		n.setCut(0, true)
		time.Sleep(10 * time.Millisecond)
		n.setCut(0, false)
	}
	transfers.Wait()
}

func TestCutHoldsBytesEndOfStreamAndResets(t *testing.T) {
	n := startNetwork(t, 2*time.Millisecond)
	closingClient, closingServer := n.dialFrom(0), n.acceptConnection()
	resetClient, resetServer := n.dialFrom(0), n.acceptConnection()
	otherClient, otherServer := n.dialFrom(2), n.acceptConnection()
	n.setCut(0, true)
	n.sendText(closingClient, "held")
	closingClient.Close()
	resetConnection(resetServer)
	n.expectSilence(closingServer)
	n.sendText(resetClient, "unanswered")
	n.expectSilence(resetClient)
	n.sendText(otherClient, "other link")
	n.expectText(otherServer, "other link")

	n.setCut(0, false)
	n.expectText(closingServer, "held")
	n.expectReadError(closingServer, io.EOF)
	n.expectReadError(resetClient, syscall.ECONNRESET)
}

func TestCutStallsNewConnectionsAndForgetsAbandonedOnes(t *testing.T) {
	n := startNetwork(t, 2*time.Millisecond)
	n.setCut(0, true)
	abandoned, waiting := n.dialFrom(0), n.dialFrom(0)
	n.sendText(abandoned, "abandoned")
	testsupport.RequireSuccess(t, abandoned.CloseWrite())
	n.expectReadError(abandoned, io.EOF) // The simulator has released its descriptor.
	n.sendText(waiting, "waiting")
	n.expectSilence(waiting)
	n.expectNoConnection()

	n.setCut(0, false)
	n.expectText(n.acceptConnection(), "waiting")
	n.expectNoConnection()
}

func TestStoppedTargetResetsOnlyOverHealedLink(t *testing.T) {
	n := startNetwork(t, 2*time.Millisecond)
	n.target.Close()
	n.setCut(0, true)
	client := n.dialFrom(0)
	n.expectSilence(client)
	n.setCut(0, false)
	n.expectReadError(client, syscall.ECONNRESET)
}

func TestUnknownSourceIsRefused(t *testing.T) {
	n := startNetwork(t, 0)
	connection, err := net.Dial("tcp", n.address)
	if !errors.Is(err, syscall.ECONNRESET) {
		n.expectReadError(n.register(connection, err), syscall.ECONNRESET)
	}
	n.expectNoConnection()
}

func BenchmarkRoundTrip(b *testing.B) {
	n := startNetwork(b, 80*time.Millisecond)
	client, server := n.dialFrom(0), n.acceptConnection()
	go func() { _, _ = io.Copy(server, server) }()
	var samples []time.Duration
	for b.Loop() {
		startTime := time.Now()
		n.sendText(client, "ping")
		n.expectText(client, "ping")
		samples = append(samples, time.Since(startTime))
	}
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)/2].Seconds()*1000, "p50-ms")
}

func BenchmarkBulkOneConnection(b *testing.B)    { measureWrites(b, 1, 1<<20) }
func BenchmarkBulkEightConnections(b *testing.B) { measureWrites(b, 8, 1<<20) }
func BenchmarkSmallMessages(b *testing.B)        { measureWrites(b, 2000, 600) }

// measureWrites sends b.N messages in turn over the connections, and waits until all have arrived.
func measureWrites(b *testing.B, connectionCount, messageBytes int) {
	const writerCount = 8
	n := startNetwork(b, 80*time.Millisecond)
	clients := make([]*net.TCPConn, connectionCount)
	for index := range clients {
		clients[index] = n.dialFrom(0)
	}
	var readers, writers sync.WaitGroup
	for range clients {
		server, buffer := n.acceptConnection(), make([]byte, max(messageBytes, 4096))
		readers.Go(func() {
			for err := error(nil); err == nil; {
				_, err = server.Read(buffer)
			}
		})
	}
	message := make([]byte, messageBytes)
	b.SetBytes(int64(messageBytes))
	b.ResetTimer()
	for firstIndex := range writerCount {
		writers.Go(func() {
			for index := firstIndex; index < b.N; index += writerCount {
				if _, err := clients[index%connectionCount].Write(message); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	for _, client := range clients {
		testsupport.RequireSuccess(b, client.CloseWrite())
	}
	readers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}
