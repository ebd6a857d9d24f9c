// Package replay runs a compressed trace against a cluster, to check the
// simulator: it compares the cluster's counters with the predicted ones.
//
// The comparison is valid only for an otherwise idle cluster that has the
// trace's half-life, cache.memory_bytes=0 and fast-tier capacity to spare.
package replay

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/tools/policysim"
)

const (
	// Tolerance is the largest relative error of a prediction that counts as confirmed.
	Tolerance = 0.15

	setupConcurrency   = 128
	requestConcurrency = 1024
)

// Node is one node of the cluster.
type Node struct{ Region, URL, AdminURL string }

// Comparison is the predicted and the actual increase of one counter.
type Comparison struct {
	Counter   string `json:"counter"`
	Predicted int64  `json:"predicted"`
	Actual    int64  `json:"actual"`
	// RelativeError is (Predicted-Actual)/Actual.
	RelativeError float64 `json:"relative_error"`
}

// IsConfirmed reports whether the prediction is within Tolerance.
func (c Comparison) IsConfirmed() bool {
	return math.Abs(c.RelativeError) <= Tolerance
}

// FormatComparisons returns comparisons as a table for a terminal.
func FormatComparisons(comparisons []Comparison) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-10s  %9s  %9s  %7s\n", "COUNTER", "PREDICTED", "ACTUAL", "ERROR")
	for _, c := range comparisons {
		fmt.Fprintf(&text, "%-10s  %9d  %9d  %+6.1f%%\n", c.Counter, c.Predicted, c.Actual, 100*c.RelativeError)
	}
	return text.String()
}

// CompareCounters uploads and demotes the initial library of trace, and runs
// the trace in real time. Any failed request or wrong byte is an error. The
// uploaded videos stay in the cluster. options has the cluster's width and storage ratio.
func CompareCounters(ctx context.Context, trace *policysim.Trace, options policysim.Options,
	nodes []Node, adminToken string,
) ([]Comparison, error) {
	predicted, err := policysim.PredictCounters(ctx, trace, options)
	if err != nil {
		return nil, err
	}
	regions := map[string][]Node{}
	for _, node := range nodes {
		regions[node.Region] = append(regions[node.Region], node)
	}
	if len(regions) != policysim.RegionCount {
		return nil, fmt.Errorf("replay trace: the nodes are in %d regions, expected %d", len(regions), policysim.RegionCount)
	}
	c := newCluster(trace, nodes, adminToken)
	defer c.client.CloseIdleConnections()
	for region, name := range slices.Sorted(maps.Keys(regions)) {
		c.regions[region] = regions[name]
	}
	if err := prepareLibrary(ctx, c, trace); err != nil {
		return nil, fmt.Errorf("prepare library: %w", err)
	}
	before, err := c.scrapeCounters(ctx)
	if err != nil {
		return nil, err
	}
	if err := runSteps(ctx, c, trace); err != nil {
		return nil, fmt.Errorf("replay trace: %w", err)
	}
	after, err := c.scrapeCounters(ctx)
	if err != nil {
		return nil, err
	}
	return []Comparison{
		newComparison("demotions", predicted.Demotions, after.Demotions-before.Demotions),
		newComparison("promotions", predicted.Promotions, after.Promotions-before.Promotions),
		newComparison("rebuilds", predicted.Rebuilds, after.Rebuilds-before.Rebuilds),
	}, nil
}

func newComparison(counter string, predicted, actual int64) Comparison {
	return Comparison{Counter: counter, Predicted: predicted, Actual: actual, RelativeError: float64(predicted-actual) / float64(max(1, actual))}
}

func prepareLibrary(ctx context.Context, c *cluster, trace *policysim.Trace) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for index, video := range trace.Videos {
		if video.CreatedAt < 0 {
			group.Go(func() error {
				if err := c.uploadVideo(ctx, policysim.VideoIndex(index)); err != nil {
					return err
				}
				return c.demoteVideo(ctx, policysim.VideoIndex(index))
			})
		}
	}
	return group.Wait()
}

// runSteps starts every request at its time in the trace, and returns at the end of the trace.
func runSteps(ctx context.Context, c *cluster, trace *policysim.Trace) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	start := time.Now()
	waitUntil := func(offset time.Duration) bool {
		select {
		case <-time.After(time.Until(start.Add(offset))):
		case <-groupContext.Done():
		}
		return groupContext.Err() == nil
	}
	for step := range trace.Steps {
		if !waitUntil(step.Start) {
			break
		}
		for _, video := range step.Uploads {
			group.Go(func() error { return c.uploadVideo(groupContext, video) })
		}
		for _, read := range step.Reads {
			if waitUntil(read.Time) {
				group.Go(func() error { return c.readVideo(groupContext, read) })
			}
		}
	}
	waitUntil(trace.Duration)
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
