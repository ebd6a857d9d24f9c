//go:build external

package deploy

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// If each check that times out began another handshake, those of a large region would delay each other forever.
func TestHAProxyLimitsTheHandshakesOfHealthChecks(t *testing.T) {
	t.Parallel()
	const connectTimeout = 5 * time.Second
	var handshakeCount atomic.Int64
	site := newTLSMockSite(t, func(nodeName string) {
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

// Each check costs HAProxy about 0.2 ms of CPU time, so 800 nodes at maxChecksPerSecond would take a third of a core.
func TestHAProxyChecksANodeAtMostTwiceASecond(t *testing.T) {
	t.Parallel()
	const maxChecksPerSecond, roundCheckCount = 2, 12
	var checkCount atomic.Int64
	newMockSite(t, func(nodeName string, _ http.ResponseWriter, _ *http.Request) {
		if nodeName == routedNodeName {
			checkCount.Add(1)
		}
	}).startPlainHAProxy()
	// A busy machine only lowers the rate, so the fastest round counts.
	var checksPerSecond float64
	for deadline := time.Now().Add(time.Minute); checksPerSecond <= maxChecksPerSecond && time.Now().Before(deadline); {
		startTime := time.Now()
		waitUntilAtLeast(t, &checkCount, checkCount.Load()+roundCheckCount)
		checksPerSecond = roundCheckCount / time.Since(startTime).Seconds()
	}
	var violation error
	if checksPerSecond > maxChecksPerSecond {
		violation = fmt.Errorf("checksPerSecond=%.1f", checksPerSecond)
	}
	knownbug.ExpectFailure(t, violation)
}
