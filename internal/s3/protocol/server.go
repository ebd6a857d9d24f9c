// Package protocol serves the S3 API, which docs/s3.md describes. The library versitygw parses, authenticates and
// authorizes requests, and calls objectBackend, which keeps names in package index and bytes in package extents.
//
// Invariants:
//   - A body reaches the index only after its io.EOF, which openContent returns only for a whole, verified body.
//   - Strings of a request alias a buffer that fasthttp reuses, so nothing retains them. The index copies its arguments.
//   - An option that the gateway does not apply is refused with NotImplemented.
package protocol

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/s3/index"
)

const (
	// Region is the region that the gateway reports. It accepts signatures for any.
	Region = "us-east-1"
	// HealthPath answers 200 while the gateway can serve reads. No bucket name starts with an underscore.
	HealthPath = "/_health"
)

// Options configure a Server. All but Domain, TrustedProxies and TLSConfig are required.
type Options struct {
	Index          *index.Index
	Extents        *extents.Store
	RootAccessKey  string
	RootSecret     string
	MinPartBytes   int64
	MaxConnections int
	// Domain, in lower case, enables addresses of the form BUCKET.DOMAIN.
	Domain string
	// TrustedProxies report their clients in X-Forwarded-For and X-Forwarded-Proto, and every other peer is a client.
	// If it is nil rather than empty, the address and the transport of every client are unknown.
	TrustedProxies []netip.Prefix
	// GetReadURLKey returns the key that signs the private URLs of redirects, or "" if there is none.
	GetReadURLKey func() string
	TLSConfig     *tls.Config
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Server serves the S3 API on one address.
type Server struct {
	http     *fasthttp.Server
	backend  *objectBackend
	accounts auth.IAMService
	router   atomic.Pointer[router]
	metrics  *requestMetrics
	// idleTimeout bounds each read from a connection, and the whole header of a request.
	idleTimeout        time.Duration
	isDraining         atomic.Bool
	isStoreUnreachable atomic.Bool
	// connections has a unit for each of MaxConnections.
	connections *semaphore.Weighted
}

// NewServer returns a Server that is ready to Serve.
func NewServer(options Options) (*Server, error) {
	s := &Server{
		backend:     newObjectBackend(options),
		accounts:    access.Accounts{Index: options.Index, RootAccessKey: options.RootAccessKey},
		metrics:     newRequestMetrics(options.Registerer),
		idleTimeout: defaultIdleTimeout,
	}
	app, err := s.replaceRouter(options.RootSecret)
	if err != nil {
		return nil, err
	}
	s.configureHTTP(app.Server())
	return s, nil
}

// router is an instance of the library, whose root key cannot change.
type router struct {
	root         middlewares.RootUserConfig
	serveRequest fasthttp.RequestHandler
}

// SetRootSecret applies to later requests, on every connection.
func (s *Server) SetRootSecret(secret string) error {
	_, err := s.replaceRouter(secret)
	return err
}

func (s *Server) replaceRouter(rootSecret string) (*fiber.App, error) {
	options := s.backend.Options
	root := middlewares.RootUserConfig{Access: options.RootAccessKey, Secret: rootSecret}
	api, err := s3api.New(s.backend, root, Region, s.accounts, nil, nil, nil, s.metrics,
		s3api.WithQuiet(),
		s3api.WithKeepAlive(),
		s3api.WithAllowAnyRegion(),
		s3api.WithDisableACL(),
		s3api.WithListBucketsScope(auth.ListBucketsScopeAccessible),
		s3api.WithConcurrencyLimiter(options.MaxConnections, options.MaxConnections),
		s3api.WithMiddleware("/", s.serveRequest))
	if err != nil {
		return nil, err
	}
	app := getApp(api)
	addGetObjectShortcut(app)
	s.replaceDeleteObjectsRoute(app, api.Router.Ctrl.DeleteObjects, root)
	s.router.Store(&router{root, app.Handler()})
	return app, nil
}

// serveRequest wraps every request. The body of a download is sent after it returns.
func (s *Server) serveRequest(c fiber.Ctx) error {
	startedAt := time.Now()
	joinListHeaders(&c.Request().Header)
	wrapRawBody(c.RequestCtx())
	hostBucket := findHostBucket(c.RequestCtx(), s.backend.Domain)
	if hostBucket != "" {
		moveBucketToPath(c, hostBucket)
	}
	err := s.routeRequest(c)
	if probe := getBodyProbe(c.RequestCtx()); probe != nil && probe.wasRead {
		return nil // The response is discarded, and the request runs again.
	}
	if hostBucket != "" {
		removeBucketFromLocation(c, hostBucket)
	}
	reportStalledBody(c.RequestCtx())
	correctLastPage(c)
	decodeDeniedResources(c.RequestCtx())
	restrictContent(&c.Response().Header)
	setLinger(c.RequestCtx())
	s.backend.auditResponse(c)
	s.metrics.recordRequest(c, time.Since(startedAt))
	return err
}

// routeRequest serves the requests that the library lacks, and passes the others to it.
func (s *Server) routeRequest(c fiber.Ctx) error {
	uri := c.Request().URI()
	path := string(uri.PathOriginal())
	bucketName, key := splitEscapedPath(path)
	switch {
	case strings.HasPrefix(path, access.ReadPathPrefix):
		return s.runOperation(c, "SignedRead", func() error { return s.serveSignedRead(c, path) })
	case path == HealthPath:
		return s.runOperation(c, "Health", func() error { return s.checkHealth(c) })
	case bucketName != "" && key == "" && uri.QueryArgs().Has("lifecycle") && c.Method() != http.MethodOptions:
		return s.runOperation(c, "BucketLifecycle", func() error { return s.serveLifecycle(c, bucketName) })
	}
	return c.Next()
}

// runOperation answers an error of serve as the library answers its own.
func (s *Server) runOperation(c fiber.Ctx, operation string, serve func() error) error {
	setOperation(c, operation)
	err := s.backend.convertError(serve())
	if err == nil {
		return nil
	}
	c.Set("Cache-Control", "no-store")
	fail := func(fiber.Ctx) (*controllers.Response, error) { return &controllers.Response{}, err }
	return controllers.ProcessController(c, fail, operation, &controllers.Services{})
}
