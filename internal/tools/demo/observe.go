package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	adminRequestTimeout = 15 * time.Second
	tierPollInterval    = 250 * time.Millisecond
	statBlockBytes      = 512
)

// placement is the response to GET /v1/videos/{id}/placement.
type placement struct {
	Tier          string   `json:"tier"`
	DataFragments int      `json:"data_fragments"`
	Replicas      []holder `json:"replicas"`
	Fragments     []holder `json:"fragments"`
}

type holder struct {
	Node   string `json:"node"`
	Region string `json:"region"`
}

func (p placement) String() string {
	text := fmt.Sprintf("%s, with %d replicas", p.Tier, len(p.Replicas))
	if len(p.Fragments) > 0 {
		text += fmt.Sprintf(" and %d fragments (any %d suffice)", len(p.Fragments), p.DataFragments)
	}
	return text
}

// selectHolders returns at most maxCount nodes of region, those with a replica first.
func (p placement) selectHolders(region string, maxCount int) []string {
	var nodes []string
	for _, candidate := range slices.Concat(p.Replicas, p.Fragments) {
		if candidate.Region == region && len(nodes) < maxCount && !slices.Contains(nodes, candidate.Node) {
			nodes = append(nodes, candidate.Node)
		}
	}
	return nodes
}

func (r *runner) fetchPlacement(ctx context.Context, v video) (placement, error) {
	var result placement
	request := httputil.Request{Endpoint: r.state.Nodes[0].AdminURL, Path: "/v1/videos/" + v.id + "/placement", Token: r.state.Token, Timeout: adminRequestTimeout}
	err := httputil.SendJSON(ctx, request, nil, &result)
	return result, err
}

func (r *runner) waitForTier(ctx context.Context, v video, expectedTier string, timeout time.Duration) (placement, error) {
	for deadline := time.Now().Add(timeout); ; {
		current, err := r.fetchPlacement(ctx, v)
		if err != nil || current.Tier == expectedTier {
			return current, err
		}
		if time.Now().After(deadline) {
			return current, fmt.Errorf("timeout: video %d is %s; expected %s", v.seed, current, expectedTier)
		}
		if !wait.Sleep(ctx, tierPollInterval) {
			return current, ctx.Err()
		}
	}
}

// sumMetric adds a counter over all nodes and labels.
func (r *runner) sumMetric(ctx context.Context, name string) (total float64, err error) {
	for _, node := range r.state.Nodes {
		body, err := httputil.Send(ctx, httputil.Request{Endpoint: node.AdminURL, Path: "/metrics", Token: r.state.Token, Timeout: adminRequestTimeout})
		if err != nil {
			return 0, err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
		if err != nil {
			return 0, fmt.Errorf("parse the metrics of %s: %w", node.Name, err)
		}
		for _, metric := range families[name].GetMetric() {
			total += metric.GetCounter().GetValue()
		}
	}
	return total, nil
}

// measureAllocatedBytes adds the blocks that the nodes' directories occupy.
func (r *runner) measureAllocatedBytes() (totalBytes int64, err error) {
	addFile := func(_ string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) { // The node has deleted it since the listing.
			return nil
		}
		if err == nil {
			totalBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return err
	}
	for _, node := range r.state.Nodes {
		if err := errors.Join(filepath.Walk(node.FastDirectory, addFile), filepath.Walk(node.CapacityDirectory, addFile)); err != nil {
			return 0, fmt.Errorf("measure the directories of %s: %w", node.Name, err)
		}
	}
	return totalBytes, nil
}
