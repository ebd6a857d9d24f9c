package rpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func readCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	testsupport.RequireSuccess(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall reports the CPU time of client and server, which share one process and so have warm
// caches. journal/transport.md has the figures for separate processes.
func BenchmarkCall(b *testing.B) {
	for _, load := range []struct{ responseBytes, callerCount int }{{600, 1}, {600, 64}, {256 << 10, 4}, {4 << 20, 4}} {
		b.Run(fmt.Sprintf("bytes=%d/callers=%d", load.responseBytes, load.callerCount), func(b *testing.B) {
			cluster := newTestCluster(b)
			requestBody, responseBody := make([]byte, 100), make([]byte, load.responseBytes)
			cluster.startTransport("server", Options{Handler: func(context.Context, Incoming) ([]byte, error) { return responseBody, nil }})
			client := cluster.startTransport("client", Options{})
			testsupport.RequireSuccess(b, callServer(client, requestBody).Err)
			b.SetBytes(int64(load.responseBytes))
			b.ReportAllocs()
			b.ResetTimer()
			initialCPUTime := readCPUTime(b)
			var startedCount atomic.Int64
			var callers sync.WaitGroup
			for range load.callerCount {
				callers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if err := callServer(client, requestBody).Err; err != nil {
							b.Error(err)
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(readCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
