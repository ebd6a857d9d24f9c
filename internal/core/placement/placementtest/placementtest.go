// Package placementtest creates cluster maps for tests.
package placementtest

import (
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// CreateMap returns the first map of a cluster in which each node is its own machine.
func CreateMap(t testing.TB, width, nodesPerRegion int) *clustermap.Map {
	t.Helper()
	spec := placement.ClusterSpec{ClusterID: "test", Width: width, Regions: [...]string{"east", "central", "west"}}
	for _, region := range spec.Regions {
		for index := range nodesPerRegion {
			name := fmt.Sprintf("%s-%d", region, index)
			spec.Nodes = append(spec.Nodes, placement.NodeSpec{Name: name, Region: region, Machine: name, Weight: 1, Endpoint: clustermap.Endpoint{Address: name + ":1"}})
		}
	}
	created, err := placement.CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	return created
}
