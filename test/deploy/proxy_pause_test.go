//go:build external

package deploy

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// checkIdleConnectionSurvivesSignal sends the signal with which a reload stops the old process. A paused player's
// connection counts as idle, and the kernel discards the end of its response some minutes after the proxy has closed it.
func (site proxySite) checkIdleConnectionSurvivesSignal(proxyURL string, signal syscall.Signal) error {
	t := site.t
	address := strings.TrimPrefix(proxyURL, "http://")
	connection, err := net.Dial("tcp", address)
	testcluster.Require(t, err)
	defer func() { _ = connection.Close() }()
	request, err := http.NewRequest(http.MethodHead, proxyURL+mockVideoPath, nil)
	testcluster.Require(t, err)
	sendRequest := func() error {
		if err := request.Write(connection); err != nil {
			return err
		}
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	testcluster.Require(t, sendRequest())
	pidText, err := os.ReadFile(filepath.Join(site.directory, "proxy.pid"))
	testcluster.Require(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(pidText)))
	testcluster.Require(t, err)
	testcluster.Require(t, syscall.Kill(pid, signal))
	testcluster.WaitUntil(t, "the listener is closed", func() error {
		if testcluster.CheckListening(address) == nil {
			return errors.New("the proxy accepts connections")
		}
		return nil
	})
	return sendRequest()
}

// See journal/reload-truncates-paused-reads.md.
func TestProxiesKeepIdleConnectionsInAReload(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, func(string, http.ResponseWriter, *http.Request) {})
	site.hasNginxMaster = true
	knownbug.ExpectFailure(t, site.checkIdleConnectionSurvivesSignal(site.startPlainNginx(os.DevNull), syscall.SIGQUIT))
	// HAProxy's threads close their connections a moment after the listener.
	knownbug.ExpectRace(t, site.checkIdleConnectionSurvivesSignal(site.startPlainHAProxy(os.DevNull), syscall.SIGUSR1))
}

// checkSocketOutlastsLastResponse writes more than the socket buffers hold, which fails once the proxy has closed its socket.
func checkSocketOutlastsLastResponse(t *testing.T, proxyURL string) error {
	connection, err := net.Dial("tcp", strings.TrimPrefix(proxyURL, "http://"))
	testcluster.Require(t, err)
	defer func() { _ = connection.Close() }()
	testcluster.Require(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(connection, "GET "+mockVideoPath+" HTTP/1.1\r\nHost: videos\r\nConnection: close\r\n\r\n")
	testcluster.Require(t, err)
	if response, err := io.ReadAll(connection); err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 200") {
		t.Fatalf("response=%q err=%v", response, err)
	}
	_, err = connection.Write(make([]byte, 64<<20))
	return err
}

func TestProxiesKeepASocketAfterItsLastResponse(t *testing.T) {
	t.Parallel()
	site := newMockSite(t, func(string, http.ResponseWriter, *http.Request) {})
	testcluster.Require(t, checkSocketOutlastsLastResponse(t, site.startPlainNginx(os.DevNull)))
	knownbug.ExpectFailure(t, checkSocketOutlastsLastResponse(t, site.startPlainHAProxy(os.DevNull)))
}
