package micro

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/secrets"
)

type adapter struct {
	net.Conn
	isDetached    bool
	input, output bytes.Buffer
}

func (a *adapter) Read(p []byte) (int, error) {
	if !a.isDetached {
		return a.Conn.Read(p)
	}
	if a.input.Len() == 0 {
		return 0, unix.EAGAIN
	}
	return a.input.Read(p)
}

func (a *adapter) Write(p []byte) (int, error) {
	if !a.isDetached {
		return a.Conn.Write(p)
	}
	return a.output.Write(p)
}

func loadCredentials(t testing.TB) *secrets.Credentials {
	directory := t.TempDir()
	authority, _ := secrets.CreateAuthority(filepath.Join(directory, "a"))
	authority.IssueCredentials("n", filepath.Join(directory, "c"))
	credentials, err := secrets.LoadCredentials(filepath.Join(directory, "c"))
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

func connectPair(t testing.TB) (client, server *tls.Conn, clientSide, serverSide *adapter) {
	credentials := loadCredentials(t)
	left, right := net.Pipe()
	clientSide, serverSide = &adapter{Conn: left}, &adapter{Conn: right}
	config := credentials.NewServerTLSConfig()
	client, server = tls.Client(clientSide, credentials.NewClientTLSConfig("n")), tls.Server(serverSide, config)
	done := make(chan error)
	go func() { _, err := server.Write([]byte{1}); done <- err }()
	_, err := io.ReadFull(client, make([]byte, 1))
	if err := errors.Join(err, <-done); err != nil {
		t.Fatal(err)
	}
	clientSide.isDetached, serverSide.isDetached = true, true
	return
}

func TestHandshakeErrorIsPermanent(t *testing.T) {
	side := &adapter{isDetached: true}
	server := tls.Server(side, loadCredentials(t).NewServerTLSConfig())
	first := server.Handshake()
	side.input.WriteString("more bytes")
	t.Logf("first=%v second=%v unreadBytes=%d", first, server.Handshake(), side.input.Len())
}

func TestRecordsSurviveEAGAINAtEveryByte(t *testing.T) {
	client, server, clientSide, serverSide := connectPair(t)
	expected := make([]byte, 100_000)
	rand.Read(expected)
	client.Write(expected)
	var actual []byte
	buffer := make([]byte, 1<<16)
	for _, value := range clientSide.output.Bytes() {
		serverSide.input.WriteByte(value)
		count, err := server.Read(buffer)
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			t.Fatal(err)
		}
		actual = append(actual, buffer[:count]...)
	}
	if !bytes.Equal(actual, expected) {
		t.Fatal("wrong bytes")
	}
}

func BenchmarkTLSBothSides(b *testing.B) {
	for name, size := range map[string]int{"128": 128, "8300": 8300, "64K": 64 << 10, "256K": 256 << 10} {
		b.Run(name, func(b *testing.B) {
			client, server, clientSide, serverSide := connectPair(b)
			data, buffer := make([]byte, size), make([]byte, 1<<16)
			b.ReportAllocs()
			for b.Loop() {
				client.Write(data)
				clientSide.output, serverSide.input = serverSide.input, clientSide.output
				for {
					if _, err := server.Read(buffer); err != nil {
						break
					}
				}
			}
		})
	}
}

// An ext4 file: the cost of a hit, and what a miss costs and starts.
func TestPageCache(t *testing.T) {
	file, _ := os.Create(filepath.Join(t.TempDir(), "f"))
	file.Write(make([]byte, 512<<20))
	file.Sync()
	descriptor, buffer := int(file.Fd()), make([]byte, 600)
	unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM)
	measure := func(name string, read func(offset int64) bool) {
		var times []time.Duration
		hitCount := 0
		for index := range int64(8000) {
			startedAt := time.Now()
			if read(index * 7919 % 8000 << 16) {
				hitCount++
			}
			times = append(times, time.Since(startedAt))
		}
		slices.Sort(times)
		t.Logf("%s hits=%d p50=%v p99=%v max=%v", name, hitCount, times[4000], times[7920], times[7999])
	}
	noWait := func(offset int64) bool {
		_, err := unix.Preadv2(descriptor, [][]byte{buffer}, offset, unix.RWF_NOWAIT)
		return err == nil
	}
	probe := func(offset int64) bool {
		var stats unix.Cachestat_t
		return unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(offset), Len: 600}, &stats, 0) == nil && stats.Cache == 1 && noWait(offset)
	}
	measure("cached nowait", noWait)
	measure("cached probe+nowait", probe)
	unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
	measure("uncached probe", probe)
	measure("uncached nowait", noWait)
}

// A loop that waits on a channel and one runtime timer lets a bubble's clock advance.
func TestLoopInBubble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wake, timer, startedAt := make(chan struct{}, 1), time.NewTimer(time.Hour), time.Now()
		time.AfterFunc(time.Minute, func() { wake <- struct{}{} })
		for range 2 {
			select {
			case <-wake:
			case <-timer.C:
			}
			t.Log(time.Since(startedAt))
		}
	})
}
