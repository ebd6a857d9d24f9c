package replay

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/tools/policysim"
)

const requestTimeout = 30 * time.Second

// cluster performs the requests of a trace over HTTP.
type cluster struct {
	client  *http.Client
	token   string
	nodes   []Node
	regions [policysim.RegionCount][]Node
	videos  []video
}

type video struct {
	sizeBytes int64
	id        string        // set before uploaded is closed
	uploaded  chan struct{} // closed once the upload is acknowledged
}

func newCluster(trace *policysim.Trace, nodes []Node, token string) *cluster {
	c := &cluster{
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: setupConcurrency}},
		token:  token,
		nodes:  nodes,
	}
	for _, traced := range trace.Videos {
		c.videos = append(c.videos, video{sizeBytes: traced.SizeBytes, uploaded: make(chan struct{})})
	}
	return c
}

func drawNode(nodes []Node) Node {
	return nodes[rand.IntN(len(nodes))]
}

// generateContent returns the first byteCount bytes of a video.
func generateContent(index policysim.VideoIndex, byteCount int64) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint32(seed[:], uint32(index))
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8(seed).Read(content) // it never fails
	return content
}

func (c *cluster) uploadVideo(ctx context.Context, index policysim.VideoIndex) error {
	target := &c.videos[index]
	body, err := c.sendRequest(ctx, httputil.Request{
		Method: http.MethodPost, Endpoint: drawNode(c.nodes).URL, Path: "/v1/videos", Token: c.token,
		Body: bytes.NewReader(generateContent(index, target.sizeBytes)),
	})
	if err != nil {
		return err
	}
	var response struct {
		ID string `json:"id"`
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return fmt.Errorf("decode upload response: video=%d: %w", index, err)
	}
	target.id = response.ID
	close(target.uploaded)
	return nil
}

func (c *cluster) demoteVideo(ctx context.Context, index policysim.VideoIndex) error {
	_, err := c.sendRequest(ctx, httputil.Request{Method: http.MethodPost, Endpoint: drawNode(c.nodes).AdminURL, Path: "/v1/videos/" + c.videos[index].id + "/demote", Token: c.token})
	return err
}

// readVideo waits for the upload of the video, then reads and verifies its prefix.
func (c *cluster) readVideo(ctx context.Context, read policysim.Read) error {
	target := &c.videos[read.Video]
	select {
	case <-target.uploaded:
	case <-ctx.Done():
		return ctx.Err()
	}
	header, byteCount := http.Header{}, target.sizeBytes
	if read.Fraction < 1 {
		byteCount = max(1, int64(float64(read.Fraction)*float64(target.sizeBytes)))
		header.Set("Range", fmt.Sprintf("bytes=0-%d", byteCount-1))
	}
	body, err := c.sendRequest(ctx, httputil.Request{Endpoint: drawNode(c.regions[read.Region]).URL, Path: "/v1/videos/" + target.id, Header: header})
	if err != nil {
		return err
	}
	if !bytes.Equal(body, generateContent(read.Video, byteCount)) {
		return fmt.Errorf("read video: id=%s expectedBytes=%d actualBytes=%d: the bytes differ from the upload", target.id, byteCount, len(body))
	}
	return nil
}

// scrapeCounters returns the sum of the counters of all nodes.
func (c *cluster) scrapeCounters(ctx context.Context) (policysim.Counters, error) {
	var counters policysim.Counters
	for _, node := range c.nodes {
		body, err := c.sendRequest(ctx, httputil.Request{Endpoint: node.AdminURL, Path: "/metrics"})
		if err != nil {
			return counters, fmt.Errorf("scrape counters: %w", err)
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
		if err != nil {
			return counters, fmt.Errorf("parse metrics: adminURL=%s: %w", node.AdminURL, err)
		}
		for name, sum := range map[string]*int64{
			"coralreel_demotions_total":  &counters.Demotions,
			"coralreel_promotions_total": &counters.Promotions,
			"coralreel_rebuilds_total":   &counters.Rebuilds,
		} {
			for _, metric := range families[name].GetMetric() {
				*sum += int64(metric.GetCounter().GetValue())
			}
		}
	}
	return counters, nil
}

func (c *cluster) sendRequest(ctx context.Context, request httputil.Request) ([]byte, error) {
	request.Client, request.Timeout = c.client, requestTimeout
	return httputil.Send(ctx, request)
}
