package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
)

// maxPlayIDCount is the limit of one request.
const maxPlayIDCount = 100

// PlayOptions are the optional parameters of CreatePlayURLs.
type PlayOptions struct {
	// Region is the viewer's. The default is that of the endpoint.
	Region string
	// Viewer is any string that stays the same for one viewer, whose popular videos then come from the same few nodes.
	Viewer string
	// Lifetime, unless it is 0, makes the URLs private. It is rounded down to seconds, and must be from 1 s to a week.
	Lifetime time.Duration
}

// PlayURLs tells a player where to read one video.
type PlayURLs struct {
	ID string `json:"id"`
	// URLs are absolute, and lead to different machines. The first is the best.
	URLs []string `json:"urls,omitempty"`
	// PrefetchBytes is how much of the video's start a feed should prefetch. It may exceed the video's size.
	PrefetchBytes int64 `json:"prefetch_bytes,omitempty"`
	// Error replaces URLs and PrefetchBytes if the cluster never issued the ID.
	Error string `json:"error,omitempty"`
}

// CreatePlayURLs returns one entry for each of ids, in their order, and needs the upload token. The order of the
// URLs reflects the present load, so call it shortly before the view. It does not check that a video exists.
func (c *Client) CreatePlayURLs(ctx context.Context, ids []string, options PlayOptions) (videos []PlayURLs, err error) {
	for batch := range slices.Chunk(ids, maxPlayIDCount) {
		entries, err := c.requestPlayURLs(ctx, c.endpoints, batch, options)
		// During an upgrade, the nodes of release 0.6.0 answer 404.
		for index := 0; errors.Is(err, ErrNotFound) && index < len(c.endpoints.endpoints); index++ {
			entries, err = c.requestPlayURLs(ctx, c.endpoints.withPreferred([]int{index}), batch, options)
		}
		if err != nil {
			return nil, fmt.Errorf("create play URLs: %w", err)
		}
		videos = append(videos, entries...)
	}
	return videos, nil
}

func (c *Client) requestPlayURLs(ctx context.Context, set *endpointSet, ids []string, options PlayOptions) ([]PlayURLs, error) {
	parameters := struct {
		IDs              []string `json:"ids"`
		Region           string   `json:"region,omitempty"`
		Viewer           string   `json:"viewer,omitempty"`
		ExpiresInSeconds *int64   `json:"expires_in_seconds,omitempty"`
	}{IDs: slices.Clone(ids), Region: options.Region, Viewer: options.Viewer}
	for index, text := range ids {
		if id, err := parseID(text); err == nil { // The node describes any other text in its entry.
			parameters.IDs[index] = id.String()
		}
	}
	if options.Lifetime != 0 {
		parameters.ExpiresInSeconds = new(int64(options.Lifetime / time.Second))
	}
	document, _ := json.Marshal(parameters) // Strings and integers cannot fail.
	creation := request{method: http.MethodPost, path: "/v1/play-urls", header: c.newAuthorizedHeader(), document: string(document), isHedged: true}
	creation.header.Set("Content-Type", "application/json")
	var videos []PlayURLs
	err := c.executeRequest(ctx, set, creation, func(a *attempt) error {
		var response struct {
			Videos []PlayURLs `json:"videos"`
		}
		if err := a.decodeJSON(&response); err != nil {
			return err
		}
		if videos = response.Videos; len(videos) != len(ids) {
			return a.wrapError(fmt.Errorf("response has videoCount=%d, expected %d", len(videos), len(ids)))
		}
		return nil
	})
	return videos, err
}

// OpenPlayURLs is OpenRange through the URLs of CreatePlayURLs, which need not be among Options.Endpoints. It fails over
// and hedges in their order, and then to one of Options.Endpoints. Pass video.PrefetchBytes as length for a prefetch.
func (c *Client) OpenPlayURLs(ctx context.Context, video PlayURLs, offset, length int64) (*Reader, error) {
	id, err := parseID(video.ID)
	if err != nil {
		return nil, err
	}
	route, err := c.newPlayRoute(video)
	if err != nil {
		return nil, fmt.Errorf("read video %s: %w", id.GetLabel(), err)
	}
	return c.openReader(ctx, video.ID, route, offset, length, false)
}

func (c *Client) newPlayRoute(video PlayURLs) (*endpointSet, error) {
	if video.Error != "" {
		return nil, fmt.Errorf("%w: %s", ErrNotFound, video.Error)
	}
	if len(c.endpoints.endpoints) == 0 {
		return nil, errNoEndpoint
	}
	route := new(endpointSet)
	for urlIndex, text := range video.URLs {
		baseURL, target, isValid := splitVideoURL(text)
		if !isValid {
			return nil, fmt.Errorf("the play URL at index=%d is not an absolute http or https URL", urlIndex)
		}
		var index int
		if route, index = route.withEndpoint(c.getEndpoint(baseURL)); index == len(route.videoTargets) {
			route.videoTargets, route.Preferred = append(route.videoTargets, target), append(route.Preferred, index)
		}
	}
	route, _ = route.withEndpoint(c.endpoints.endpoints[c.endpoints.Select(latency.NoIndex, c.getElapsed())])
	return route, nil
}

// splitVideoURL returns no error, because that of url.Parse would contain the video's ID. target has the path and the query.
func splitVideoURL(text string) (baseURL, target string, isValid bool) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", "", false
	}
	return parsed.Scheme + "://" + parsed.Host, parsed.RequestURI(), true
}
