package httpserver

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func getBacklogLength(t *testing.T, listener net.Listener) (length uint32) {
	raw, err := listener.(*net.TCPListener).SyscallConn()
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		testsupport.RequireSuccess(t, err)
		length = info.Sacked // A listener reports its limit in this field.
	}))
	return length
}

func TestConnectionsWaitForAdmissionBehindAShortBacklog(t *testing.T) {
	var isAdmitted atomic.Bool
	server := New(Options{
		MaxConnections: 10, Logger: slog.New(slog.DiscardHandler), Timeouts: Timeouts{Header: time.Hour},
		AdmitConnection: func() (bool, bool) { return isAdmitted.Load(), !isAdmitted.Load() },
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	initialLength := getBacklogLength(t, listener)
	go func() { _ = server.Serve(listener) }()
	defer func() { testsupport.RequireSuccess(t, server.Shutdown(t.Context())) }()
	for range 2 {
		client, err := net.Dial("tcp", listener.Addr().String())
		testsupport.RequireSuccess(t, err)
		defer client.Close()
	}
	testsupport.WaitUntil(t, time.Minute, "the backlog is short", func() bool {
		return getBacklogLength(t, listener) == shortBacklogLength
	})
	if connectionCount := server.GetConnectionCount(); connectionCount != 0 {
		t.Errorf("connectionCount=%d without admission", connectionCount)
	}
	isAdmitted.Store(true)
	testsupport.WaitUntil(t, time.Minute, "both clients are served, and the backlog is restored", func() bool {
		return server.GetConnectionCount() == 2 && getBacklogLength(t, listener) == initialLength
	})
}
