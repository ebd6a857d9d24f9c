package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	probeTimeout = 15 * time.Second
	// probeGracePeriod is how long the other probes may take after a node without a quorum has answered.
	probeGracePeriod = 2 * time.Second
	probeBatchSize   = 9
	requestTimeout   = 3 * time.Minute
)

// ErrConflict reports that the map is not at the epoch that a request named.
var ErrConflict = errors.New("the cluster map has changed")

// Client calls the admin API under /v1/cluster/ on one node.
type Client struct {
	endpoint, token string
	// Controllers is that node's view of the control plane when the Client was created.
	Controllers ControllerStatus
}

// Connect selects among the admin URLs in endpoints a node that answers, preferably one that reaches a controller quorum.
func Connect(ctx context.Context, endpoints []string, token string) (*Client, error) {
	return ConnectToRelease(ctx, endpoints, token, 0)
}

// ConnectToRelease is Connect among the nodes whose release supports minVersion.
func ConnectToRelease(ctx context.Context, endpoints []string, token string, minVersion clustermap.FormatVersion) (*Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		client *Client
		err    error
	}
	firstErr := errors.New("no admin endpoint is known")
	var best *Client
	failureCount := 0
	for batch := range slices.Chunk(interleaveThirds(endpoints), probeBatchSize) {
		results := make(chan result, len(batch))
		for _, endpoint := range batch {
			go func() {
				client := &Client{endpoint: endpoint, token: token}
				results <- result{client, client.probeNode(ctx, minVersion)}
			}()
		}
		for range batch {
			switch probed := <-results; {
			case probed.err != nil:
				if failureCount++; failureCount == 1 {
					firstErr = probed.err
				}
			case probed.client.Controllers.HasQuorum:
				return probed.client, nil
			case best == nil || probed.client.Controllers.ReachableCount > best.Controllers.ReachableCount:
				best = probed.client
				defer time.AfterFunc(probeGracePeriod, cancel).Stop()
			}
		}
		if best != nil {
			return best, nil
		}
	}
	return nil, fmt.Errorf("none of %d admin endpoints is usable: %w", len(endpoints), firstErr)
}

func (c *Client) probeNode(ctx context.Context, minVersion clustermap.FormatVersion) error {
	if err := c.callJSON(ctx, probeTimeout, http.MethodGet, "controllers", nil, &c.Controllers); err != nil {
		return err
	}
	if c.Controllers.NewestFormatVersion < minVersion {
		return fmt.Errorf("the node at %s runs an older release than this program: upgrade every node and controller first", c.endpoint)
	}
	return nil
}

// interleaveThirds reorders endpoints, which are usually grouped by region, so that each batch spans the regions.
func interleaveThirds(endpoints []string) []string {
	stride := (len(endpoints) + clustermap.RegionCount - 1) / clustermap.RegionCount
	var ordered []string
	for offset := range stride {
		for index := offset; index < len(endpoints); index += stride {
			ordered = append(ordered, endpoints[index])
		}
	}
	return ordered
}

// FetchMap returns the node's cluster map.
func (c *Client) FetchMap(ctx context.Context) (*clustermap.Map, error) {
	data, err := httputil.Send(ctx, c.buildRequest(requestTimeout, http.MethodGet, "map?format=binary"))
	if err != nil {
		return nil, convertError(err)
	}
	return clustermap.Decode(data)
}

// SubmitChange plans request, and applies it if request.Apply is set.
func (c *Client) SubmitChange(ctx context.Context, request protocol.ChangeRequest) (plan protocol.ChangePlan, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodPost, "changes", request, &plan)
	return plan, err
}

// SubmitRecovery plans a recovery from a lost quorum, and performs it if request.Apply is set.
func (c *Client) SubmitRecovery(ctx context.Context, request RecoveryRequest) (plan RecoveryPlan, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodPost, "recover", request, &plan)
	return plan, err
}

// SubmitUpgrade plans the raise of the format version, and performs it if request.Apply is set.
func (c *Client) SubmitUpgrade(ctx context.Context, request UpgradeRequest) (plan UpgradePlan, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodPost, "upgrade", request, &plan)
	return plan, err
}

func (c *Client) callJSON(ctx context.Context, timeout time.Duration, method, path string, input, output any) error {
	return convertError(httputil.SendJSON(ctx, c.buildRequest(timeout, method, path), input, output))
}

func (c *Client) buildRequest(timeout time.Duration, method, path string) httputil.Request {
	return httputil.Request{Method: method, Endpoint: c.endpoint, Path: "/v1/cluster/" + path, Token: c.token, Timeout: timeout}
}

// convertError reduces an error response to its detail, which the controllers word for the operator.
func convertError(err error) error {
	status, isStatus := errors.AsType[*httputil.StatusError](err)
	switch {
	case !isStatus || status.Detail == "":
		return err
	case status.StatusCode == http.StatusConflict:
		return fmt.Errorf("%w: %s", ErrConflict, status.Detail)
	}
	return errors.New(status.Detail)
}
