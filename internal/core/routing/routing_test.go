package routing

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestClientAndProxiesChooseTheSamePrimary(t *testing.T) {
	const region = 1
	clusterMap := placementtest.CreateMap(t, 9, 30)
	var urls []string
	var servers []Server
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if node.URL = "https://" + node.Name; node.Region == region {
			urls, servers = append(urls, strings.ToUpper(node.URL)+"/"), append(servers, Server{Name: node.Name})
		}
	}
	downNode, _ := clusterMap.FindNode(servers[0].Name)
	clusterMap.Nodes[downNode].State = clustermap.StateDown
	router := NewRouter(BuildTable(clusterMap), urls)
	haproxyMap, chosenNames := router.FormatHAProxyMap(servers), map[string]bool{}
	for seed := range 10 * len(clusterMap.Groups) {
		id, _ := videotest.GenerateVideo(uint64(seed), uint32(seed/10), 1)
		name := servers[router.FindEndpoints(id)[0]].Name
		node, _ := clusterMap.FindNode(name)
		expectedSlots := clusterMap.GetPrimarySlots(0)
		if downSlot, isHolder := clusterMap.FindSlot(id.GetGroup(), downNode); isHolder && expectedSlots.Has(downSlot) {
			expectedSlots = clusterMap.GetCandidateSlots(0).Without(downSlot)
		}
		slot, isHolder := clusterMap.FindSlot(id.GetGroup(), node)
		if !isHolder || !expectedSlots.Has(slot) || !strings.Contains(haproxyMap, "\n"+id.String()[:prefixLength]+" "+name+"\n") {
			t.Fatalf("video=%s name=%s slot=%d", id.GetLabel(), name, slot)
		}
		chosenNames[name] = true
	}
	if len(chosenNames) != len(servers)-1 {
		t.Errorf("chosenCount=%d serverCount=%d", len(chosenNames), len(servers))
	}
}

func FuzzRouterStaysWithinItsEndpoints(f *testing.F) {
	f.Add(`{"node_keys":["`+ComputeNodeKey("http://a")+`"],"groups":[[[0,-1,7],null,[]],[]]}`, uint32(0))
	f.Add(`{}`, uint32(1<<31))
	f.Fuzz(func(t *testing.T, document string, group uint32) {
		var table Table
		_ = json.Unmarshal([]byte(document), &table) // A partly decoded table is an input too.
		id, _ := videotest.GenerateVideo(1, group, 1)
		for _, index := range NewRouter(table, []string{"http://a"}).FindEndpoints(id) {
			if index != 0 {
				t.Errorf("index=%d", index)
			}
		}
	})
}
