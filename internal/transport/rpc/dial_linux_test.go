package rpc

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestOnlyCrossRegionBulkSocketSelectsBBR(t *testing.T) {
	transport := newTestCluster(t).startTransport("client", Options{})
	listener := listenOnLoopback(t)
	defer listener.Close()
	raw, err := new(net.Dialer).DialContext(context.Background(), "tcp", listener.Addr().String())
	testsupport.RequireSuccess(t, err)
	defer raw.Close()
	subject, err := newSocket(raw.(*net.TCPConn), transport)
	testsupport.RequireSuccess(t, err)
	var descriptor int
	testsupport.RequireSuccess(t, subject.Control(func(value uintptr) { descriptor = int(value) }))
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		t.Skipf("the kernel has no BBR: %v", err)
	}
	testsupport.RequireSuccess(t, unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	for _, expected := range []string{"reno", "bbr"} {
		subject.tuneForBulk()
		if actual, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || actual != expected {
			t.Errorf("isCrossRegion=%t: algorithm=%q expectedAlgorithm=%q err=%v", subject.isCrossRegion.Load(), actual, expected, err)
		}
		subject.markCrossRegion()
	}
}
