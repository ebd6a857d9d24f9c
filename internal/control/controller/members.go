package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
)

// planMemberChange returns the map that change leads to, and its summary. The map is current itself if nothing changes.
func planMemberChange(current *clustermap.Map, change protocol.MemberChange) (next *clustermap.Map, plan protocol.ChangePlan, err error) {
	switch {
	case change.AddController != nil:
		next, err = addController(current, *change.AddController)
	case change.MoveController != nil:
		next, err = moveController(current, *change.MoveController)
	case change.RemoveController != "":
		next, err = removeController(current, change.RemoveController)
	default:
		next, err = relocateNodes(current, change.SetAddresses)
	}
	if err != nil {
		return nil, protocol.ChangePlan{}, err
	}
	if len(listFieldChanges(current, next)) == 0 {
		next = current
	}
	plan = summarizePlan(current, next, placement.Plan{}, placement.Plan{})
	if len(next.Controllers) != len(current.Controllers) {
		plan.Warnings = listQuorumWarnings(next)
	}
	return next, plan, nil
}

func relocateNodes(current *clustermap.Map, nodes []protocol.NodeAddresses) (*clustermap.Map, error) {
	nodeNames := listNodeNames(current)
	var locations []placement.Location
	for _, node := range nodes {
		index, err := findMemberNode(current, nodeNames, node.Name)
		if err != nil {
			return nil, err
		}
		location, err := convertLocation(index, node)
		if err != nil {
			return nil, fmt.Errorf("node=%q: %w", node.Name, err)
		}
		if slices.ContainsFunc(locations, func(other placement.Location) bool { return other.Node == index }) {
			return nil, fmt.Errorf("node=%q is named twice", node.Name)
		}
		locations = append(locations, location)
	}
	return placement.RelocateNodes(current, locations)
}

func convertLocation(index clustermap.NodeIndex, node protocol.NodeAddresses) (placement.Location, error) {
	endpoint, err := parseEndpoint(node.Address, node.ExternalAddress)
	location := placement.Location{
		Node: index, Machine: strings.TrimSpace(node.Machine), Endpoint: endpoint, URL: trimURL(node.URL), AdminURL: trimURL(node.AdminURL),
	}
	if location.Machine == "" {
		return location, errors.New("machine is empty")
	}
	return location, cmp.Or(err, endpointurl.Validate("url", location.URL), endpointurl.Validate("admin_url", location.AdminURL))
}

// findMemberNode returns the index of the node that an operator calls name. nodeNames is listNodeNames(current).
func findMemberNode(current *clustermap.Map, nodeNames []string, name string) (clustermap.NodeIndex, error) {
	index, isFound := current.FindNode(matchName(name, nodeNames))
	if !isFound || current.Nodes[index].State == clustermap.StateRemoved {
		return clustermap.NoNode, fmt.Errorf("node=%q is not in the cluster map, or was removed", name)
	}
	return index, nil
}

func parseEndpoint(address, externalAddress string) (clustermap.Endpoint, error) {
	endpoint := clustermap.Endpoint{Address: strings.TrimSpace(address), ExternalAddress: strings.TrimSpace(externalAddress)}
	return endpoint, cmp.Or(
		endpointurl.ValidateAddress("address", endpoint.Address),
		endpointurl.ValidateAddress("external_address", cmp.Or(endpoint.ExternalAddress, endpoint.Address)))
}

// listFieldChanges describes the locations and weights in which next differs from current. It omits added nodes.
func listFieldChanges(current, next *clustermap.Map) (changes []protocol.FieldChange) {
	compareField := func(name, field, oldValue, newValue string) {
		if oldValue != newValue {
			changes = append(changes, protocol.FieldChange{Name: name, Field: field, OldValue: oldValue, NewValue: newValue})
		}
	}
	for index, before := range current.Nodes {
		after := next.Nodes[index]
		compareField(before.Name, "machine", current.Machines[before.Machine], next.Machines[after.Machine])
		compareField(before.Name, "address", before.Address, after.Address)
		compareField(before.Name, "external_address", before.ExternalAddress, after.ExternalAddress)
		compareField(before.Name, "url", before.URL, after.URL)
		compareField(before.Name, "admin_url", before.AdminURL, after.AdminURL)
		compareField(before.Name, "weight", strconv.Itoa(int(before.Weight)), strconv.Itoa(int(after.Weight)))
	}
	names := slices.Concat(listControllerNames(current), listControllerNames(next))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		before, _ := findController(current, name)
		after, _ := findController(next, name)
		compareField(name, "address", before.Address, after.Address)
		compareField(name, "external_address", before.ExternalAddress, after.ExternalAddress)
		compareField(name, "peer_url", before.PeerURL, after.PeerURL)
	}
	return changes
}
