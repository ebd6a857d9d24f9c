package gateway

import (
	"net/http"
	"strconv"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	regionHealthPath = healthPath + httpserver.RegionsSuffix

	healthyBody   = `{"status":"serving"}` + "\n"
	connectedBody = `{"status":"connected"}` + "\n"
)

func (server *Server) serveHealth(request *httpserver.ReadRequest, writer *httpserver.ResponseWriter) {
	body, err := healthyBody, server.options.Backend.CheckHealth()
	if err == nil && request.ChecksRegions && server.options.CheckRegions != nil {
		body, err = connectedBody, server.options.CheckRegions()
	}
	if err != nil {
		server.metrics.countRequest(kindOther, http.StatusServiceUnavailable)
		writer.WriteStatus(http.StatusServiceUnavailable)
		finishResponse(request, writer, httputil.EncodeProblem(http.StatusServiceUnavailable, err.Error(), writer.WriteField))
		return
	}
	server.metrics.countRequest(kindOther, http.StatusOK)
	writer.WriteStatus(http.StatusOK)
	writer.WriteField("Cache-Control", "no-store")
	writer.WriteField("X-Content-Type-Options", "nosniff")
	writer.WriteField("Content-Type", "application/json")
	writer.WriteField("Content-Length", strconv.Itoa(len(body)))
	finishResponse(request, writer, []byte(body))
}

// handleSlowReads lets a client tell a read that waits for a full link from a lost one.
func (server *Server) handleSlowReads(request *http.Request) (response, error) {
	if server.HasSlowRead() || server.options.FindSlowRead != nil && server.options.FindSlowRead(request.Context()) {
		return response{status: http.StatusNoContent}, nil
	}
	return response{}, newRequestError(http.StatusNotFound, "no read in this node's cell has waited over 5 s for the cluster")
}

// HasSlowRead reports whether a read on this node has waited over 5 s for the cluster.
func (server *Server) HasSlowRead() bool { return server.connections.HasSlowRead() }
