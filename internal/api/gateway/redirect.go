package gateway

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// minRedirectedBytes is the smallest response whose hop between nodes costs clearly more than a second request.
const minRedirectedBytes = videoid.ChunkBytes

// errRedirected keeps the Server-Timing of a redirect from naming a source.
var errRedirected = errors.New("the read was redirected")

// redirectIfUncached answers a large read with 307 if this node lacks its bytes and another one is their preferred source.
// A hedge is not redirected, because that source may be the node that it bypasses.
func (read *videoRead) redirectIfUncached(ranges []byteRange) (isRedirected bool) {
	server, request := read.server, read.request
	if !server.redirectsReads.Load() || request.IsDirect || request.ContinuesView || request.IsHedge || len(ranges) != 1 ||
		ranges[0].end-ranges[0].start < minRedirectedBytes || !read.isCacheMiss(ranges[0]) {
		return false
	}
	baseURL, hasTarget := selectRedirectTarget(server.options.Steering, read.id)
	if !hasTarget {
		return false
	}
	prefix := videoPathPrefix
	if request.IsPrivate {
		prefix = readurl.PathPrefix
	}
	server.metrics.countRequest(kindRead, http.StatusTemporaryRedirect)
	server.metrics.redirects.Inc()
	read.timing.err = errRedirected
	read.writer.WriteStatus(http.StatusTemporaryRedirect)
	read.writeTraceFields()
	read.writer.WriteField("Location", baseURL+prefix+url.PathEscape(string(request.Name))+"?"+httputil.DirectQuery)
	read.writer.WriteField("Cache-Control", "no-store")
	read.writer.WriteField("Content-Length", "0")
	read.writer.EndHeader()
	return true
}

// selectRedirectTarget returns the URL of the video's best node, if that is a healthy one of this region and this node is not as good.
func selectRedirectTarget(steering Steering, id videoid.ID) (baseURL string, hasTarget bool) {
	ranker, self := steering.GetRanker(), steering.GetOwnNode()
	if ranker.IsPreferredSource(self, id, steering) {
		return "", false
	}
	own := &ranker.Map.Nodes[self]
	var storage [routing.RankedNodeCount]clustermap.NodeIndex
	nodes := ranker.AppendRanking(storage[:0], routing.Request{ID: id, Region: own.Region, Seed: rand.Uint64()}, steering)
	if len(nodes) == 0 || nodes[0] == self {
		return "", false
	}
	target := &ranker.Map.Nodes[nodes[0]]
	// While a cluster moves to TLS, a redirect must not send the ID of an encrypted request in the clear.
	isDowngrade := hasPlainScheme(target.URL) && !hasPlainScheme(own.URL)
	isHealthy := target.State == clustermap.StateActive && steering.GetCondition(nodes[0]) == routing.Healthy
	return getBaseURL(ranker.Map, nodes[0]), target.Region == own.Region && isHealthy && !isDowngrade
}

func hasPlainScheme(nodeURL string) bool {
	scheme, _, _ := strings.Cut(nodeURL, ":")
	return strings.EqualFold(scheme, "http")
}
