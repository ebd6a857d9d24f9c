package checker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// requestTimeout outlasts a pause, so that a resumed node answers the requests that waited for it.
const requestTimeout = 30 * time.Second

// client performs one operation per call, without retries, and describes it in an Event.
type client struct {
	httpClient *http.Client
	token      string
	nodes      *nodeTable
	startedAt  time.Time
}

func newClient(state devcluster.State) *client {
	transport := &http.Transport{MaxIdleConnsPerHost: 32, DisableCompression: true}
	result := &client{
		httpClient: &http.Client{Transport: transport, Timeout: requestTimeout},
		token:      state.Token, nodes: &nodeTable{}, startedAt: time.Now(),
	}
	for _, node := range state.Nodes {
		if !node.IsRemoved {
			result.nodes.addNode(node)
		}
	}
	return result
}

func (c *client) getTime() time.Duration { return time.Since(c.startedAt) }

// sendRequest fills in the outcome of event, and returns the body of a successful response as far as it arrived.
func (c *client) sendRequest(ctx context.Context, event *Event, method, url string, body io.Reader) []byte {
	event.Start = c.getTime()
	defer func() { event.End = c.getTime() }()
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		event.Error = err.Error()
		return nil
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if event.RangeBytes > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", event.RangeOffset, event.RangeOffset+event.RangeBytes-1))
	}
	if event.HasPrecondition {
		request.Header.Set("If-Match", event.ETag)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		event.Status, event.Error = 0, err.Error()
		return nil
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	event.Status, event.HasRetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
	if response.StatusCode >= http.StatusMultipleChoices {
		event.Error = string(bytes.TrimSpace(data))
		return nil
	}
	if err != nil {
		event.Error = err.Error()
	}
	event.ETag = cmp.Or(event.ETag, response.Header.Get("ETag"))
	if event.Operation == OperationGet || event.Operation == OperationHead {
		event.ContentRange = response.Header.Get("Content-Range")
		event.ContentLength, event.ReceivedBytes, event.Digest = int(response.ContentLength), len(data), computeDigest(data)
	}
	return data
}

// sendForJSON is send for a JSON response, and reports whether it decoded one into result.
func (c *client) sendForJSON(ctx context.Context, event *Event, method, url string, body io.Reader, result any) bool {
	data := c.sendRequest(ctx, event, method, url, body)
	if event.Error != "" {
		return false
	}
	if err := json.Unmarshal(data, result); err != nil {
		event.Error = err.Error()
	}
	return event.Error == ""
}

// upload sends every other video with chunked transfer coding.
func (c *client) upload(ctx context.Context, node string, index int, content []byte) Event {
	event := Event{Operation: OperationUpload, Node: node, Video: index, SizeBytes: len(content)}
	var body io.Reader = bytes.NewReader(content)
	if index%2 == 0 {
		body = io.MultiReader(body)
	}
	var result struct{ ID string }
	if c.sendForJSON(ctx, &event, http.MethodPost, c.nodes.getNode(node).URL+"/v1/videos", body, &result) {
		event.ID = result.ID
	}
	return event
}

// requestVideo completes event, which is a read, a delete or a demotion of the video with the given id.
func (c *client) requestVideo(ctx context.Context, event Event, id string) Event {
	method, url := http.MethodGet, c.nodes.getNode(event.Node).URL+"/v1/videos/"+id
	switch event.Operation {
	case OperationHead:
		method = http.MethodHead
	case OperationDelete:
		method, url = http.MethodDelete, url+"?purge=true"
	case OperationDemote:
		method, url = http.MethodPost, c.nodes.getNode(event.Node).AdminURL+"/v1/videos/"+id+"/demote"
	}
	c.sendRequest(ctx, &event, method, url, nil)
	return event
}

func (c *client) getHealth(ctx context.Context, node string) Event {
	event := Event{Operation: OperationHealth, Node: node}
	c.sendRequest(ctx, &event, http.MethodGet, c.nodes.getNode(node).URL+"/healthz", nil)
	return event
}

// list reads every page.
func (c *client) list(ctx context.Context, node string) (event Event, ids []string) {
	event = Event{Operation: OperationList, Node: node}
	startedAt := c.getTime()
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		var page struct {
			IDs        []string `json:"ids"`
			NextCursor string   `json:"next_cursor"`
		}
		if !c.sendForJSON(ctx, &event, http.MethodGet, c.nodes.getNode(node).AdminURL+"/v1/videos?cursor="+cursor, nil, &page) {
			break
		}
		cursor, ids = page.NextCursor, append(ids, page.IDs...)
	}
	event.Start = startedAt
	return event, ids
}
