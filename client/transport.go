package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"sync/atomic"
	"time"
)

// replaceableTransport is the transport that a client owns. The trust of an http.Transport cannot change.
type replaceableTransport struct {
	current atomic.Pointer[http.Transport]
	rootCAs atomic.Pointer[x509.CertPool]
}

func (t *replaceableTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.current.Load().RoundTrip(request)
}

func (t *replaceableTransport) setRootCAs(rootCAs *x509.CertPool) {
	if t.rootCAs.Swap(rootCAs).Equal(rootCAs) && t.current.Load() != nil {
		return
	}
	if previous := t.current.Swap(newTransport(rootCAs)); previous != nil {
		previous.CloseIdleConnections()
	}
}

// SetRootCAs replaces Options.RootCAs. If they differ, later requests use new connections.
func (c *Client) SetRootCAs(rootCAs *x509.CertPool) error {
	if c.ownedTransport == nil {
		return errors.New("RootCAs has no effect on a supplied Transport")
	}
	c.ownedTransport.setRootCAs(rootCAs)
	return nil
}

// newTransport gives each request a connection of its own, which ends with a canceled request.
func newTransport(rootCAs *x509.CertPool) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		TLSClientConfig:       &tls.Config{RootCAs: rootCAs},
		Protocols:             &protocols,
		DisableCompression:    true,
		MaxIdleConnsPerHost:   maxIdleConnectionsPerEndpoint,
		IdleConnTimeout:       time.Minute,
		TLSHandshakeTimeout:   defaultStallTimeout,
		ExpectContinueTimeout: time.Second,
	}
}
