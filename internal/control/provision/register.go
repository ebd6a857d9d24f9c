package provision

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	registrationTimeout       = 45 * time.Second
	registrationRetryInterval = 200 * time.Millisecond
	mapRequestTimeout         = 3 * time.Second
	changeRequestTimeout      = 20 * time.Second
)

// errRetryable marks a failure that another node or a later attempt may not have.
var errRetryable = errors.New("cluster unavailable")

// registrar adds nodes to a running cluster through its admin API.
type registrar struct {
	client    *http.Client
	token     string
	plan      *plan
	nodes     []placement.NodeSpec
	isApplied bool
}

// registerNodes returns a map that contains newNodes, asking each of contacts in turn.
func registerNodes(
	ctx context.Context, authority *secrets.Authority, clusterPlan *plan, contacts, newNodes []placement.NodeSpec,
) (*clustermap.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	roots, err := authority.LoadListenerRoots()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: roots}}
	defer transport.CloseIdleConnections()
	r := &registrar{
		client: &http.Client{Transport: transport}, token: authority.GetAdminToken(), plan: clusterPlan, nodes: newNodes,
	}
	var lastFailure error
	order := rand.Perm(len(contacts)) // leaves a dead region sooner than the order of the topology
	for attempt := 0; ; attempt++ {
		clusterMap, err := r.attemptRegistration(ctx, contacts[order[attempt%len(order)]].AdminURL)
		if err == nil || !errors.Is(err, errRetryable) {
			return clusterMap, err
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = err
		}
		if !wait.Sleep(ctx, registrationRetryInterval) {
			return nil, fmt.Errorf("fetch the cluster map, or add nodes to it, which needs a controller quorum (safe to repeat): %w", lastFailure)
		}
	}
}

func (r *registrar) attemptRegistration(ctx context.Context, adminURL string) (*clustermap.Map, error) {
	clusterMap, err := r.fetchMap(ctx, adminURL)
	if err != nil {
		return nil, err
	}
	if err := r.plan.checkFixedFields(clusterMap); err != nil {
		return nil, err
	}
	missingNodes, err := findMissingNodes(clusterMap, r.nodes)
	if err != nil || len(missingNodes) == 0 {
		return clusterMap, err
	}
	if !r.isApplied {
		if err := r.addMissingNodes(ctx, adminURL, describeNodes(missingNodes), clusterMap.Epoch); err != nil {
			return nil, err
		}
		r.isApplied = true
	}
	return nil, fmt.Errorf("%w: the new map has not reached %s", errRetryable, adminURL)
}

func (r *registrar) fetchMap(ctx context.Context, adminURL string) (*clustermap.Map, error) {
	encodedMap, err := httputil.Send(ctx, httputil.Request{Client: r.client, Endpoint: adminURL, Path: "/v1/cluster/map?format=binary", Token: r.token, Timeout: mapRequestTimeout})
	if err != nil {
		return nil, markRetryable(err)
	}
	return clustermap.Decode(encodedMap)
}

// addMissingNodes adds the nodes that the map at epoch lacks. The change names no epoch, because the map
// advances constantly while slots move.
func (r *registrar) addMissingNodes(ctx context.Context, adminURL string, nodes []protocol.NewNode, epoch clustermap.Epoch) error {
	err := r.postChange(ctx, adminURL, protocol.ChangeRequest{Add: nodes, Apply: true})
	if err == nil || errors.Is(err, errRetryable) {
		return err
	}
	// A newer map may have the nodes already. A plan for epoch then conflicts, which is retryable.
	if planErr := r.postChange(ctx, adminURL, protocol.ChangeRequest{Add: nodes, Epoch: &epoch}); errors.Is(planErr, errRetryable) {
		return errors.Join(err, errRetryable)
	}
	return err
}

func (r *registrar) postChange(ctx context.Context, adminURL string, change protocol.ChangeRequest) error {
	request := httputil.Request{Client: r.client, Method: http.MethodPost, Endpoint: adminURL, Path: "/v1/cluster/changes", Token: r.token, Timeout: changeRequestTimeout}
	return markRetryable(httputil.SendJSON(ctx, request, change, nil))
}

// markRetryable adds errRetryable to every error but a refusal of the request itself.
func markRetryable(err error) error {
	status, isStatus := errors.AsType[*httputil.StatusError](err)
	if err == nil || isStatus && status.StatusCode < http.StatusInternalServerError && status.StatusCode != http.StatusConflict {
		return err
	}
	return fmt.Errorf("%w: %w", errRetryable, err)
}
