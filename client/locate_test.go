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
