package devcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	probeTimeout       = 2 * time.Minute
	requestTimeout     = 15 * time.Second
	maxProbesPerRegion = 10
)

// probeRegions uploads a video through several nodes of each region, reads it
// back through a node of the next region, and deletes it.
func (c *Cluster) probeRegions(ctx context.Context, nodes []*process) error {
	state, err := ReadState(string(c.layout))
	if err != nil {
		return err
	}
	roots, err := c.LoadRootCAs()
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	var uploaders []*process
	for region := range regionNames {
		regionNodes := selectRegion(nodes, region)
		uploaders = append(uploaders, regionNodes[:min(len(regionNodes), maxProbesPerRegion)]...)
	}
	return forEachProcess(ctx, uploaders, maxConcurrentRequests, func(ctx context.Context, uploader *process) error {
		readers := selectRegion(nodes, (uploader.Region+1)%len(regionNames))
		reader := readers[slices.Index(uploaders, uploader)%len(readers)]
		if err := c.probeNodes(ctx, client, state.Token, uploader, reader); err != nil {
			return fmt.Errorf("the cluster is not ready (logs: %s): %w", c.layout.getPath("logs"), err)
		}
		return nil
	})
}

func (c *Cluster) probeNodes(ctx context.Context, client *http.Client, token string, uploader, reader *process) error {
	retryRequest := func(node *process, method, path string, body []byte) (response []byte, err error) {
		err = retryUntilSuccess(ctx, probeTimeout, func(ctx context.Context) (err error) {
			if err := c.checkRunning([]*process{node}); err != nil {
				return permanentError{err}
			}
			response, err = sendRequest(ctx, httputil.Request{
				Client: client, Method: method, Endpoint: node.getURL(), Path: path, Token: token, Body: bytes.NewReader(body),
			})
			return err
		})
		return response, err
	}
	content := []byte("readiness probe " + rand.Text())
	response, err := retryRequest(uploader, http.MethodPost, "/v1/videos", content)
	if err != nil {
		return err
	}
	var video struct {
		ID string `json:"id"`
	}
	if err := json.Unmarshal(response, &video); err != nil {
		return fmt.Errorf("decode the upload response of %s: %w", uploader.Name, err)
	}
	actualContent, err := retryRequest(reader, http.MethodGet, "/v1/videos/"+video.ID, nil)
	if err != nil {
		return err
	}
	if !bytes.Equal(actualContent, content) {
		return fmt.Errorf("read probe from %s: actual=%.100q expected=%q", reader.Name, actualContent, content)
	}
	_, err = retryRequest(uploader, http.MethodDelete, "/v1/videos/"+video.ID+"?purge=true", nil)
	return err
}

// sendRequest returns the body of a 2xx response, and closes the connection. Any other status below
// 500 is a permanentError.
func sendRequest(ctx context.Context, request httputil.Request) ([]byte, error) {
	request.Header, request.Timeout = http.Header{"Connection": {"close"}}, requestTimeout
	body, err := httputil.Send(ctx, request)
	if status, isStatus := errors.AsType[*httputil.StatusError](err); isStatus && status.StatusCode < http.StatusInternalServerError {
		return nil, permanentError{err}
	}
	return body, err
}
