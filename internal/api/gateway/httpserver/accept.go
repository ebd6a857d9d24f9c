package httpserver

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// pacedBacklogLength is what the slowest pace accepts well within a client's timeout. A long backlog would fill with
	// connections whose clients have left, and every new one would time out behind them, even after the overload.
	pacedBacklogLength = 32
	// backlogRestoreDelay outlasts the short pauses of an overload.
	backlogRestoreDelay = 2 * time.Second
)

// acceptPacer limits the rate of an overloaded node's new connections, and so of its TLS handshakes. The kernel drops
// the SYNs of the others, which costs the process nothing.
type acceptPacer struct {
	server   *Server
	listener net.Listener
	pacedAt  time.Time // Zero while the backlog has its full length.
}

// waitForNextAccept follows each accepted connection.
func (pacer *acceptPacer) waitForNextAccept() {
	interval := pacer.server.options.GetAcceptInterval()
	switch wasPaced := !pacer.pacedAt.IsZero(); {
	case interval > 0:
		if !wasPaced {
			pacer.setBacklogLength(pacedBacklogLength)
		}
		pacer.pacedAt = time.Now()
		wait.Sleep(pacer.server.ctx, interval)
	case wasPaced && time.Since(pacer.pacedAt) > backlogRestoreDelay:
		pacer.setBacklogLength(math.MaxInt32) // The kernel limits it to net.core.somaxconn.
		pacer.pacedAt = time.Time{}
	}
}

func (pacer *acceptPacer) setBacklogLength(length int) {
	listener, hasSocket := pacer.listener.(syscall.Conn)
	if !hasSocket {
		return
	}
	if socket, err := listener.SyscallConn(); err == nil { // These fail only once the listener is closed.
		_ = socket.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), length) })
	}
}
