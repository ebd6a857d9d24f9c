package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/valyala/fastjson"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const playURLsPath = "/v1/play-urls"

// Steering supplies the inputs of play URLs and redirects. No method blocks.
type Steering interface {
	routing.Observations
	// GetRanker returns the Ranker of the current cluster map.
	GetRanker() *routing.Ranker
	GetOwnNode() clustermap.NodeIndex
}

// playBuffers is the memory of one request for play URLs.
type playBuffers struct {
	parser   fastjson.Parser
	response []byte
}

var playBufferPool = sync.Pool{New: func() any { return new(playBuffers) }}

// handlePlayURLs needs no I/O: the URLs of a deleted video answer 410.
func (server *Server) handlePlayURLs(request *http.Request) (response, error) {
	if err := checkToken(request, server.isPlayToken, "upload"); err != nil {
		return response{}, err
	}
	body, err := io.ReadAll(io.LimitReader(request.Body, maxPlayRequestBytes+1))
	if err != nil {
		return response{}, newRequestError(http.StatusBadRequest, "read body: %v", err)
	}
	buffers := playBufferPool.Get().(*playBuffers)
	defer playBufferPool.Put(buffers)
	err = server.encodePlayURLs(buffers, body, hasToken(request, server.options.IsUploadToken))
	return response{status: http.StatusOK, header: http.Header{"Content-Type": {"application/json"}}, body: slices.Clone(buffers.response)}, err
}

// servePlayURLsOnLoop leaves every error to handlePlayURLs. A feed sends one request per ten reads, which through
// net/http's parser and a goroutine would cost as much as five hits.
func (server *Server) servePlayURLsOnLoop(post httpserver.ShortPost, writer *httpserver.ResponseWriter) (isAnswered bool) {
	token := httputil.GetBearerToken(string(post.Authorization))
	isUploadToken := server.options.IsUploadToken(token)
	if server.options.Steering == nil || token == "" || !isUploadToken && !server.options.IsGatewayToken(token) {
		return false
	}
	buffers := playBufferPool.Get().(*playBuffers)
	defer playBufferPool.Put(buffers)
	if server.encodePlayURLs(buffers, post.Body, isUploadToken) != nil {
		return false
	}
	server.metrics.countRequest(kindOther, http.StatusOK)
	var scratch [20]byte
	writer.WriteStatus(http.StatusOK)
	writer.WriteField("Cache-Control", "no-store")
	writer.WriteField("X-Content-Type-Options", "nosniff")
	writer.WriteField("Content-Type", "application/json")
	writer.WriteFieldBytes("Content-Length", strconv.AppendInt(scratch[:0], int64(len(buffers.response)), 10))
	writer.EndHeader()
	_, _ = writer.WriteChunk(cache.Chunk{Data: buffers.response}, 0, len(buffers.response)) // The writer keeps its error.
	return true
}

func (server *Server) isPlayToken(token string) bool {
	return server.options.IsUploadToken(token) || server.options.IsGatewayToken(token)
}

// encodePlayURLs sets buffers.response to the answer to the request in body. Only an upload token may create private URLs.
func (server *Server) encodePlayURLs(buffers *playBuffers, body []byte, isUploadToken bool) error {
	plan, err := server.planPlayURLs(&buffers.parser, body)
	if err != nil {
		return err
	}
	if plan.readURLKey != "" && !isUploadToken {
		return newRequestError(http.StatusUnauthorized, "wrong token: expires_in_seconds needs the upload token")
	}
	output := append(buffers.response[:0], `{"videos":[`...)
	for _, id := range plan.ids {
		output = append(server.appendPlayEntry(output, &plan, id.GetStringBytes()), ',')
	}
	buffers.response = append(bytes.TrimSuffix(output, []byte(",")), "]}\n"...)
	return nil
}

// appendPlayEntry appends the JSON object of one requested ID.
func (server *Server) appendPlayEntry(output []byte, plan *playPlan, text []byte) []byte {
	output = appendJSONString(append(output, `{"id":`...), text)
	id, err := server.authenticateID(bytes.TrimSpace(text))
	if err != nil {
		server.metrics.invalidPlayIDs.Inc()
		return append(appendJSONString(append(output, `,"error":`...), err.Error()), '}')
	}
	server.metrics.playVideos.Inc()
	var pathStorage [256]byte
	path := pathStorage[:0]
	if plan.readURLKey == "" {
		path = base64.RawURLEncoding.AppendEncode(append(path, videoPathPrefix...), id[:])
	} else {
		grant := readurl.Grant{ID: id, ExpiresAt: plan.expiresAt, MediaType: id.GetMediaType()}
		path = append(append(path, readurl.PathPrefix...), readurl.EncodeToken(plan.readURLKey, grant)...)
	}
	if server.redirectsReads.Load() { // A player's next URL must not lead back to the node that it has left.
		path = append(path, "?"+httputil.DirectQuery...)
	}
	request := plan.request
	if request.ID = id; !request.IsSeedStable {
		request.Seed = rand.Uint64()
	}
	output = append(output, `,"urls":[`...)
	var nodes [routing.RankedNodeCount]clustermap.NodeIndex
	for _, node := range plan.ranker.AppendRanking(nodes[:0], request, server.options.Steering) {
		output = appendJSONString(output, getBaseURL(plan.ranker.Map, node))
		output = append(append(output[:len(output)-1], path...), `",`...) // The path needs no escapes.
	}
	output = append(bytes.TrimSuffix(output, []byte(",")), `],"prefetch_bytes":`...)
	return append(strconv.AppendInt(output, server.options.GetPrefetchBytes(id), 10), '}')
}

func getBaseURL(clusterMap *clustermap.Map, node clustermap.NodeIndex) string {
	return strings.TrimRight(clusterMap.Nodes[node].URL, "/")
}

// appendJSONString leaves only text that needs escapes to encoding/json, which allocates.
func appendJSONString[Text string | []byte](output []byte, text Text) []byte {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character > '~' || character == '"' || character == '\\' || character == '<' {
			encoded, _ := json.Marshal(string(text)) // A string cannot fail.
			return append(output, encoded...)
		}
	}
	return append(append(append(output, '"'), text...), '"')
}
