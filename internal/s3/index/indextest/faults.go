//go:build external

package indextest

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const socketName = ".s.PGSQL.5432"

// PauseServer stops all processes of the server. Its connections stay open, and new ones get no answer.
func (p *PostgreSQL) PauseServer() {
	testsupport.RequireSuccess(p.t, p.process.Process.Signal(syscall.SIGSTOP))
	// The signal does not interrupt a fork, whose child would be missing from the list and keep answering.
	p.waitUntilStopped(p.process.Process.Pid)
	p.signalChildren(syscall.SIGSTOP)
}

// ResumeServer ends a pause.
func (p *PostgreSQL) ResumeServer() {
	p.signalChildren(syscall.SIGCONT)
	_ = p.process.Process.Signal(syscall.SIGCONT) // It fails only if the server has exited.
}

// signalChildren signals them one by one, because each has a process group of its own.
func (p *PostgreSQL) signalChildren(signal syscall.Signal) {
	for _, childPID := range p.listChildPIDs() {
		_ = syscall.Kill(childPID, signal) // It fails only if the child has exited.
	}
}

func (p *PostgreSQL) listChildPIDs() (childPIDs []int) {
	processes, err := procfs.AllProcs()
	testsupport.RequireSuccess(p.t, err)
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && status.PPID == p.process.Process.Pid {
			childPIDs = append(childPIDs, process.PID)
		}
	}
	return childPIDs
}

// waitUntilStopped also accepts a zombie, which a stopped parent does not reap.
func (p *PostgreSQL) waitUntilStopped(pid int) {
	process, err := procfs.NewProc(pid)
	testsupport.RequireSuccess(p.t, err)
	testsupport.WaitUntil(p.t, 2*time.Minute, fmt.Sprintf("pid=%d has stopped", pid), func() bool {
		status, err := process.Stat()
		testsupport.RequireSuccess(p.t, err)
		return status.State == "T" || status.State == "Z"
	})
}

// Proxy forwards connections to a server, and can cut one client process off from it.
type Proxy struct {
	server *PostgreSQL
	// SocketDirectory is the value of the connection parameter host.
	SocketDirectory string
	// CutPID is the client whose connections stay open without progress, as in a network partition.
	CutPID atomic.Int64
}

// StartProxy starts a proxy that ends with the test.
func (p *PostgreSQL) StartProxy() *Proxy {
	proxy := &Proxy{server: p, SocketDirectory: newPostgreSQL(p.t).directory}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(proxy.SocketDirectory, socketName)})
	testsupport.RequireSuccess(p.t, err)
	p.t.Cleanup(func() { testsupport.RequireSuccess(p.t, listener.Close()) })
	go func() {
		for {
			client, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			go proxy.forwardConnection(client)
		}
	}()
	return proxy
}

func (proxy *Proxy) forwardConnection(client *net.UnixConn) {
	defer client.Close()
	server, err := net.Dial("unix", filepath.Join(proxy.server.directory, socketName))
	if err != nil {
		return
	}
	clientPID := getPeerPID(client)
	forwardBytes := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, interruptibleReader{source, proxy, clientPID}) // Each end sees an error as a close.
	}
	go forwardBytes(server, client)
	forwardBytes(client, server)
}

// getPeerPID returns -1 after an error.
func getPeerPID(connection *net.UnixConn) int64 {
	peerPID := int64(-1)
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			if peer, err := syscall.GetsockoptUcred(int(descriptor), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				peerPID = int64(peer.Pid)
			}
		})
	}
	return peerPID
}

// interruptibleReader withholds bytes, and the end of the stream, while clientPID is cut off.
type interruptibleReader struct {
	source    io.Reader
	proxy     *Proxy
	clientPID int64
}

func (r interruptibleReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	for r.proxy.CutPID.Load() == r.clientPID {
		if !wait.Sleep(r.proxy.server.t.Context(), 10*time.Millisecond) {
			return 0, net.ErrClosed
		}
	}
	return byteCount, err
}
