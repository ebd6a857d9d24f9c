//go:build external

package rpc

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// Each client stands for an encoder that demotes a video of 1 GiB at width 3, and the server for a holder with a slow disk.
func TestConcurrentLargeFragmentsStayWithinMemoryBound(t *testing.T) {
	const encoderCount, fragmentBytes, maxBytes, transferTimeout = 7, 1 << 30 / 3, 2 << 30, 5 * time.Minute
	cluster, exceeded, written := newTestCluster(t), make(chan int64, encoderCount), make(chan struct{})
	defer close(written)
	var receivedBytes atomic.Int64
	cluster.startTransport("server", Options{Handler: func(_ context.Context, request Incoming) ([]byte, error) {
		if totalBytes := receivedBytes.Add(int64(len(request.Body))); totalBytes > maxBytes {
			exceeded <- totalBytes
		}
		<-written
		return nil, nil
	}})
	fragment := make([]byte, fragmentBytes)
	for index := range encoderCount {
		encoder := cluster.startTransport(fmt.Sprintf("encoder-%d", index), Options{})
		sendAsynchronously(encoder, Request{Peer: "server", Class: ClassBulk, Timeout: transferTimeout, Body: fragment})
	}
	var violation error
	select {
	case totalBytes := <-exceeded:
		violation = fmt.Errorf("the holder's handlers have totalBytes=%d, expected at most %d", totalBytes, maxBytes)
	case <-time.After(transferTimeout):
	}
	knownbug.ExpectFailure(t, violation)
}
