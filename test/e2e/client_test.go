package e2e

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const (
	chunkBytes      = 256 << 10
	smallBytes      = 8_300
	multiChunkBytes = 2*chunkBytes + 12_345
	// multiRangeBytes exceeds the 4 MiB that one fetch between nodes carries.
	multiRangeBytes = 16*chunkBytes + multiChunkBytes
	concurrency     = 16
	epochMetric     = "coralreel_map_epoch"
)

var (
	// A node closes a connection without a first request after 10 s, and net/http does not repeat a POST that meets that.
	httpClient        = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: concurrency, IdleConnTimeout: 5 * time.Second}}
	errUnavailable    = errors.New("status=503")
	errOutcomeUnknown = errors.New("the outcome of an upload is unknown")
)

type video struct {
	id      string
	content []byte
}

func (v video) getURL(node devcluster.NodeState) string { return node.URL + "/v1/videos/" + v.id }

func generateContent(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.Read(content) // It never fails.
	return content
}

type response struct {
	status int
	header http.Header
	body   []byte
}

// sendRequest takes headers as alternating names and values.
func sendRequest(method, url string, body []byte, headers ...string) (response, error) {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return response{}, err
	}
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	received, err := httpClient.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	return response{status: received.StatusCode, header: received.Header, body: data}, err
}

// checkStatus wraps errUnavailable for an unexpected 503.
func (r response) checkStatus(expectedStatus int) error {
	if r.status == http.StatusServiceUnavailable && expectedStatus != r.status {
		return fmt.Errorf("%w: %s", errUnavailable, r.body)
	}
	return checkCondition(r.status == expectedStatus, "status=%d, expected %d: %.200q", r.status, expectedStatus, r.body)
}

// tryRequest sends the admin token, unless headers replace it.
func (c cluster) tryRequest(expectedStatus int, method, url string, body []byte, headers ...string) (response, error) {
	received, err := sendRequest(method, url, body, append([]string{"Authorization", "Bearer " + c.getState().Token}, headers...)...)
	if err == nil {
		err = received.checkStatus(expectedStatus)
	}
	if err != nil {
		err = fmt.Errorf("%s %s: %w", method, url, err)
	}
	return received, err
}

// expectStatus sends one request, and checks the format of an error response.
func (c cluster) expectStatus(expectedStatus int, method, url string, body []byte, headers ...string) response {
	c.Helper()
	received, err := c.tryRequest(expectedStatus, method, url, body, headers...)
	c.requireSuccess(err)
	if expectedStatus >= http.StatusBadRequest && method != http.MethodHead {
		var problem struct{ Detail string }
		c.requireSuccess(json.Unmarshal(received.body, &problem))
		c.expect(problem.Detail != "" && received.header.Get("Content-Type") == "application/problem+json" && received.header.Get("Cache-Control") == "no-store",
			"%s %s: header=%v body=%s, expected an uncacheable problem with a detail", method, url, received.header, received.body)
	}
	c.expect(expectedStatus != http.StatusServiceUnavailable || received.header.Get("Retry-After") != "", "%s %s: no Retry-After", method, url)
	return received
}

// callAdmin sends a request to the first running node, and decodes the response.
func callAdmin[Result any](c cluster, method, path, body string) (result Result) {
	c.Helper()
	c.requireSuccess(json.Unmarshal(c.expectStatus(http.StatusOK, method, c.getNodes()[0].AdminURL+path, []byte(body)).body, &result))
	return result
}

func isRetryable(err error) bool {
	return errors.Is(err, errUnavailable) || errors.Is(err, errOutcomeUnknown)
}

// retryUnavailable repeats action while it gets 503, as clients are told to. Any other error is final, except
// an upload's first two 504s: each takes a new fault during the last round trip.
func retryUnavailable(action func() error) error {
	const maxUnknownOutcomeCount = 2
	unknownOutcomeCount := 0
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := action()
		if errors.Is(err, errOutcomeUnknown) {
			unknownOutcomeCount++
		}
		if !isRetryable(err) || unknownOutcomeCount > maxUnknownOutcomeCount || time.Now().After(deadline) {
			return err
		}
	}
}

func (c cluster) forEach(count int, action func(index int) error) {
	c.Helper()
	var actions errgroup.Group
	actions.SetLimit(concurrency)
	for index := range count {
		actions.Go(func() error { return action(index) })
	}
	c.requireSuccess(actions.Wait())
}

