package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const adminTimeout = 30 * time.Second

// adminClient calls the admin API, which is never on the measured path.
type adminClient struct {
	httpClient *http.Client
	token      string
	nodes      []Node // those with an AdminURL
}

type placement struct {
	Tier     string `json:"tier"`
	Replicas []struct {
		Node string `json:"node"`
	} `json:"replicas"`
}

func newAdminClient(target Target) *adminClient {
	admin := &adminClient{
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, MaxIdleConns: maxIdleConnectionCount, DisableCompression: true}},
		token:      target.Token,
	}
	for _, node := range target.Nodes {
		if node.AdminURL != "" {
			admin.nodes = append(admin.nodes, node)
		}
	}
	return admin
}

func (admin *adminClient) sendRequest(ctx context.Context, method, baseURL, path string, timeout time.Duration) ([]byte, error) {
	body, err := httputil.Send(ctx, httputil.Request{
		Client: admin.httpClient, Method: method, Endpoint: strings.TrimSuffix(baseURL, "/"), Path: path, Token: admin.token, Timeout: timeout,
	})
	if status, isStatus := errors.AsType[*httputil.StatusError](err); isStatus {
		return nil, fmt.Errorf("url=%s: %w", baseURL, &statusError{status: status.StatusCode, body: string(status.Body)})
	}
	return body, err
}

// sendVideoRequest calls /v1/videos/{id}/{action} on a random node.
func (admin *adminClient) sendVideoRequest(ctx context.Context, method string, video *Video, action string) ([]byte, error) {
	if len(admin.nodes) == 0 {
		return nil, errors.New("no node has an admin URL")
	}
	node := admin.nodes[rand.IntN(len(admin.nodes))]
	body, err := admin.sendRequest(ctx, method, node.AdminURL, "/v1/videos/"+video.ID.String()+"/"+action, adminTimeout)
	if err != nil {
		return nil, fmt.Errorf("%s: video=%s: %w", action, video.ID.GetLabel(), err)
	}
	return body, nil
}

func (admin *adminClient) demoteVideo(ctx context.Context, video *Video) error {
	_, err := admin.sendVideoRequest(ctx, http.MethodPost, video, "demote?keep_pins=true")
	return err
}

func (admin *adminClient) getPlacement(ctx context.Context, video *Video) (placement, error) {
	var current placement
	body, err := admin.sendVideoRequest(ctx, http.MethodGet, video, "placement")
	if err == nil {
		err = json.Unmarshal(body, &current)
	}
	return current, err
}
