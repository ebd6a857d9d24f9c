package controller

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
)

// planURLChange returns the map in which nodes have the requested URLs, and the nodes whose URLs
// differ from those in current. The map is current itself if there are none.
func planURLChange(current *clustermap.Map, requested []protocol.NodeURLs) (*clustermap.Map, protocol.ChangePlan, error) {
	next, nodeNames := current.Clone(), listNodeNames(current)
	for _, urls := range requested {
		index, err := findMemberNode(current, nodeNames, urls.Name)
		if err != nil {
			return nil, protocol.ChangePlan{}, err
		}
		node := &next.Nodes[index]
		node.URL, node.AdminURL = cmp.Or(trimURL(urls.URL), node.URL), cmp.Or(trimURL(urls.AdminURL), node.AdminURL)
		if err := cmp.Or(endpointurl.Validate("url", node.URL), endpointurl.Validate("admin_url", node.AdminURL)); err != nil {
			return nil, protocol.ChangePlan{}, fmt.Errorf("node=%q: %w", node.Name, err)
		}
	}
	plan := protocol.ChangePlan{Epoch: current.Epoch, NextEpoch: current.Epoch, Nodes: []protocol.NodeChange{}}
	for index, node := range next.Nodes {
		if node != current.Nodes[index] {
			plan.ChangedURLs = append(plan.ChangedURLs, protocol.NodeURLs{Name: node.Name, URL: node.URL, AdminURL: node.AdminURL})
		}
	}
	if len(plan.ChangedURLs) == 0 {
		return current, plan, nil
	}
	next.Epoch++
	plan.NextEpoch = next.Epoch
	return next, plan, nil
}

func trimURL(text string) string { return strings.TrimRight(strings.TrimSpace(text), "/") }

func listNodeNames(clusterMap *clustermap.Map) []string {
	names := make([]string, len(clusterMap.Nodes))
	for index, node := range clusterMap.Nodes {
		names[index] = node.Name
	}
	return names
}
