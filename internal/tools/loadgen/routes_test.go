package loadgen

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/routing"
)

func TestRoutedReadAvoidsFailedPrimary(t *testing.T) {
	var table routing.Table
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(table) }))
	defer server.Close()
	options := Options{Library: &Library{}, Shard: wholeJob, Workload: Workload{Pattern: PatternUploads, Rate: 1, Duration: time.Second}}
	for _, path := range []string{"/a", "/b", "/c"} {
		options.Target.Nodes = append(options.Target.Nodes, Node{URL: server.URL + path})
		table.NodeKeys = append(table.NodeKeys, routing.ComputeNodeKey(server.URL+path))
	}
	table.Groups = [][3][]int{{{2, 1}}}
	r, err := newRun(options)
	if err == nil {
		defer r.client.closeConnections()
		err = r.loadRoutes(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	read := &operation{client: r.client, region: r.client.regions[0], video: &Video{}}
	for _, expectedPath := range []string{"/c", "/b"} {
		var selected *endpoint
		for index := range 20 {
			route := read.findRoute()
			r.client.isPlain = index%2 == 0
			if selected = route.endpoints[r.client.selectEndpoint(&route, latency.NoIndex, 0)]; selected.url != server.URL+expectedPath {
				t.Fatalf("actualURL=%s expectedPath=%s isPlain=%t", selected.url, expectedPath, r.client.isPlain)
			}
		}
		selected.source.RecordFailure(0)
	}
}