// tryUpload wraps errOutcomeUnknown for 504, which no other request may get.
func (c cluster) tryUpload(node devcluster.NodeState, content []byte) (video, error) {
	received, err := c.tryRequest(http.StatusCreated, http.MethodPost, node.URL+"/v1/videos", content)
	if received.status == http.StatusGatewayTimeout {
		err = fmt.Errorf("%w: %w", errOutcomeUnknown, err)
		c.Log(err)
	}
	var result struct{ ID string }
	if err == nil {
		err = json.Unmarshal(received.body, &result)
	}
	return video{id: result.ID, content: content}, err
}

// uploadVideos spreads the uploads over the nodes that targets name.
func (c cluster) uploadVideos(count, sizeBytes int, targets ...string) []video {
	c.Helper()
	videos, nodes := make([]video, count), c.getNodes(targets...)
	c.forEach(count, func(index int) error {
		return retryUnavailable(func() (err error) {
			videos[index], err = c.tryUpload(nodes[index%len(nodes)], generateContent(sizeBytes))
			return err
		})
	})
	return videos
}

// uploadMixed uploads 24 small videos and 2 of several chunks.
func (c cluster) uploadMixed(targets ...string) []video {
	c.Helper()
	return append(c.uploadVideos(24, smallBytes, targets...), c.uploadVideos(2, multiChunkBytes, targets...)...)
}

// uploadBothTiers returns hot videos and then cold ones, with one of several ranges in each tier.
func (c cluster) uploadBothTiers() []video {
	c.Helper()
	upload := func() []video { return append(c.uploadMixed(), c.uploadVideos(1, multiRangeBytes)...) }
	videos := append(upload(), c.demoteVideos(upload())...)
	c.waitForRepair()
	return videos
}

func (c cluster) demoteVideos(videos []video) []video {
	c.Helper()
	nodes := c.getNodes()
	c.forEach(len(videos), func(index int) error {
		return retryUnavailable(func() error {
			_, err := c.tryRequest(http.StatusOK, http.MethodPost, nodes[index%len(nodes)].AdminURL+"/v1/videos/"+videos[index].id+"/demote", nil)
			return err
		})
	})
	return videos
}

func (c cluster) deleteVideos(videos []video, target string) {
	c.Helper()
	node := c.getNodes(target)[0]
	c.forEach(len(videos), func(index int) error {
		return retryUnavailable(func() error {
			_, err := c.tryRequest(http.StatusNoContent, http.MethodDelete, videos[index].getURL(node), nil)
			return err
		})
	})
}

func readVideo(node devcluster.NodeState, expected video) error {
	received, err := sendRequest(http.MethodGet, expected.getURL(node), nil)
	if err == nil {
		err = received.checkStatus(http.StatusOK)
	}
	if err == nil {
		err = checkCondition(bytes.Equal(received.body, expected.content), "the %d received bytes differ from the upload", len(received.body))
	}
	if err != nil {
		return fmt.Errorf("read video=%s node=%s: %w", expected.id, node.Name, err)
	}
	return nil
}

// verifyVideos reads every video through every node that targets name, and accepts no failure.
func (c cluster) verifyVideos(videos []video, targets ...string) {
	c.Helper()
	nodes := c.getNodes(targets...)
	c.forEach(len(videos)*len(nodes), func(index int) error { return readVideo(nodes[index/len(videos)], videos[index%len(videos)]) })
}

// verifyAfterRestart is verifyVideos for nodes that may answer 503 until they have caught up.
func (c cluster) verifyAfterRestart(videos []video, targets ...string) {
	c.Helper()
	nodes := c.getNodes(targets...)
	c.forEach(len(videos)*len(nodes), func(index int) error {
		return retryUnavailable(func() error { return readVideo(nodes[index/len(videos)], videos[index%len(videos)]) })
	})
}

// runUnderLoad reads videos and uploads more through the nodes that targets name while action runs.
// No request may fail. It returns videos with the new ones.
func (c cluster) runUnderLoad(videos []video, targets []string, action func()) []video {
	c.Helper()
	nodes, stop := c.getNodes(targets...), make(chan struct{})
	var load sync.WaitGroup
	var err error
	load.Go(func() {
		for index := 0; err == nil; index++ {
			select {
			case <-stop:
				return
			case <-time.After(10 * time.Millisecond):
			}
			node := nodes[index%len(nodes)]
			if err = readVideo(node, videos[index%len(videos)]); err == nil && index%17 == 0 {
				var uploaded video
				uploaded, err = c.tryUpload(node, generateContent(smallBytes))
				videos = append(slices.Clip(videos), uploaded)
			}
		}
	})
	func() {
		defer load.Wait()
		defer close(stop)
		action()
	}()
	c.requireSuccess(err)
	return videos
}

