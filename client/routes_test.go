package client

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestReadsFollowTheRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, content := videotest.GenerateVideo(1, 0, 10)
		urls := []string{"https://a", "https://b", "https://c", "https://d"}
		table := routing.Table{Groups: [][3][]int{{{1, 2}}}}
		for _, url := range urls {
			table.NodeKeys = append(table.NodeKeys, routing.ComputeNodeKey(url))
		}
		if routing.NewRouter(table, urls).FindEndpoints(id)[0] != 1 {
			slices.Reverse(table.Groups[0][0])
		}
		var failingHosts string
		var servingHosts []string
		c := newTestClient(t, urls, Options{Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path == routing.Path:
				_ = json.NewEncoder(writer).Encode(table)
			case strings.Contains(failingHosts, request.URL.Host):
				writer.WriteHeader(http.StatusBadGateway)
			default:
				servingHosts = append(servingHosts, request.URL.Host)
				_, _ = writer.Write(content)
			}
		})})
		expectHosts := func(situation string, readCount int, expectedHosts string) {
			t.Helper()
			servingHosts = nil
			for range readCount {
				if _, err := c.Download(t.Context(), id.String(), io.Discard); err != nil {
					t.Fatal(err)
				}
			}
			if slices.Sort(servingHosts); strings.Join(slices.Compact(servingHosts), "") != expectedHosts {
				t.Errorf("%s: actualHosts=%q expectedHosts=%s", situation, servingHosts, expectedHosts)
			}
			time.Sleep(latency.AvoidancePeriod)
		}
		expectHosts("healthy", maxRoutedViewsPerSecond, "b")
		expectHosts("viral", 2*maxRoutedViewsPerSecond, "abcd")
		var openTransfers []*attempt
		openCounts := map[string]int{}
		for range 100 {
			operation, _ := c.newFailover(c.findRoute(t.Context(), id, false))
			openTransfers = append(openTransfers, c.newAttempt(t.Context(), operation.getEndpoint()))
			openCounts[operation.getEndpoint().baseURL]++
		}
		for _, endpoint := range c.endpoints.endpoints {
			if openCount := openCounts[endpoint.baseURL]; openCount > 40 {
				t.Errorf("url=%s has openCount=%d of 100 transfers", endpoint.baseURL, openCount)
			}
		}
		for _, transfer := range openTransfers {
			transfer.Close()
		}
		expectHosts("closed transfers", 10, "b")
		failingHosts = "b"
		expectHosts("one primary fails", 10, "c")
		failingHosts = "abc"
		expectHosts("both primaries fail", 10, "d")
		failingHosts, table.Groups[0][0] = "", []int{0}
		time.Sleep(routeRefreshInterval)
		c.findRoute(t.Context(), id, false)
		synctest.Wait()
		expectHosts("refreshed routes", 10, "a")
	})
}
