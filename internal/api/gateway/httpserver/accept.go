package httpserver

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/congestion"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// maxRefusedCount bounds the connections above MaxConnections that are receiving their 503.
	maxRefusedCount  = 256
	acceptRetryDelay = 20 * time.Millisecond
	// The listen backlog is shortBacklogLength while connections are limited, and for shortBacklogPeriod afterwards.
	// A long one would fill with clients that have left, and every new client would time out behind them.
	shortBacklogLength = 128
	shortBacklogPeriod = time.Second
	// maxBacklogLength selects net.core.somaxconn, as net.Listen does.
	maxBacklogLength = math.MaxInt32
)

// Serve accepts connections until Shutdown, which closes listener, and then returns nil.
func (server *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	if isAdded, err := server.addListener(listener); !isAdded {
		return err
	}
	server.startScans.Do(func() { go wait.RunOnTicks(server.ctx, scanInterval, server.scanConnections) })
	backlogTimer := time.AfterFunc(math.MaxInt64, func() { setBacklogLength(listener, maxBacklogLength) })
	defer backlogTimer.Stop()
	wrappedListener := httputil.RetryAccepts(congestion.WrapListener(listener), server.options.Logger)
	for {
		accepted, err := wrappedListener.Accept()
		switch {
		case err == nil:
			server.waitForAdmission(listener, backlogTimer)
			server.startConnection(accepted)
			server.loops.YieldToLoops() // A busy loop gets a time slice for each handshake.
		case server.isShuttingDown.Load():
			return nil
		default:
			return fmt.Errorf("accept HTTP connection: address=%s: %w", listener.Addr(), err)
		}
	}
}

// waitForAdmission lets the kernel drop the SYNs of further clients meanwhile. No other refusal costs less than a hit.
func (server *Server) waitForAdmission(listener net.Listener, backlogTimer *time.Timer) {
	for server.options.AdmitConnection != nil && !server.isShuttingDown.Load() {
		isAdmitted, isLimited := server.options.AdmitConnection()
		if isLimited {
			backlogTimer.Reset(shortBacklogPeriod)
			setBacklogLength(listener, shortBacklogLength)
		}
		if isAdmitted {
			return
		}
		time.Sleep(acceptRetryDelay)
	}
}

// setBacklogLength ignores errors, because only a closed listener causes one.
func setBacklogLength(listener net.Listener, length int) {
	if socket, hasDescriptor := listener.(syscall.Conn); hasDescriptor {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), length) })
		}
	}
}

func (server *Server) addListener(listener net.Listener) (isAdded bool, err error) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.listeners = append(server.listeners, listener)
	if server.isShuttingDown.Load() {
		return false, nil
	}
	server.loops = cmp.Or(server.loops, server.options.Loops)
	if server.loops == nil {
		server.loops, err = eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1, HasSockets: true})
	}
	return err == nil, err
}

func (server *Server) startConnection(accepted net.Conn) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	isRefused := len(server.connections)-server.refusedCount >= server.options.MaxConnections &&
		!server.closeOldestIdleLocked() && !server.stalled.EvictOldest()
	if server.isShuttingDown.Load() || (isRefused && server.refusedCount >= maxRefusedCount) {
		_ = accepted.Close()
		return
	}
	started := newConnection(server, accepted, isRefused)
	server.connections[started] = struct{}{}
	if isRefused {
		server.refusedCount++
	}
	server.openConnections.Add(1)
	if server.options.TLSConfig == nil {
		go started.start()
	} else {
		server.handshakes.Go(started.start)
	}
}
