package congestion

import (
	"net"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestOnlyDistantConnectionsKeepBBR(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	testsupport.RequireSuccess(t, err)
	if !setAlgorithm(socket, localAlgorithm) || WrapListener(listener) != listener {
		t.Fatal("a listener without BBR was wrapped")
	}
	if !setAlgorithm(socket, pacedAlgorithm) {
		t.Skip("the kernel does not allow BBR")
	}
	wrapped := WrapListener(listener).(restoringListener)
	for _, wrapped.minRoundTrip = range []time.Duration{time.Hour, 0} {
		client, err := net.Dial("tcp", listener.Addr().String())
		testsupport.RequireSuccess(t, err)
		defer client.Close()
		accepted, err := wrapped.Accept()
		testsupport.RequireSuccess(t, err)
		defer accepted.Close()
		socket, err := accepted.(*net.TCPConn).SyscallConn()
		testsupport.RequireSuccess(t, err)
		if IsPaced(socket) != (wrapped.minRoundTrip == 0) {
			t.Errorf("minRoundTrip=%v isPaced=%t", wrapped.minRoundTrip, IsPaced(socket))
		}
	}
}
