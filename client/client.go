// Package client reads and writes videos in a Coralreel cluster.
//
// A video ID carries the size and the root digest of the video, so the client
// does not have to trust the network or any node:
//   - Every chunk is verified against the ID before the caller sees any of it.
//   - An upload succeeds only if the returned ID matches the bytes that were sent.
//
// Any node answers for any video. The client reads from an endpoint that stores
// the video, and spreads other requests over all. It avoids slow machines, fails
// over to another endpoint when one fails or stalls, resumes a download at the
// first missing chunk, and hedges a slow read once.
//
// An ID is also the credential for reading its video, so errors contain only a
// prefix of it.
package client

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/retrybudget"
	"github.com/coralreel/coralreel/internal/core/throttle"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/textinput"
)

const (
	defaultMaxAttempts = 8
	// defaultStallTimeout is twice the time within which a node answers the start of a view.
	defaultStallTimeout = 10 * time.Second
	// fullLinkTimeout bounds the silence of a transfer that waits for a full link between regions.
	// The shipped proxies have the same limit.
	fullLinkTimeout = 10 * time.Minute

	maxIdleConnectionsPerEndpoint = 128
)

// Options configures a Client. The zero value of a field selects its default.
type Options struct {
	// Endpoints are the public URLs of nodes or load balancers, preferably in
	// the caller's region. A missing scheme means https, or http for a loopback
	// host if RootCAs is nil. Reads are routed by video among the endpoints that
	// are spelled like a node's url in the topology.
	Endpoints []string
	// AdminEndpoints are the admin URLs that List uses. By default they are
	// discovered through Endpoints.
	AdminEndpoints []string
	// Token authorizes Upload (upload token), Delete, Block and their reversals (delete token), List (list token), or every
	// method (admin token). Reads never send it.
	Token string
	// DeletesS3Videos lets Delete remove the videos of the S3 gateway with a
	// delete or admin token. Objects that need them become unreadable.
	DeletesS3Videos bool
	// IsBatch marks every read as part of a scan, such as an export. Nodes give
	// it only their spare capacity, count no view, and cache nothing for it. While
	// they refuse viewers, they refuse its new reads too. A refused download
	// then waits for up to an hour, or until its context ends, and uses no attempt.
	IsBatch bool

	// MaxAttempts limits consecutive failed attempts of an operation. Default 8.
	MaxAttempts int
	// HedgeDelay is how long a read waits for response headers before it also
	// asks a second endpoint. By default that is 200 ms, or 10 ms plus three typical
	// latencies if the endpoint does not show that it is working on the read. If it
	// is set, no endpoint that answers within it is avoided as slow.
	HedgeDelay time.Duration
	// StallTimeout starts another attempt if one transfers no byte for this long.
	// Time spent waiting for the caller does not count, nor does the time in which
	// a node confirms that it is storing an upload. Default 10 s.
	StallTimeout time.Duration
	// RootCAs verify the certificates of https endpoints. For nodes under the
	// cluster's CA, fill it from authority/ca.crt. By default the system's apply.
	RootCAs *x509.CertPool
	// Transport sends the requests, and excludes RootCAs. By default the client
	// has a connection pool of its own. Use HTTP/1.1: over HTTP/2, one blocked
	// request can block all others.
	Transport http.RoundTripper
}

// Client is safe for concurrent use. Reuse one, so that connections and the
// knowledge of failed endpoints are reused too.
type Client struct {
	options        Options
	token          atomic.Pointer[string]
	endpoints      *endpointSet
	routes         videoRoutes
	knownEndpoints knownEndpoints
	createdAt      time.Time
	retries        retrybudget.Budget
	viewThrottle   throttle.Throttle
	adminEndpoints *endpointSet          // nil unless configured
	ownedTransport *replaceableTransport // nil if Options.Transport was set
	chunkBuffers   sync.Pool             // of *chunkBuffer
}

type chunkBuffer [videoid.ChunkBytes]byte

// New validates options and returns a client. It sends no request.
func New(options Options) (*Client, error) {
	if options.MaxAttempts < 0 || options.HedgeDelay < 0 || options.StallTimeout < 0 {
		return nil, fmt.Errorf("create client: MaxAttempts=%d, HedgeDelay=%s and StallTimeout=%s must not be negative",
			options.MaxAttempts, options.HedgeDelay, options.StallTimeout)
	}
	if options.RootCAs != nil && options.Transport != nil {
		return nil, errors.New("create client: RootCAs has no effect on a supplied Transport: set only one of them")
	}
	options.MaxAttempts = cmp.Or(options.MaxAttempts, defaultMaxAttempts)
	options.StallTimeout = cmp.Or(options.StallTimeout, defaultStallTimeout)

	c := &Client{options: options, createdAt: time.Now(), chunkBuffers: sync.Pool{New: func() any { return new(chunkBuffer) }}}
	if err := cmp.Or(c.SetToken(options.Token), c.configureEndpoints()); err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	if options.Transport == nil {
		c.ownedTransport = new(replaceableTransport)
		c.ownedTransport.setRootCAs(options.RootCAs)
		c.options.Transport = c.ownedTransport
	}
	return c, nil
}

// getElapsed is the clock of package latency.
func (c *Client) getElapsed() time.Duration { return time.Since(c.createdAt) }

// SetToken replaces Options.Token for later requests. After an error, the previous token stays in use.
func (c *Client) SetToken(token string) error {
	token = textinput.TrimText(token)
	if strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return errors.New("the token contains a space or a character that is not printable ASCII")
	}
	c.token.Store(&token)
	return nil
}

func (c *Client) configureEndpoints() (err error) {
	if c.endpoints, err = c.newEndpointSet(c.options.Endpoints); err != nil {
		return err
	}
	if len(c.options.AdminEndpoints) > 0 {
		c.adminEndpoints, err = c.newEndpointSet(c.options.AdminEndpoints)
		return err
	}
	if len(c.options.Endpoints) == 0 {
		return errNoEndpoint
	}
	return nil
}

// Close closes the client's idle connections. It does not affect operations in
// progress, or a transport that the caller supplied.
func (c *Client) Close() {
	if c.ownedTransport != nil {
		c.ownedTransport.current.Load().CloseIdleConnections()
	}
}
