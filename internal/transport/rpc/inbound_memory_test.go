//go:build external

package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

// Each client stands for an encoder that demotes a video of 1 GiB at width 3, and the server for a holder with a slow disk.
func TestConcurrentLargeFragmentsStayWithinMemoryBound(t *testing.T) {
	const encoderCount, fragmentBytes, maxBytes, transferTimeout = 7, 1 << 30 / 3, 2 << 30, 5 * time.Minute
	cluster, totals, written := newTestCluster(t), make(chan int64, encoderCount), make(chan struct{})
	defer close(written)
	var receivedBytes atomic.Int64
	cluster.startTransport("server", Options{Handler: func(_ context.Context, request Incoming) ([]byte, error) {
		totals <- receivedBytes.Add(int64(len(request.Body)))
		<-written
		return nil, nil
	}})
	fragment, failures := make([]byte, fragmentBytes), make(chan error, encoderCount)
	for index := range encoderCount {
		encoder := cluster.startTransport(fmt.Sprintf("encoder-%d", index), Options{})
		encoder.Send(Request{Peer: "server", Class: ClassBulk, Timeout: transferTimeout, Body: fragment}, func(response Response) { failures <- response.Err })
	}
	for range encoderCount {
		select {
		case totalBytes := <-totals:
			if totalBytes > maxBytes {
				t.Errorf("the holder's handlers have totalBytes=%d, expected at most %d", totalBytes, maxBytes)
			}
		case err := <-failures:
			if !errors.Is(err, ErrQueueFull) {
				t.Errorf("err=%v, expected ErrQueueFull", err)
			}
		}
	}
	if receivedBytes.Load() == 0 {
		t.Error("the holder has refused every fragment")
	}
}
