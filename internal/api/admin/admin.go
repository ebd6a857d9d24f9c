// Package admin serves the operator's HTTP API, which docs/admin-api.md describes. Everything but
// /metrics and the dashboard's static files needs the admin token, or a list token for a listing.
// Client is its Go client.
package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/klauspost/compress/gzhttp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/coralreel/coralreel/internal/api/dashboard"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/workers"
)

const unknownPathDetail = "the admin API has no such path"

// Options are the dependencies of the admin API.
type Options struct {
	Node         *datapath.Node
	Membership   *membership.Agent
	Signer       *videoid.Signer
	IsAdminToken func(token string) bool
	IsListToken  func(token string) bool // authorizes listTokenPatterns; defaults to IsAdminToken
	Metrics      prometheus.Gatherer
	Audit        *audit.Log   // may be nil
	CheckFence   func() error // as in datapath.Options; may be nil
}

type server struct {
	Options
	statuses *workers.SharedResult[Status] // Shared, because each collection calls every node.
}

// NewHandler returns the handler of the admin listener.
func NewHandler(options Options) http.Handler {
	if options.IsListToken == nil {
		options.IsListToken = options.IsAdminToken
	}
	server := server{Options: options, statuses: workers.NewSharedResult(options.collectStatus)}
	protected := http.NewServeMux()
	protected.Handle("GET /v1/status", gzhttp.GzipHandler(http.HandlerFunc(server.serveStatus)))
	protected.HandleFunc("GET /v1/status/metrics", server.serveStatusMetrics)
	protected.HandleFunc("GET /v1/node", func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, server.describeSelf()) })
	protected.HandleFunc("GET /v1/discovery", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, GetDiscovery(options.Membership.GetMap(), options.Node.Network.GetView().Self))
	})
	protected.HandleFunc("GET /v1/videos", server.serveList)
	protected.HandleFunc("GET /v1/tombstones", server.serveTombstoneList)
	protected.HandleFunc("PUT /v1/tombstones/{id}", server.serveTombstoneImport)
	protected.HandleFunc("PUT /v1/blocks/{id}", server.serveBlockImport)
	protected.HandleFunc("PUT /v1/videos/{id}", requireWholeBody(server.serveImport))
	protected.HandleFunc("GET /v1/videos/{id}/placement", server.handleVideo(server.getPlacement))
	protected.HandleFunc("GET /v1/videos/{id}/content", server.serveContent)
	protected.HandleFunc("GET /v1/videos/{id}/erasure", server.serveErasure)
	protected.HandleFunc("GET /v1/videos/{id}/explanation", server.handleVideo(server.explainVideo))
	protected.HandleFunc("POST /v1/videos/{id}/demote", server.serveDemotion)
	protected.HandleFunc("POST /v1/promotions", server.servePromotion)
	protected.HandleFunc("POST /v1/copies/confirm", server.serveConfirmation)
	protected.Handle("/v1/cluster/", options.Membership.NewAdminHandler(func(ctx context.Context, names []string) error {
		return status.CheckRemoval(ctx, options.Node.Network.GetView, names)
	}))
	protected.HandleFunc("/debug/pprof/", pprof.Index)
	protected.HandleFunc("/debug/pprof/profile", pprof.Profile)
	protected.HandleFunc("/debug/pprof/trace", pprof.Trace)
	protected.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) { refuseUnmatched(writer, request, protected) })

	public := http.NewServeMux()
	public.Handle("GET /metrics", promhttp.HandlerFor(options.Metrics, promhttp.HandlerOpts{DisableCompression: true}))
	public.Handle("GET "+dashboard.Path, dashboard.NewHandler(func() string { return server.describeSelf().URL }))
	public.HandleFunc("GET "+strings.TrimSuffix(dashboard.Path, "/"), redirectToDashboard)
	api := server.auditRequests(protected, server.requireToken(protected, server.refuseIfFenced(protected)))
	public.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/" && strings.Contains(request.Header.Get("Accept"), "text/html") {
			redirectToDashboard(writer, request)
			return
		}
		api.ServeHTTP(writer, request)
	})
	return closeAmbiguousConnections(public)
}

// redirectToDashboard sends a relative Location, which keeps a proxy's path prefix. http.Redirect would make it absolute.
func redirectToDashboard(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Location", "."+dashboard.Path)
	writer.WriteHeader(http.StatusFound)
}

// refuseUnmatched answers a request that only the catch-all pattern of routes matches.
func refuseUnmatched(writer http.ResponseWriter, request *http.Request, routes *http.ServeMux) {
	const hint = "videos are uploaded, read and deleted on the node's public URL"
	var allowedMethods []string
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut} {
		if _, pattern := routes.Handler(&http.Request{Method: method, URL: request.URL}); pattern != "/" {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if len(allowedMethods) == 0 {
		httputil.WriteProblem(writer, http.StatusNotFound, unknownPathDetail+"; "+hint)
		return
	}
	allowed := strings.Join(allowedMethods, ", ")
	writer.Header().Set("Allow", allowed)
	httputil.WriteProblem(writer, http.StatusMethodNotAllowed,
		fmt.Sprintf("method=%s allowedMethods=%q on this path of the admin API; %s", request.Method, allowed, hint))
}

func (server server) describeSelf() DiscoveredNode {
	view := server.Node.Network.GetView()
	return describeNode(view.Map, view.Nodes[view.Self])
}

// refuseIfFenced keeps a former process, whose records no peer can find, from answering for its node.
func (server server) refuseIfFenced(next http.Handler) http.Handler {
	if server.CheckFence == nil {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := server.CheckFence(); err != nil {
			writer.Header().Set("Connection", "close") // Otherwise net/http first waits for the body.
			httputil.WriteProblem(writer, http.StatusServiceUnavailable, err.Error())
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// Discovery is the body of GET /v1/discovery.
type Discovery struct {
	Nodes []DiscoveredNode `json:"nodes"`
	// ReportedBy names the node that answers, which a load balancer hides from the client.
	ReportedBy string `json:"reported_by"`
}

// DiscoveredNode tells a client where a node listens.
type DiscoveredNode struct {
	Name     string `json:"name"`
	Region   string `json:"region"`
	URL      string `json:"url"`
	AdminURL string `json:"admin_url"`
}

// GetDiscovery lists the nodes that have not been removed.
func GetDiscovery(clusterMap *clustermap.Map, self clustermap.NodeIndex) Discovery {
	discovery := Discovery{ReportedBy: clusterMap.Nodes[self].Name}
	for _, node := range clusterMap.Nodes {
		if node.State != clustermap.StateRemoved {
			discovery.Nodes = append(discovery.Nodes, describeNode(clusterMap, node))
		}
	}
	return discovery
}

func describeNode(clusterMap *clustermap.Map, node clustermap.Node) DiscoveredNode {
	return DiscoveredNode{Name: node.Name, Region: clusterMap.Regions[node.Region], URL: node.URL, AdminURL: node.AdminURL}
}

func writeJSON(writer http.ResponseWriter, body any) {
	writeJSONWithStatus(writer, http.StatusOK, body)
}

func writeJSONWithStatus(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // Only a disconnected client fails it.
}
