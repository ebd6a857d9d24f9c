package testcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
)

// Request is an HTTP request. Token, Header and Body may be empty.
type Request struct {
	Method, URL, Token string
	Header             http.Header
	Body               []byte
}

// Response is an HTTP response with its complete body.
type Response struct {
	*http.Response
	Content []byte
}

// Video is an acknowledged upload.
type Video struct {
	ID      string `json:"id"`
	Content []byte `json:"-"`
}

// NewClient returns a client that has its own connections. It trusts the PrivateCA, and the
// cluster's CA as it is when a connection opens.
func (cluster *Cluster) NewClient() *http.Client {
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		certificatesPEM, err := os.ReadFile(cluster.GetCAPath())
		if err != nil {
			return nil, err
		}
		dialer := tls.Dialer{Config: cluster.PrivateCA.NewTLSConfig()}
		dialer.Config.RootCAs.AppendCertsFromPEM(certificatesPEM)
		return dialer.DialContext(ctx, network, address)
	}
	transport := &http.Transport{DialTLSContext: dialTLS, MaxIdleConnsPerHost: 16}
	cluster.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: waitTimeout}
}

// Build returns the request in the form of net/http.
func (request Request) Build() (*http.Request, error) {
	built, err := http.NewRequest(request.Method, request.URL, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	maps.Copy(built.Header, request.Header)
	if request.Token != "" {
		built.Header.Set("Authorization", "Bearer "+request.Token)
	}
	return built, nil
}

// TrySend sends request once. A status other than expectedStatuses is an error.
func (cluster *Cluster) TrySend(request Request, expectedStatuses ...int) (response Response, err error) {
	built, err := request.Build()
	if err != nil {
		return response, err
	}
	if response.Response, err = cluster.Client.Do(built); err != nil { //nolint:bodyclose // The next statement closes it.
		return response, err
	}
	defer response.Body.Close()
	if response.Content, err = io.ReadAll(response.Body); err != nil {
		err = fmt.Errorf("%s %s: read the body: %w", request.Method, request.URL, err)
	} else if !slices.Contains(expectedStatuses, response.StatusCode) {
		err = fmt.Errorf("%s %s: status=%d expectedStatuses=%v body=%.300q", request.Method, request.URL, response.StatusCode,
			expectedStatuses, response.Content)
	}
	return response, err
}

// Send is TrySend for a request that must get the expected status.
func (cluster *Cluster) Send(request Request, expectedStatus int) Response {
	cluster.t.Helper()
	response, err := cluster.TrySend(request, expectedStatus)
	Require(cluster.t, err)
	return response
}

// GenerateContent returns incompressible bytes.
func GenerateContent(sizeBytes int) []byte {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(rand.Uint64()))
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}

// TryUpload uploads content through baseURL, once.
func (cluster *Cluster) TryUpload(baseURL, token string, content []byte) (Video, error) {
	video := Video{Content: content}
	response, err := cluster.TrySend(Request{Method: http.MethodPost, URL: baseURL + "/v1/videos", Token: token, Body: content},
		http.StatusCreated)
	if err == nil {
		err = json.Unmarshal(response.Content, &video)
	}
	return video, err
}

// Upload stores content through the first node.
func (cluster *Cluster) Upload(content []byte) Video {
	cluster.t.Helper()
	video, err := cluster.TryUpload(cluster.Nodes[0].URL, cluster.GetToken("upload"), content)
	Require(cluster.t, err)
	return video
}

// CheckVideo reads video through baseURL, once, and compares every byte.
func (cluster *Cluster) CheckVideo(baseURL string, video Video) error {
	response, err := cluster.TrySend(Request{Method: http.MethodGet, URL: baseURL + "/v1/videos/" + video.ID}, http.StatusOK)
	if err == nil && !bytes.Equal(response.Content, video.Content) {
		err = fmt.Errorf("read id=%s through %s: wrong content of sizeBytes=%d", video.ID, baseURL, len(response.Content))
	}
	return err
}

// CallAdmin sends a request without a body to the first node's admin listener, and decodes the response.
func (cluster *Cluster) CallAdmin(method, path string, result any) error {
	response, err := cluster.TrySend(Request{Method: method, URL: cluster.Nodes[0].AdminURL + path, Token: cluster.GetToken("admin")},
		http.StatusOK)
	if err != nil {
		return err
	}
	return json.Unmarshal(response.Content, result)
}

// Demote makes a video cold.
func (cluster *Cluster) Demote(video Video) {
	cluster.t.Helper()
	WaitUntil(cluster.t, "the video is cold", func() error {
		return cluster.CallAdmin(http.MethodPost, "/v1/videos/"+video.ID+"/demote", new(any))
	})
}

// Placement is the part of a video's placement that tests use.
type Placement struct {
	Tier      string
	Replicas  []struct{ Node string }
	Fragments []struct{ Node string }
}

// FetchPlacement returns what the reachable holders of a video have on disk.
func (cluster *Cluster) FetchPlacement(video Video) (placement Placement, err error) {
	err = cluster.CallAdmin(http.MethodGet, "/v1/videos/"+video.ID+"/placement", &placement)
	return placement, err
}

// WaitUntilHealthy waits until every node is reachable and safe to stop, no video is degraded, no slot
// moves, and every controller accepts changes.
func (cluster *Cluster) WaitUntilHealthy() {
	cluster.t.Helper()
	WaitUntil(cluster.t, "the cluster is healthy", func() error {
		var status struct {
			DegradedVideos int `json:"degraded_videos"`
			MovingSlots    int `json:"moving_slots"`
			Nodes          []struct {
				Name         string
				IsReachable  bool `json:"reachable"`
				IsSafeToStop bool `json:"safe_to_stop"`
			}
			ControlPlane struct {
				Controllers []struct{ Name, Problem string }
			} `json:"control_plane"`
		}
		if err := cluster.CallAdmin(http.MethodGet, "/v1/status", &status); err != nil {
			return err
		}
		isHealthy := status.DegradedVideos+status.MovingSlots == 0 && len(status.Nodes) == len(cluster.Nodes)
		for _, node := range status.Nodes {
			isHealthy = isHealthy && node.IsReachable && node.IsSafeToStop
		}
		for _, controller := range status.ControlPlane.Controllers {
			isHealthy = isHealthy && controller.Problem == ""
		}
		if !isHealthy {
			return fmt.Errorf("status=%+v", status)
		}
		return nil
	})
}

// WaitForControllers waits until every controller passes its health check.
func (cluster *Cluster) WaitForControllers() {
	cluster.t.Helper()
	for _, controller := range cluster.Controllers {
		WaitUntil(cluster.t, controller.Name+" is healthy", func() error {
			healthURL := "http://" + net.JoinHostPort(cluster.options.Host, strconv.Itoa(controller.port+2)) + "/healthz"
			_, err := cluster.TrySend(Request{Method: http.MethodGet, URL: healthURL}, http.StatusOK)
			return err
		})
	}
}
