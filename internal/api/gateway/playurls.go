package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	playURLsPath = "/v1/play-urls"

	maxPlayIDCount      = 100
	maxPlayRequestBytes = 64 << 10
	// typicalPlayEntryBytes sizes the buffer of a response.
	typicalPlayEntryBytes = 640
)

// Steering supplies the inputs of play URLs and redirects. No method blocks.
type Steering interface {
	routing.Observations
	// GetRanker returns the Ranker of the current cluster map.
	GetRanker() *routing.Ranker
	GetOwnNode() clustermap.NodeIndex
}

type playRequest struct {
	IDs              []string `json:"ids"`
	Region           string   `json:"region"`
	Viewer           string   `json:"viewer"`
	ExpiresInSeconds *int64   `json:"expires_in_seconds"`
}

// playPlan is a valid playRequest.
type playPlan struct {
	ranker  *routing.Ranker
	request routing.Request // Without an ID.
	// readURLKey is empty unless the URLs are private.
	readURLKey string
	expiresAt  time.Time
}

// handlePlayURLs needs no I/O: the URLs of a deleted video answer 410.
func (server *Server) handlePlayURLs(request *http.Request) (response, error) {
	isAuthorized := func(token string) bool {
		return server.options.IsUploadToken(token) || server.options.IsGatewayToken(token)
	}
	if err := checkToken(request, isAuthorized, "upload"); err != nil {
		return response{}, err
	}
	var parameters playRequest
	if err := decodeURLRequest(request.Body, maxPlayRequestBytes, &parameters,
		"a JSON object with ids, and optionally region, viewer and expires_in_seconds"); err != nil {
		return response{}, err
	}
	plan, err := server.planPlayURLs(&parameters)
	if err != nil {
		return response{}, err
	}
	body := append(make([]byte, 0, typicalPlayEntryBytes*len(parameters.IDs)), `{"videos":[`...)
	for _, text := range parameters.IDs {
		body = append(server.appendPlayEntry(body, &plan, text), ',')
	}
	body = append(bytes.TrimSuffix(body, []byte(",")), "]}\n"...)
	return response{status: http.StatusOK, header: http.Header{"Content-Type": {"application/json"}}, body: body}, nil
}

func (server *Server) planPlayURLs(parameters *playRequest) (plan playPlan, err error) {
	if parameters.IDs == nil || len(parameters.IDs) > maxPlayIDCount {
		return plan, newRequestError(http.StatusBadRequest,
			"body must have ids, a list of at most %d video IDs: idCount=%d", maxPlayIDCount, len(parameters.IDs))
	}
	plan.ranker = server.options.Steering.GetRanker()
	regions := plan.ranker.Map.Regions[:]
	ownRegion := regions[plan.ranker.Map.Nodes[server.options.Steering.GetOwnNode()].Region]
	if plan.request.Region = slices.Index(regions, cmp.Or(strings.TrimSpace(parameters.Region), ownRegion)); plan.request.Region < 0 {
		return plan, newRequestError(http.StatusBadRequest, "region=%.100q is none of regions=%q", parameters.Region, regions)
	}
	if plan.request.IsSeedStable = parameters.Viewer != ""; plan.request.IsSeedStable {
		digest := sha256.Sum256([]byte(parameters.Viewer)) // Every node must compute the same seed.
		plan.request.Seed = binary.BigEndian.Uint64(digest[:])
	}
	if lifetimeSeconds := parameters.ExpiresInSeconds; lifetimeSeconds != nil {
		plan.expiresAt = time.Now().Add(time.Duration(*lifetimeSeconds) * time.Second)
		plan.readURLKey, err = server.getSigningKey()
		err = cmp.Or(validateURLLifetime(*lifetimeSeconds), err)
	}
	return plan, err
}

// appendPlayEntry appends the JSON object of one requested ID.
func (server *Server) appendPlayEntry(body []byte, plan *playPlan, text string) []byte {
	body = appendJSONString(append(body, `{"id":`...), text)
	var name [videoid.TextLength]byte
	id, err := server.authenticateID(append(name[:0], strings.TrimSpace(text)...))
	if err != nil {
		server.metrics.invalidPlayIDs.Inc()
		return append(appendJSONString(append(body, `,"error":`...), err.Error()), '}')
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
	body = append(body, `,"urls":[`...)
	var nodes [routing.RankedNodeCount]clustermap.NodeIndex
	for _, node := range plan.ranker.AppendRanking(nodes[:0], request, server.options.Steering) {
		body = appendJSONString(body, getBaseURL(plan.ranker.Map, node))
		body = append(append(body[:len(body)-1], path...), `",`...) // The path needs no escapes.
	}
	body = append(bytes.TrimSuffix(body, []byte(",")), `],"prefetch_bytes":`...)
	return append(strconv.AppendInt(body, server.options.GetPrefetchBytes(id), 10), '}')
}

func getBaseURL(clusterMap *clustermap.Map, node clustermap.NodeIndex) string {
	return strings.TrimRight(clusterMap.Nodes[node].URL, "/")
}

// appendJSONString leaves only text that needs escapes to encoding/json, which allocates.
func appendJSONString(body []byte, text string) []byte {
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' || character == '<' {
			encoded, _ := json.Marshal(text) // A string cannot fail.
			return append(body, encoded...)
		}
	}
	return append(append(append(body, '"'), text...), '"')
}
