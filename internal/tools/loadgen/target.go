package loadgen

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Node is one server under test. Its JSON form is that of GET /v1/discovery.
type Node struct {
	Name     string `json:"name"`
	Region   string `json:"region"`
	URL      string `json:"url"`
	AdminURL string `json:"admin_url"` // empty if the server has no admin API
}

// Target is the system under test.
type Target struct {
	Nodes []Node
	Token string
	// ClientRegions lists the regions that send requests. Empty means all.
	ClientRegions []string
	// ProxyURL, if not empty, receives the video requests instead of the nodes. It needs one client region.
	ProxyURL string
	// Protocol is nil for Coralreel.
	Protocol Protocol
	// ProcessIDs names local processes whose CPU time counts as cost but that have no /metrics.
	ProcessIDs map[string]int
}

// Protocol maps videos to a server's URLs, so that one generator can load other blob stores.
type Protocol interface {
	// AppendReadPath appends the path that serves the video to GET.
	AppendReadPath(buffer []byte, video *Video) []byte
	// GetUploadRequest returns the method and the path that store a raw body.
	GetUploadRequest(video *Video) (method, path string)
	// ParseUploadResponse returns the ID in a successful response, if the server assigns IDs.
	ParseUploadResponse(body []byte) (videoid.ID, error)
}

type coralreelProtocol struct{}

func (coralreelProtocol) AppendReadPath(buffer []byte, video *Video) []byte {
	return base64.RawURLEncoding.AppendEncode(append(buffer, "/v1/videos/"...), video.ID[:]) // ID.String would allocate.
}

func (coralreelProtocol) GetUploadRequest(*Video) (method, path string) {
	return http.MethodPost, "/v1/videos"
}

func (coralreelProtocol) ParseUploadResponse(body []byte) (videoid.ID, error) {
	var response struct {
		ID string `json:"id"`
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return videoid.ID{}, err
	}
	return videoid.Parse(response.ID)
}

// getClientRegions returns the sorted names of the regions that send requests.
func (target Target) getClientRegions() ([]string, error) {
	var allRegions, selectedRegions []string
	for _, node := range target.Nodes {
		allRegions = append(allRegions, node.Region)
	}
	allRegions = slices.Compact(slices.Sorted(slices.Values(allRegions)))
	if len(allRegions) == 0 {
		return nil, fmt.Errorf("the target has nodeCount=%d", len(target.Nodes))
	}
	if target.ProxyURL != "" && len(target.ClientRegions) != 1 {
		return nil, fmt.Errorf("a proxy serves one region, which must be named: proxy=%q regions=%q", target.ProxyURL, target.ClientRegions)
	}
	if len(target.ClientRegions) == 0 {
		return allRegions, nil
	}
	for _, name := range target.ClientRegions {
		index := slices.IndexFunc(allRegions, func(region string) bool { return strings.EqualFold(region, strings.TrimSpace(name)) })
		if index < 0 {
			return nil, fmt.Errorf("unknown region=%q: the cluster has regions=%q", name, allRegions)
		}
		selectedRegions = append(selectedRegions, allRegions[index])
	}
	return slices.Compact(slices.Sorted(slices.Values(selectedRegions))), nil
}

// listEntryURLs returns the servers that the clients of a region send their requests to.
func (target Target) listEntryURLs(regionName string) (urls []string) {
	if target.ProxyURL != "" {
		return []string{target.ProxyURL}
	}
	for _, node := range target.Nodes {
		if node.Region == regionName {
			urls = append(urls, node.URL)
		}
	}
	return urls
}
