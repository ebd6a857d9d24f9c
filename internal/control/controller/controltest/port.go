package controltest

import (
	"errors"
	"fmt"
	"runtime"
	"syscall"
	"testing"
)

// reserveAddress returns a loopback address that stays assigned to the test while its process restarts.
// It binds a socket that never listens. On Linux the kernel then gives the port to nobody
// else, while a listener with SO_REUSEADDR, which Go sets, can still use it. Other systems refuse
// that listener, so there the socket is closed at once.
func reserveAddress(t *testing.T) string {
	t.Helper()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	if runtime.GOOS == "linux" {
		t.Cleanup(func() { _ = syscall.Close(socket) })
	} else {
		defer func() { _ = syscall.Close(socket) }()
	}
	err = errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}),
	)
	if err != nil {
		t.Fatal(err)
	}
	address, err := syscall.Getsockname(socket)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port)
}
