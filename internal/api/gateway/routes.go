package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	videosPath      = "/v1/videos"
	videoPathPrefix = videosPath + "/"
	manifestSuffix  = "/manifest"
	healthPath      = "/healthz"
)

// response is the successful result of any request other than a video read.
type response struct {
	status int
	header http.Header
	body   []byte
}

// route describes one path. GET and HEAD of a video or of healthPath never reach it: they go to serveRead.
type route struct {
	methods []string
	kind    requestKind
	handle  func(request *http.Request) (response, error)
}

func (server *Server) findRoute(path string) (route, bool) {
	readMethods := []string{http.MethodGet, http.MethodHead}
	videoName, isVideoPath := strings.CutPrefix(path, videoPathPrefix)
	_, subpath, hasSubpath := strings.Cut(videoName, "/")
	switch {
	case path == videosPath:
		return route{[]string{http.MethodPost}, kindUpload, server.handleUpload}, true
	case isVideoPath && "/"+subpath == manifestSuffix:
		return route{readMethods, kindOther, server.handleManifest}, true
	case isVideoPath && "/"+subpath == verificationSuffix:
		return route{readMethods, kindOther, server.handleVerification}, true
	case isVideoPath && "/"+subpath == demotionSuffix && server.options.DemoteVideo != nil:
		return route{[]string{http.MethodPost}, kindOther, server.auditVideoChange("demote", server.handleDemotion)}, true
	case isVideoPath && "/"+subpath == confirmationSuffix && server.options.ConfirmNotDeleted != nil:
		return route{[]string{http.MethodPost}, kindOther, server.handleConfirmation}, true
	case isVideoPath && "/"+subpath == derivedIDsSuffix:
		return route{[]string{http.MethodPost}, kindOther, server.handleDerivedIDs}, true
	case isVideoPath && !hasSubpath:
		return route{append(readMethods, http.MethodDelete), kindDelete, server.auditVideoChange("delete", server.handleDelete)}, true
	case path == restoresPath && server.options.Visibility != nil:
		return route{[]string{http.MethodPost}, kindOther, server.handleRestores}, true
	case path == statesPath && server.options.Visibility != nil:
		return route{[]string{http.MethodPost}, kindOther, server.handleStates}, true
	case isVideoPath && server.options.Visibility != nil:
		return server.findVisibilityRoute("/" + subpath)
	case path == playURLsPath && server.options.Steering != nil:
		return route{[]string{http.MethodPost}, kindOther, server.handlePlayURLs}, true
	case path == readURLsPath:
		return route{[]string{http.MethodPost}, kindOther, server.handleReadURL}, true
	case strings.HasPrefix(path, readurl.PathPrefix) && !strings.Contains(path[len(readurl.PathPrefix):], "/"):
		return route{methods: readMethods, kind: kindRead}, true
	case path == "/v1/upload-urls" && len(server.options.GetUploadURLKeys()) > 0:
		return route{[]string{http.MethodPost}, kindOther, server.handleUploadURL}, true
	case isTusPath(path) && server.options.Uploads != nil:
		return server.findTusRoute(path), true
	case path == "/v1/discovery" && server.options.GetDiscovery != nil:
		return route{readMethods, kindOther, server.handleDiscovery}, true
	case path == routing.Path && server.options.GetMap != nil:
		return route{readMethods, kindOther, server.handleRouteTable}, true
	case path == httputil.UploadHealthPath:
		return route{readMethods, kindOther, server.handleUploadHealth}, true
	case path == httputil.SlowReadsPath:
		return route{readMethods, kindOther, server.handleSlowReads}, true
	case path == healthPath, path == regionHealthPath:
		return route{methods: readMethods, kind: kindOther}, true
	}
	return route{}, false
}

