package rpc

import (
	"context"
	"fmt"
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

// startCallLoop returns a function that makes callCount calls, of which inFlightCount are outstanding at a time.
func startCallLoop(t testing.TB, responseBytes int) (runCalls func(callCount, inFlightCount int)) {
	cluster := newTestCluster(t)
	request, payload := Request{Timeout: testTimeout, Body: make([]byte, 100)}, make([]byte, responseBytes)
	cluster.startTransport("server", Options{Handler: func(_ context.Context, incoming Incoming) ([]byte, error) {
		incoming.Owner.Release()
		return payload, nil
	}})
	server := cluster.startTransport("client", Options{}).GetPeer("server")
	errs := make(chan error, maxCallCount)
	done := func(response Response) {
		response.Owner.Release()
		errs <- response.Err
	}
	runCalls = func(callCount, inFlightCount int) {
		for index := range callCount + inFlightCount {
			if index >= inFlightCount {
				if err := <-errs; err != nil {
					t.Fatal(err)
				}
			}
			if index < callCount {
				server.Send(request, done)
			}
		}
	}
	runCalls(1, 1)
	return runCalls
}

// BenchmarkCall reports the CPU time of client and server, which share one process and so have warm
// caches. journal/wake-ups.md has the budget of a call, and journal/transport.md the figures for separate processes.
func BenchmarkCall(b *testing.B) {
	for _, load := range []struct{ responseBytes, inFlightCount int }{{600, 1}, {600, 64}, {8300, 1}, {256 << 10, 4}, {1 << 20, 4}} {
		b.Run(fmt.Sprintf("bytes=%d/calls=%d", load.responseBytes, load.inFlightCount), func(b *testing.B) {
			runCalls := startCallLoop(b, load.responseBytes)
			b.SetBytes(int64(load.responseBytes))
			b.ReportAllocs()
			b.ResetTimer()
			initialCPUTime := readCPUTime(b)
			runCalls(b.N, load.inFlightCount)
			b.ReportMetric(float64(readCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