func (c cluster) getPlacement(target video) status.Placement {
	c.Helper()
	return callAdmin[status.Placement](c, http.MethodGet, "/v1/videos/"+target.id+"/placement", "")
}

func (c cluster) getStatus() admin.Status {
	c.Helper()
	return callAdmin[admin.Status](c, http.MethodGet, "/v1/status", "")
}

// countReplicas returns the number of replicas in east, central and west.
func countReplicas(placement status.Placement) (counts [3]int) {
	for _, replica := range placement.Replicas {
		counts[slices.Index([]string{"east", "central", "west"}, replica.Region)]++
	}
	return counts
}

func (c cluster) waitForLayout(videos []video, expectedTier string, expectedReplicas [3]int) {
	c.Helper()
	c.waitUntil(func() error {
		placements := make([]status.Placement, len(videos))
		c.forEach(len(videos), func(index int) error {
			received, err := c.tryRequest(http.StatusOK, http.MethodGet, c.getNodes()[0].AdminURL+"/v1/videos/"+videos[index].id+"/placement", nil)
			return errors.Join(err, json.Unmarshal(received.body, &placements[index]))
		})
		for _, placement := range placements {
			if placement.Tier != expectedTier || countReplicas(placement) != expectedReplicas {
				return fmt.Errorf("tier=%s replicas=%v, expected %s with %v", placement.Tier, placement.Replicas, expectedTier, expectedReplicas)
			}
		}
		return nil
	})
}

func (c cluster) waitForRepair() {
	c.Helper()
	c.waitUntil(c.checkRepaired)
}

// checkRepaired accepts a status only under the newest map, because an older one lacks the moves of a recent change.
func (c cluster) checkRepaired() error {
	current := c.getStatus()
	for _, node := range c.getNodes() {
		if epoch := c.sumMetric(epochMetric, node.Name); epoch != float64(current.Epoch) {
			return fmt.Errorf("node=%s has epoch=%v, and the status has epoch=%d", node.Name, epoch, current.Epoch)
		}
	}
	return checkCondition(current.DegradedVideos == 0 && current.MovingSlots == 0 && current.Totals.UnreadyGroups == 0,
		"degraded_videos=%d moving_slots=%d unready_groups=%d", current.DegradedVideos, current.MovingSlots, current.Totals.UnreadyGroups)
}

// listVideos reads every page, and returns the IDs sorted.
func (c cluster) listVideos(pageSize int) (ids []string) {
	c.Helper()
	for cursor := ""; ; {
		page := callAdmin[struct {
			IDs        []string `json:"ids"`
			NextCursor string   `json:"next_cursor"`
		}](c, http.MethodGet, fmt.Sprintf("/v1/videos?limit=%d&cursor=%s", pageSize, cursor), "")
		c.expect(len(page.IDs) <= pageSize, "a page has %d IDs, expected at most %d", len(page.IDs), pageSize)
		if ids, cursor = append(ids, page.IDs...), page.NextCursor; cursor == "" {
			slices.Sort(ids)
			return ids
		}
	}
}

func listIDs(videos []video) (ids []string) {
	for _, listed := range videos {
		ids = append(ids, listed.id)
	}
	slices.Sort(ids)
	return ids
}

// sumMetric sums over all labels, and over the nodes that targets name. It fails if a node lacks the metric.
func (c cluster) sumMetric(name string, targets ...string) (sum float64) {
	c.Helper()
	for _, node := range c.getNodes(targets...) {
		isFound := false
		lines := bufio.NewScanner(bytes.NewReader(c.expectStatus(http.StatusOK, http.MethodGet, node.AdminURL+"/metrics", nil, "Authorization", "").body))
		for lines.Scan() {
			if line := lines.Text(); strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
				value, err := strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64)
				c.requireSuccess(err)
				sum, isFound = sum+value, true
			}
		}
		c.expect(isFound, "node=%s lacks metric=%s", node.Name, name)
	}
	return sum
}

// measureMetric returns the growth of a metric's sum while action runs.
func (c cluster) measureMetric(name string, action func()) float64 {
	c.Helper()
	before := c.sumMetric(name)
	action()
	return c.sumMetric(name) - before
}
