package loadgen

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/routing"
)

func TestRoutedReadAvoidsEjectedPrimary(t *testing.T) {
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
	for _, expectedIndex := range []int{2, 1} {
		for range 20 {
			if actualIndex := slices.Index(read.region.endpoints, read.selectFirstEndpoint()); actualIndex != expectedIndex {
				t.Fatalf("actualIndex=%d expectedIndex=%d", actualIndex, expectedIndex)
			}
		}
		ejected := read.region.endpoints[expectedIndex]
		ejected.probeEndTime = time.Hour // No probe readmits it.
		ejected.isEjected.Store(true)
	}
}
