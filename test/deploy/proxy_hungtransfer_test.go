//go:build external

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// sendFirstByte begins a response of two bytes.
func sendFirstByte(writer http.ResponseWriter) {
	writer.Header().Set("Content-Length", "2")
	_, _ = io.WriteString(writer, "a")
	_ = http.NewResponseController(writer).Flush() // The client reports a failure.
}

// A player resumes with Range only after its response has ended. HAProxy's own timeout is 10 minutes.
func TestProxiesEndADownloadWhoseNodeHangs(t *testing.T) {
	t.Parallel()
	for backend, startProxy := range map[string]func(proxySite, ...string) string{
		"reads": proxySite.startPlainHAProxy, "isolated": proxySite.startPlainHAProxy, "other_regions": proxySite.startPlainNginx,
	} {
		t.Run(backend, func(t *testing.T) {
			t.Parallel()
			nodes := &hangingNodes{t: t}
			proxy := newMockSite(t, func(nodeName string, writer http.ResponseWriter, request *http.Request) {
				isRead := request.URL.Path == mockVideoPath
				if backend == "isolated" && request.URL.Path == "/healthz/regions" || backend == "other_regions" && isRead && nodeName != "central-0" {
					writer.WriteHeader(http.StatusServiceUnavailable)
				} else if isRead {
					nodes.hungNodeName.Store(&nodeName)
					sendFirstByte(writer)
				}
				nodes.blockIfHung(nodeName)
			}).startObservedProxy(startProxy, noMoves...)
			response, err := (&http.Client{Timeout: 2 * time.Minute}).Get(proxy.url + mockVideoPath)
			testcluster.Require(t, err)
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); response.StatusCode != http.StatusOK || string(body) != "a" || err == nil || os.IsTimeout(err) {
				t.Errorf("status=%d body=%q err=%v, expected a truncated response", response.StatusCode, body, err)
			}
		})
	}
}

// Each response is silent for longer than a hung node keeps its downloads.
func TestHAProxyKeepsASilentDownloadOnANodeThatIsNotHung(t *testing.T) {
	t.Parallel()
	const silence = 16 * time.Second
	for _, state := range []string{"healthy", "draining", "stopping"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
				for name := range site.nodeAddresses {
					site.nodeAddresses[name] = startSlowNode(t, state, silence).Addr().String()
				}
				return checkVideo(site.startObservedProxy(proxySite.startPlainHAProxy).url, testcluster.Video{ID: "A", Content: []byte("ab")})
			})
		})
	}
}

// startSlowNode returns a node that enters state at its first read, and sends that read's last byte after silence.
func startSlowNode(t *testing.T, state string, silence time.Duration) net.Listener {
	var isDraining atomic.Bool
	var refusalCount atomic.Int64
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/v1/") {
			isDraining.Store(state != "healthy")
			sendFirstByte(writer)
			wait.Sleep(t.Context(), silence)
			_, _ = io.WriteString(writer, "b")
		} else if isDraining.Load() {
			if writer.WriteHeader(http.StatusServiceUnavailable); state == "stopping" && refusalCount.Add(1) == 5 {
				go func() { _ = server.Config.Shutdown(t.Context()) }()
			}
		}
	})
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener
}

// Every local user can reach the relay's socket.
func TestHAProxyRelayAcceptsNoOtherAdministration(t *testing.T) {
	t.Parallel()
	nodes := &hangingNodes{t: t}
	nodes.hungNodeName.Store(new("east-0"))
	site := newMockSite(t, func(nodeName string, _ http.ResponseWriter, _ *http.Request) { nodes.blockIfHung(nodeName) })
	relayAddress := site.allocateAddress()
	site.startPlainHAProxy("listen checks\n", "listen checks\n    bind "+relayAddress+"\n", " 30000:", " 10000:")
	checkStatus := func(method, form string, expectedStatus int) error {
		request, err := http.NewRequest(method, "http://"+relayAddress+"/", strings.NewReader(form))
		testcluster.Require(t, err)
		response, err := http.DefaultTransport.RoundTrip(request)
		testcluster.Require(t, err)
		if response.StatusCode != expectedStatus {
			err = fmt.Errorf("form=%q status=%d expectedStatus=%d", form, response.StatusCode, expectedStatus)
		}
		return errors.Join(err, response.Body.Close())
	}
	const validForm = "action=shutdown&b=reads&s=east-0"
	testcluster.WaitUntil(t, "the relay ends the hung node's reads", func() error { return checkStatus(http.MethodPost, validForm, http.StatusSeeOther) })
	testcluster.Require(t, checkStatus(http.MethodGet, "", http.StatusForbidden))
	for _, form := range []string{
		"", "action=shutdown&b=reads&s=absent", "action=maint&b=reads&s=east-0", "action=shutdown&b=writes&s=east-0",
		validForm + "&s=east-1", validForm + "\n&s=east-1", validForm + "\x00&s=east-1",
	} {
		testcluster.Require(t, checkStatus(http.MethodPost, form, http.StatusForbidden))
	}
}
