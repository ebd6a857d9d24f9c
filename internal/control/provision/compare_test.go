package provision

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestAddNodesReportsEveryOtherDifference(t *testing.T) {
	admin := &unreliableAdminServer{}
	server := httptest.NewServer(admin)
	defer server.Close()
	newTopology := func() Topology {
		topology, err := parseTopology(t, "plaintext = true\n"+ExampleTopology)
		testsupport.RequireSuccess(t, err)
		for _, region := range topology.Regions {
			for index := range region.Nodes {
				region.Nodes[index].AdminURL = server.URL
			}
		}
		return topology
	}
	topology, outputDirectory := newTopology(), t.TempDir()
	deployment, err := CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	_, admin.clusterMap = loadProcess(t, deployment.Processes[0].Directory)

	for expectedText, editRegion := range map[string]func(region *Region){
		"controller new-controller: it is in the topology": func(region *Region) {
			region.Controllers = append(region.Controllers, Controller{Process: Process{Host: "new"}})
		},
		"it is in the cluster":   func(region *Region) { region.Controllers[0].Name = "renamed" },
		"peer_url is":            func(region *Region) { region.Controllers[0].PeerURL = "https://new:1" },
		`:8002" in the`:          func(region *Region) { region.Nodes[0].Port = 8000 },
		"external_address is":    func(region *Region) { region.Nodes[0].ExternalAddress = "new:1" },
		`machine is "rack-1"`:    func(region *Region) { region.Nodes[0].Machine = "rack-1" },
		`region is "renamed"`:    func(region *Region) { region.Name = "renamed" },
		"stripe.width=4 differs": func(*Region) { topology.Settings["stripe"] = map[string]any{"width": 4} },
	} {
		topology = newTopology()
		editRegion(&topology.Regions[1])
		_, _, addErr := AddNodes(t.Context(), topology, outputDirectory)
		topology.Regions[2].Nodes = append(topology.Regions[2].Nodes, Node{Process: Process{Host: "added"}})
		_, _, growthErr := AddNodes(t.Context(), topology, outputDirectory)
		for _, err := range []error{addErr, growthErr} {
			if err == nil || !strings.Contains(err.Error(), expectedText) || admin.changeCount != 0 {
				t.Fatalf("err=%v expectedText=%q changeCount=%d", err, expectedText, admin.changeCount)
			}
		}
	}
	topology = newTopology()
	topology.Regions[1].Nodes[0].Machine = "rack-1"
	if _, err := FindNewNodes(topology, admin.clusterMap); err == nil {
		t.Error("FindNewNodes ignored a changed machine")
	}
	for expectedText, editRegion := range map[string]func(region *Region){
		"":                       func(*Region) {},
		`weight is "7"`:          func(region *Region) { region.Nodes[0].Weight = new(uint32(7)) },
		`url is "http://new"`:    func(region *Region) { region.Nodes[0].URL = "http://new" },
		"is not in the topology": func(region *Region) { region.Nodes = region.Nodes[1:] },
		"repair.delay differs":   func(region *Region) { region.Nodes[0].Settings = map[string]any{"repair.delay": "7s"} },
	} {
		topology = newTopology()
		editRegion(&topology.Regions[1])
		_, warnings, err := AddNodes(t.Context(), topology, outputDirectory)
		expectedCount := min(len(expectedText), 1)
		if err != nil || len(warnings) != expectedCount || !strings.Contains(strings.Join(warnings, ""), expectedText) {
			t.Errorf("err=%v warnings=%q expectedText=%q", err, warnings, expectedText)
		}
	}
}
