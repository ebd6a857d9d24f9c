//go:build external

package deploy

import (
	"context"
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// See journal/haproxy-keeps-abandoned-verification.md.
func TestHAProxyEndsVerificationWhenItsClientCloses(t *testing.T) {
	t.Parallel()
	verificationPath := mockVideoPath + "/verification"
	clientContext, cancelClient := context.WithTimeout(t.Context(), time.Minute)
	defer cancelClient()
	nodeContext, cancelNode := context.WithCancel(t.Context())
	defer cancelNode()
	proxyURL := newMockSite(t, func(_ string, _ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == verificationPath {
			context.AfterFunc(request.Context(), cancelNode)
			cancelClient()
			<-nodeContext.Done()
		}
	}).startPlainHAProxy(os.DevNull)
	request, err := http.NewRequestWithContext(clientContext, http.MethodGet, proxyURL+verificationPath, nil)
	testcluster.Require(t, err)
	if response, err := http.DefaultClient.Do(request); err == nil {
		_ = response.Body.Close()
		t.Fatalf("status=%d, expected no response", response.StatusCode)
	} else if !errors.Is(err, context.Canceled) {
		t.Fatalf("err=%v, expected a cancellation", err)
	}
	var violation error
	if wait.Sleep(nodeContext, 4*time.Second) {
		violation = errors.New("the node's request is open 4 s after its client has closed")
	}
	knownbug.ExpectFailure(t, violation)
}
