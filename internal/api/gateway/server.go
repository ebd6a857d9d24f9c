// Package gateway serves the public video API, which docs/api.md describes, over a Backend.
//
// Invariants:
//   - An ID reaches the Backend only after its MAC is verified, so 404 needs no I/O.
//   - A read sends its header only once its first chunk is in memory. A later failure closes the
//     connection short of Content-Length.
//   - A stalled client pins no chunk and no read-ahead.
//   - The Backend sees io.EOF only at the end of a complete upload that passed every check.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/api/gateway/accesslog"
	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/heat"
	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/read"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	defaultMaxUploadBytes = 256 << 20
	defaultMaxConnections = 10_000
	// backendTimeout keeps a 503 within 5 s.
	backendTimeout = 4500 * time.Millisecond
)

// Options configure a Server. Backend, Signer and the two token checks are required.
type Options struct {
	Backend Backend
	Signer  *videoid.Signer
	// IsUploadToken authorizes uploads and upload URLs; IsAdminToken authorizes every request.
	IsUploadToken, IsAdminToken func(token string) bool
	// IsDeleteToken authorizes deletes. IsGatewayToken authorizes uploads, demotions and deletes of the videos
	// of coralreel-s3. Both default to IsAdminToken.
	IsDeleteToken, IsGatewayToken func(token string) bool
	// IsListToken authorizes discovery, verifications and confirmations, which an export needs. It defaults to IsAdminToken.
	IsListToken func(token string) bool
	// DemoteVideo moves a video to the cold tier, unless it is pinned. If it is nil, that path does not exist.
	DemoteVideo func(ctx context.Context, id videoid.ID) error
	// ConfirmNotDeleted fails unless a read quorum has no tombstone of a video. If it is nil, that path does not exist.
	ConfirmNotDeleted func(ctx context.Context, id videoid.ID) error
	// Visibility serves blocks and restores. If it is nil, their paths do not exist, and DeleteRetention must be 0.
	Visibility Visibility
	// DeleteRetention is the time for which a deleted video can be restored.
	DeleteRetention time.Duration
	// GetUploadURLKeys returns the keys of upload URLs, the one that signs first. By default there are none, and
	// upload URLs are neither issued nor accepted.
	GetUploadURLKeys func() [][]byte
	// Uploads serves resumable uploads. If it is nil, their paths do not exist.
	Uploads ResumableUploads
	// GetReadURLKeys returns the keys of private URLs, the one that signs first. By default there are none.
	GetReadURLKeys func() []string
	// GetDiscovery returns the JSON body of GET /v1/discovery. If it is nil, that path does not exist.
	GetDiscovery func() any
	// GetMap returns the current cluster map. If it is nil, routing.Path does not exist.
	GetMap func() *clustermap.Map
	// Steering ranks the nodes of play URLs and redirects. If it is nil, neither exists.
	Steering Steering
	// RedirectsReads lets an uncached read get a 307. It needs Steering.
	RedirectsReads bool
	// GetPrefetchBytes returns the prefetch_bytes of a play URL. Steering needs it.
	GetPrefetchBytes func(id videoid.ID) int64
	// FindWaitingUpload reports whether Server.IsUploadWaiting is true on any node. It may be nil.
	FindWaitingUpload func(ctx context.Context, attemptKey string) bool
	// FindSlowRead reports whether Server.HasSlowRead is true on another node of the cell. It may be nil.
	FindSlowRead func(ctx context.Context) bool
	// CheckRegions fails if the node reaches no other region, or if they refuse it. It does not block, and may be nil.
	CheckRegions func() error
	// Gate admits reads and uploads. By default it admits all.
	Gate *admission.Gate
	// Audit records deletes, blocks, restores and demotions. It may be nil.
	Audit *audit.Log
	// AccessLog may be nil.
	AccessLog *accesslog.Log
	// StartRead is read.Reader.StartRead. If it is nil, every miss uses Backend.OpenStream.
	StartRead func(loop *eventloop.Loop, id videoid.ID, receiver read.ChunkReceiver)
	// Cache and Loops are as in httpserver.Options.
	Cache          *cache.Cache
	Loops          *eventloop.Group
	MaxUploadBytes int64 // default 256 MiB
	CacheMaxAge    time.Duration
	MaxConnections int                 // default 10,000
	Timeouts       httpserver.Timeouts // zero fields take their defaults
	TLSConfig      *tls.Config         // nil serves plain HTTP
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Server serves the video API.
type Server struct {
	options     Options
	metrics     *metrics
	connections *httpserver.Server
	routeTable  routeTableCache
	slowReads   slowReadLog
	refusal     encodedRefusal
	views       heat.ViewTable
	// These start as the fields of Options.
	caching         atomic.Pointer[cachePolicy]
	maxUploadBytes  atomic.Int64
	redirectsReads  atomic.Bool
	deleteRetention atomic.Int64
	// uploadAttempts holds the *uploadBody of each upload in progress, by its httputil.UploadAttemptField.
	uploadAttempts sync.Map
	// patchCount and patchBudget bound the PATCH requests of resumable uploads, and the bytes that they queue.
	patchCount  atomic.Int32
	patchBudget *semaphore.Weighted
}

// NewServer returns a Server that is ready to Serve.
func NewServer(options Options) *Server {
	options.Gate = cmp.Or(options.Gate, admission.NewGate())
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.IsDeleteToken == nil {
		options.IsDeleteToken = options.IsAdminToken
	}
	if options.IsListToken == nil {
		options.IsListToken = options.IsAdminToken
	}
	if options.IsGatewayToken == nil {
		options.IsGatewayToken = options.IsAdminToken
	}
	if options.GetReadURLKeys == nil {
		options.GetReadURLKeys = func() []string { return nil }
	}
	if options.GetUploadURLKeys == nil {
		options.GetUploadURLKeys = func() [][]byte { return nil }
	}
	server := &Server{
		patchBudget: semaphore.NewWeighted(maxQueuedPatchBytes),
		options:     options,
		refusal:     encodeRefusal(),
	}
	server.SetCacheMaxAge(options.CacheMaxAge)
	server.SetMaxUploadBytes(cmp.Or(options.MaxUploadBytes, defaultMaxUploadBytes))
	server.SetRedirectsReads(options.RedirectsReads)
	server.SetDeleteRetention(options.DeleteRetention)
	server.slowReads.options = &server.options
	server.connections = httpserver.New(httpserver.Options{
		ReadPrefix:      videoPathPrefix,
		PrivatePrefix:   readurl.PathPrefix,
		HealthPath:      healthPath,
		ServeRead:       server.serveRead,
		ServeReadOnLoop: server.serveReadOnLoop,
		ServeShortPost:  server.servePlayURLsOnLoop,
		ShortPostPath:   playURLsPath,
		Cache:           options.Cache,
		Loops:           options.Loops,
		IsHotRead:       server.isHotRead,
		AdmitConnection: options.Gate.AdmitConnection,
		Handler:         http.HandlerFunc(server.routeRequest),
		CommonHeader: http.Header{
			"Access-Control-Allow-Origin":   {"*"},
			"Access-Control-Expose-Headers": {"Accept-Ranges, Content-Length, Content-Range, ETag, Location, Retry-After"},
			"Cross-Origin-Resource-Policy":  {"cross-origin"}, // for a page with require-corp, whose <video> sends no Origin
		},
		OnRefusal:      server.countRefusal,
		MaxConnections: cmp.Or(options.MaxConnections, defaultMaxConnections),
		Timeouts:       options.Timeouts,
		TLSConfig:      options.TLSConfig,
		Logger:         options.Logger,
	})
	server.metrics = newMetrics(options.Registerer, server.connections)
	return server
}

// Serve accepts connections until Shutdown, which closes listener, and then returns nil.
func (server *Server) Serve(listener net.Listener) error { return server.connections.Serve(listener) }

// Shutdown stops accepting connections and waits for the requests in progress. If ctx ends first, it
// aborts them and returns the error of ctx. No Backend call is in progress once it returns.
func (server *Server) Shutdown(ctx context.Context) error {
	defer server.slowReads.close()
	return server.connections.Shutdown(ctx)
}
