package client

import (
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// startSchemeServers returns a wrong and a right URL of a node with TLS, and then of one without.
func startSchemeServers(t *testing.T) (endpoints []string, rootCAs *x509.CertPool) {
	acceptRequest := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
	secure, plain := httptest.NewTLSServer(acceptRequest), httptest.NewServer(acceptRequest)
	refusing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httputil.WriteProblem(writer, http.StatusBadRequest, "this port serves HTTPS: use an https:// URL")
	}))
	for _, server := range []*httptest.Server{secure, plain, refusing} {
		t.Cleanup(server.Close)
	}
	rootCAs = x509.NewCertPool()
	rootCAs.AddCert(secure.Certificate())
	return []string{refusing.URL, secure.URL, "https://" + plain.Listener.Addr().String(), plain.URL}, rootCAs
}

func TestWrongSchemeUsesNoAttempt(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	endpoints, rootCAs := startSchemeServers(t)
	for range 20 { // Each client has its own order, and knows of no failure.
		if err := newTestClient(t, endpoints, Options{RootCAs: rootCAs, MaxAttempts: 1}).Delete(t.Context(), id.String()); err != nil {
			t.Fatal(err)
		}
		if _, err := newTestClient(t, endpoints, Options{RootCAs: rootCAs, MaxAttempts: 1}).Stat(t.Context(), id.String()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWrongSchemeOfEveryEndpointIsReported(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	endpoints, _ := startSchemeServers(t)
	err := newTestClient(t, endpoints[:1], Options{}).Delete(t.Context(), id.String())
	statusError, isStatus := errors.AsType[*StatusError](err)
	if !isStatus || statusError.StatusCode != http.StatusBadRequest || errors.Is(err, ErrUnavailable) {
		t.Errorf("err=%v, expected a permanent error with status 400", err)
	}
}