func (server *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	found, isFound := server.findRoute(request.URL.Path)
	allowedMethods := strings.Join(append(found.methods, http.MethodOptions), ", ")
	kind := kindOther
	var result response
	var err error
	switch {
	case !isFound:
		err = newRequestError(http.StatusNotFound, "unknown path: videos are at %s{id}", videoPathPrefix)
	case request.Method == http.MethodOptions:
		result = newPreflightResponse(allowedMethods)
	case !slices.Contains(found.methods, request.Method):
		writer.Header().Set("Allow", allowedMethods)
		err = newRequestError(http.StatusMethodNotAllowed, "method=%s allowedMethods=%q", request.Method, allowedMethods)
	default:
		kind = found.kind
		result, err = found.handle(request)
	}
	if isTusPath(request.URL.Path) {
		server.addTusFields(writer.Header(), request, result.header, err)
	}
	if err != nil {
		status := getErrorStatus(err)
		if status == http.StatusPreconditionFailed {
			maps.Copy(writer.Header(), result.header)
		}
		server.metrics.countRequest(kind, status)
		server.metrics.countFailure(kind, err)
		body := httputil.EncodeProblem(status, err.Error(), func(name, value string) { writer.Header().Set(name, jitterField(name, value, err)) })
		writer.WriteHeader(status)
		_, _ = writer.Write(body) // A write error means that the client has disconnected.
		return
	}
	server.metrics.countRequest(kind, result.status)
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	for name, values := range result.header {
		writer.Header()[name] = values
	}
	writer.WriteHeader(result.status)
	_, _ = writer.Write(result.body) // A write error means that the client has disconnected.
}

// countRefusal implements httpserver.Options.OnRefusal.
func (server *Server) countRefusal(status int, request *http.Request) {
	kind := kindOther
	if request != nil {
		kind = server.classifyRequest(request)
	}
	server.metrics.countRequest(kind, status)
	if status == http.StatusServiceUnavailable {
		server.metrics.countFailure(kind, wire.ErrOverloaded)
	}
}

func (server *Server) classifyRequest(request *http.Request) requestKind {
	found, _ := server.findRoute(request.URL.Path)
	switch {
	case !slices.Contains(found.methods, request.Method):
		return kindOther
	case found.kind == kindDelete && request.Method != http.MethodDelete:
		return kindRead
	default:
		return found.kind
	}
}

func newPreflightResponse(allowedMethods string) response {
	return response{status: http.StatusNoContent, header: http.Header{
		"Allow":                        {allowedMethods},
		"Access-Control-Allow-Methods": {allowedMethods},
		// The wildcard does not cover Authorization, and old browsers need the other names too.
		"Access-Control-Allow-Headers": {"Authorization, Content-Digest, Content-Type, If-Match, If-None-Match, If-Range, Range, *"},
		"Access-Control-Max-Age":       {"86400"},
	}}
}

func newJSONResponse(status int, value any) (response, error) {
	var body strings.Builder
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return response{}, fmt.Errorf("encode response: %w", err)
	}
	return response{status: status, header: http.Header{"Content-Type": {"application/json"}}, body: []byte(body.String())}, nil
}

func (server *Server) handleDiscovery(request *http.Request) (response, error) {
	if err := checkToken(request, server.options.IsListToken, "list or admin"); err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusOK, server.options.GetDiscovery())
}

func (server *Server) handleManifest(request *http.Request) (response, error) {
	id, err := server.authenticateID([]byte(strings.TrimSuffix(request.URL.Path[len(videoPathPrefix):], manifestSuffix)))
	if err != nil {
		return response{}, err
	}
	if slices.ContainsFunc(request.Header[httputil.PriorityField], httputil.IsBatchPriority) {
		request = request.WithContext(workclass.WithClass(request.Context(), workclass.Batch))
	}
	var manifest videoid.Manifest
	if request.Header[httputil.ContinuesViewField] != nil { // Like the chunks of its view, it may wait for a full link.
		manifest, err = server.options.Backend.GetManifestForStartedView(request.Context(), id)
	} else {
		ctx, cancel := context.WithTimeout(request.Context(), backendTimeout)
		defer cancel()
		manifest, err = server.options.Backend.GetManifest(ctx, id)
	}
	header := http.Header{"Content-Type": {"application/octet-stream"}, "Cache-Control": {server.caching.Load().directives}}
	return response{status: http.StatusOK, header: header, body: manifest}, err
}
