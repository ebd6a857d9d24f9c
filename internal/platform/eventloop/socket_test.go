package eventloop

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func connectSocket(t *testing.T) (*Socket, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testsupport.RequireSuccess(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testsupport.RequireSuccess(t, err)
	accepted, err := listener.AcceptTCP()
	testsupport.RequireSuccess(t, err)
	socket := NewSocket(accepted)
	t.Cleanup(func() { _ = errors.Join(client.Close(), socket.Close()) })
	return socket, client
}

type handlerFunc func(loop *Loop)

func (handle handlerFunc) HandleSocket(loop *Loop) { handle(loop) }

// attachEcho returns the socket's input to its client, and closes it at the end of the stream.
func attachEcho(group *Group, socket *Socket, beforeWatch func()) {
	storage := make([]byte, MaxInlineBytes)
	var unsent []byte
	socket.Attach(group, handlerFunc(func(*Loop) {
		var err error
		for err == nil && socket.IsWritable() {
			var byteCount int
			if len(unsent) == 0 {
				byteCount, err = socket.Receive(storage)
				unsent = storage[:byteCount]
			} else {
				byteCount, err = socket.Send(unsent)
				unsent = unsent[byteCount:]
			}
		}
		if err != nil && !errors.Is(err, ErrWouldBlock) {
			_ = socket.Close()
			return
		}
		beforeWatch()
		socket.Watch()
	}), SocketPeer)
}

func TestSocketLosesNoByteWhileItIsFullAndMovesBetweenLoops(t *testing.T) {
	group := startGroup(t, Options{MaxLoopCount: 2, HasSockets: true})
	socket, client := connectSocket(t)
	attachEcho(group, socket, func() { group.activeCount.Store(uint32(2 - socket.GetLoop().GetIndex())) })
	expected := make([]byte, 32<<20)
	_, _ = rand.Read(expected)
	go func() {
		_, _ = client.Write(expected) // A failure shows in the comparison.
		_ = client.CloseWrite()
	}()
	testsupport.WaitUntil(t, time.Minute, "the send buffer is full", func() bool { return !socket.IsWritable() })
	if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("actualBytes=%d expectedBytes=%d err=%v", len(actual), len(expected), err)
	}
}

func TestEndOfStreamInTheEventOfTheLastBytesIsSeen(t *testing.T) {
	group := startGroup(t, Options{HasSockets: true})
	socket, client := connectSocket(t)
	runAndWait(group.SelectLoop(), func() {
		_, _ = client.Write([]byte("last"))
		_ = client.CloseWrite()
		attachEcho(group, socket, func() {})
	})
	if actual, err := io.ReadAll(client); err != nil || string(actual) != "last" {
		t.Errorf("actual=%q err=%v", actual, err)
	}
}

func TestWaitBetweenPollsDelaysInputButStarvesNoGoroutine(t *testing.T) {
	const interval, exchangeCount = 20 * time.Millisecond, 10
	for _, processorCount := range []int{1, 2} {
		previousCount := runtime.GOMAXPROCS(processorCount)
		group := startGroup(t, Options{HasSockets: true, GetPollInterval: func() time.Duration { return interval }})
		socket, client := connectSocket(t)
		attachEcho(group, socket, func() {})
		startedAt := time.Now()
		for range exchangeCount {
			_, writeErr := client.Write([]byte{1})
			_, readErr := client.Read(make([]byte, 1))
			testsupport.RequireSuccess(t, errors.Join(writeErr, readErr))
		}
		if elapsed := time.Since(startedAt); elapsed < exchangeCount/2*interval {
			t.Errorf("processorCount=%d: elapsed=%v is too short for interval=%v", processorCount, elapsed, interval)
		}
		runtime.GOMAXPROCS(previousCount)
	}
}

func TestBlockingCallsWorkBetweenWatches(t *testing.T) {
	group := startGroup(t, Options{HasSockets: true})
	socket, client := connectSocket(t)
	socket.Attach(group, handlerFunc(func(*Loop) {}), SocketClient)
	input := make([]byte, 8)
	for range 3 {
		testsupport.RequireSuccess(t, socket.SetReadDeadline(time.Now().Add(time.Millisecond)))
		if _, err := socket.Read(input); !errors.Is(err, os.ErrDeadlineExceeded) || socket.isWatched.Load() {
			t.Fatalf("err=%v isWatched=%t", err, socket.isWatched.Load())
		}
		if _, err := socket.Receive(input); !errors.Is(err, ErrWouldBlock) {
			t.Fatalf("err=%v, expected ErrWouldBlock", err)
		}
		_, err := client.Write([]byte{1})
		testsupport.RequireSuccess(t, err)
		socket.Watch()
		testsupport.WaitUntil(t, time.Minute, "the loop reports the earlier input", socket.IsReadable)
		if byteCount, err := socket.Receive(input); byteCount != 1 || socket.blocking != nil {
			t.Fatalf("byteCount=%d err=%v blocking=%v", byteCount, err, socket.blocking)
		}
	}
	testsupport.RequireSuccess(t, socket.SetReadDeadline(time.Time{}))
	time.AfterFunc(time.Millisecond, func() { _ = socket.Close() })
	if _, err := socket.Read(input); err == nil {
		t.Error("Read succeeded after Close")
	}
}

func TestPeerOvertakesABacklogOfClients(t *testing.T) {
	const clientCount = maxEventsPerCall + 20
	group := startGroup(t, Options{HasSockets: true})
	handledKinds := make(chan SocketKind, clientCount+1)
	var clients []net.Conn
	for _, kind := range append(slices.Repeat([]SocketKind{SocketClient}, clientCount), SocketPeer) {
		socket, client := connectSocket(t)
		clients = append(clients, client)
		socket.Attach(group, handlerFunc(func(*Loop) {
			if byteCount, _ := socket.Receive(make([]byte, 2)); byteCount > 0 {
				handledKinds <- kind
			}
		}), kind)
	}
	runAndWait(group.SelectLoop(), func() {
		for _, client := range clients {
			_, _ = client.Write([]byte{1})
			waitUntilAcknowledged(client.(*net.TCPConn))
		}
	})
	if firstKind := <-handledKinds; firstKind != SocketPeer {
		t.Error("a client was handled before the peer")
	}
	for range clientCount {
		<-handledKinds
	}
}

func waitUntilAcknowledged(client *net.TCPConn) {
	for queuedBytes := 1; queuedBytes > 0; runtime.Gosched() {
		_ = NewSocket(client).Control(func(descriptor uintptr) {
			queuedBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		})
	}
}

// The test closes the gate of a parked loop, which is how a scheduler that never polls looks to that loop.
func TestLongTransferWakesAStarvedLoop(t *testing.T) {
	group := startGroup(t, Options{MaxLoopCount: 1, HasSockets: true})
	loop := group.SelectLoop()
	isGateClosed := make(chan struct{})
	socket, client := connectSocket(t)
	attachEcho(group, socket, func() {})
	loop.Post(TaskFunc(func(*Loop) {
		loop.poller.setGateOpen(false)
		loop.poller.isGateOpen = true // The loop does not reopen it.
		close(isGateClosed)
	}))
	<-isGateClosed
	for range 3 {
		testsupport.WaitUntil(t, time.Minute, "the loop is parked", func() bool { return loop.state.Load() == stateParked })
		eventCount := socket.input.eventCount.Load()
		_, err := client.Write([]byte{1})
		testsupport.RequireSuccess(t, err)
		testsupport.WaitUntil(t, time.Minute, "the loop has polled", func() bool {
			group.YieldToStarvedLoops()
			return socket.input.eventCount.Load() > eventCount
		})
	}
}
