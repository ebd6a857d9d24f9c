//go:build external

package deploy

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// If each check that times out began another handshake, those of a large region would delay each other forever.
func TestHAProxyLimitsTheHandshakesOfHealthChecks(t *testing.T) {
	t.Parallel()
	const connectTimeout = 5 * time.Second
	var handshakeCount atomic.Int64
	site := newProxySite(t, testcluster.New(t, testcluster.Options{})).withTLSMockNodes(func(nodeName string) {
		if nodeName == routedNodeName {
			handshakeCount.Add(1)
			<-t.Context().Done()
		}
	}, func(string, http.ResponseWriter, *http.Request) {})
	startTime := time.Now()
	// Two threads can each take a server's last connection, because HAProxy 2.6 checks maxconn without a lock.
	site.startHAProxy(slices.Concat(singleThread, []string{" ssl crt", " #", "verify required", "verify none #"})...)
	waitUntilAtLeast(t, &handshakeCount, 3)
	if duration := time.Since(startTime); duration < connectTimeout {
		t.Errorf("a third handshake began after duration=%s, beside two others", duration)
	}
}
