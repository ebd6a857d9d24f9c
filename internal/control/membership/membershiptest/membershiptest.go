// Package membershiptest creates cluster maps and map stores for the tests of the control plane.
package membershiptest

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// CreateMap returns a map with the nodes REGION-INDEX, two controllers per region,
// and a stripe width of 9 where a spare machine remains. Nothing serves its addresses.
func CreateMap(t testing.TB, nodesPerRegion int) *clustermap.Map {
	t.Helper()
	spec := placement.ClusterSpec{ClusterID: "test", Width: max(clustermap.MinWidth, min(9, nodesPerRegion-2)), Regions: [3]string{"east", "central", "west"}}
	newEndpoint := func(name string) clustermap.Endpoint {
		return clustermap.Endpoint{Address: name + ".invalid:7002", ExternalAddress: name + ".invalid:8002"}
	}
	for region, regionName := range spec.Regions {
		for index := range nodesPerRegion {
			name := fmt.Sprintf("%s-%d", regionName, index)
			spec.Nodes = append(spec.Nodes, placement.NodeSpec{
				Name: name, Region: regionName, Weight: 100, Endpoint: newEndpoint(name), URL: "http://" + name + ".invalid:7000", AdminURL: "http://" + name + ".invalid:7001",
			})
		}
		for index := range 2 {
			name := fmt.Sprintf("%s-controller-%d", regionName, index)
			spec.Controllers = append(spec.Controllers, clustermap.Controller{Name: name, Region: region, Endpoint: newEndpoint(name), PeerURL: "https://" + name + ".invalid:7003"})
		}
	}
	created, err := placement.CreateMap(spec)
	if err != nil {
		t.Fatal(err)
	}
	return created
}

// AdvanceMap returns the successor of current in which demotion is toggled.
func AdvanceMap(current *clustermap.Map) *clustermap.Map {
	next := current.Clone()
	next.Epoch, next.IsDemotionPaused = current.Epoch+1, !current.IsDemotionPaused
	return next
}

// WriteMap writes current to a new file and returns its path.
func WriteMap(t testing.TB, current *clustermap.Map) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "bootstrap.map")
	if err := os.WriteFile(path, current.Encode(), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// OpenStore opens a store that starts from bootstrap and persists to directories.
func OpenStore(t testing.TB, bootstrap *clustermap.Map, directories ...string) *mapstore.Store {
	t.Helper()
	store, err := mapstore.Open(mapstore.Options{BootstrapMapPath: WriteMap(t, bootstrap), Directories: directories, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return store
}
