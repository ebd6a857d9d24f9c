package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestFindEndpointReturnsAHealthyHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, _ := videotest.GenerateVideo(1, 0, 10)
		urls := []string{"https://a", "https://b", "https://c", "https://d"}
		table := routing.Table{Groups: [][3][]int{{{1, 2}}}}
		for _, url := range urls {
			table.NodeKeys = append(table.NodeKeys, routing.ComputeNodeKey(url))
		}
		var drainingURLs []string
		serveRequest := func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == routing.Path {
				_ = json.NewEncoder(writer).Encode(table)
			} else if request.URL.Path != healthPath { // Release 0.6.0 has no play URLs.
				writer.WriteHeader(http.StatusNotFound)
			} else if slices.Contains(drainingURLs, "https://"+request.URL.Host) {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}
		c := newTestClient(t, urls, Options{Transport: handlerTransport(serveRequest)})
		for _, holderIndex := range routing.NewRouter(table, urls).FindEndpoints(id)[:2] {
			actualURL, err := c.FindEndpoint(t.Context(), id.String())
			if err != nil || actualURL != urls[holderIndex] {
				t.Errorf("actualURL=%s expectedURL=%s err=%v", actualURL, urls[holderIndex], err)
			}
			drainingURLs = append(drainingURLs, actualURL)
			time.Sleep(healthCheckLifetime)
		}
		drainingURLs = urls
		if _, err := c.FindEndpoint(t.Context(), id.String()); !errors.Is(err, ErrUnavailable) {
			t.Errorf("err=%v without a healthy endpoint", err)
		}
	})
}

func TestFindEndpointFollowsThePlayURLs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, _ := videotest.GenerateVideo(1, 0, 10)
		var drainingHosts []string
		serveRequest := func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/play-urls" {
				urls := []string{"https://unknown/v1/videos/a", "https://D/v1/videos/a?direct=1", "https://b/v1/videos/a"}
				_ = json.NewEncoder(writer).Encode(map[string]any{"videos": []PlayURLs{{ID: id.String(), URLs: urls}}})
			} else if slices.Contains(drainingHosts, request.URL.Host) {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}
		urls := []string{"https://a", "https://b", "https://c", "https://d"}
		c := newTestClient(t, urls, Options{Transport: handlerTransport(serveRequest)})
		for _, host := range []string{"d", "b"} {
			if actualURL, err := c.FindEndpoint(t.Context(), id.String()); err != nil || actualURL != "https://"+host {
				t.Errorf("actualURL=%s expectedHost=%s err=%v", actualURL, host, err)
			}
			drainingHosts = append(drainingHosts, host)
			time.Sleep(healthCheckLifetime)
		}
	})
}
