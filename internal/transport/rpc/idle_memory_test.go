//go:build !race

package rpc

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func measureLiveHeapBytes() int {
	runtime.GC()
	runtime.GC() // The second one empties the pools.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// crypto/tls never shrinks the buffer of its received records, which reaches 40 KB.
func TestIdleConnectionKeepsNoBufferButThatOfTLS(t *testing.T) {
	const clientCount, maxBytesPerEnd = 12, 64 << 10
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	var clients []*Transport
	for index := range clientCount {
		clients = append(clients, cluster.startTransport(fmt.Sprintf("client-%d", index), Options{}))
		testsupport.RequireSuccess(t, callServer(clients[index], nil).Err)
	}
	initialBytes := measureLiveHeapBytes()
	for _, client := range clients {
		for _, bodyBytes := range []int{3000, 9000, 14_000, 1 << 20} {
			testsupport.RequireSuccess(t, callServer(client, make([]byte, bodyBytes)).Err)
		}
		testsupport.RequireSuccess(t, callServer(client, nil).Err)
	}
	if bytesPerEnd := (measureLiveHeapBytes() - initialBytes) / (2 * clientCount); bytesPerEnd > maxBytesPerEnd {
		t.Errorf("bytesPerEnd=%d maxBytesPerEnd=%d", bytesPerEnd, maxBytesPerEnd)
	}
}
