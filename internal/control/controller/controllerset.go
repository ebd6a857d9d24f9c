package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// The map says which controllers exist, and etcd's membership follows it. An operator's command is therefore one
// commit, which no interruption can leave half done. An added controller joins as a learner when it starts, exactly
// as one that has lost its disk. The leader removes the etcd members that differ from the map, so a moved one rejoins.

// maxControllerCount bounds additions, because every controller polls every other.
const maxControllerCount = 15

func addController(current *clustermap.Map, spec protocol.ControllerSpec) (*clustermap.Map, error) {
	added, err := convertController(current, spec)
	if err != nil {
		return nil, err
	}
	switch existing, isFound := findController(current, added.Name); {
	case existing == added:
		return current, nil
	case isFound:
		return nil, fmt.Errorf("controller=%s exists at address=%s: use `coralreel cluster move-controller`", added.Name, existing.Address)
	case len(current.Controllers) >= maxControllerCount:
		return nil, fmt.Errorf("the cluster has controllerCount=%d, and the limit is %d", len(current.Controllers), maxControllerCount)
	}
	return replaceControllers(current, append(slices.Clone(current.Controllers), added))
}

func moveController(current *clustermap.Map, spec protocol.ControllerSpec) (*clustermap.Map, error) {
	index, err := findControllerIndex(current, spec.Name)
	if err != nil {
		return nil, err
	}
	moved, err := convertController(current, spec)
	if err != nil {
		return nil, err
	}
	if region := current.Controllers[index].Region; moved.Region != region {
		return nil, fmt.Errorf("controller=%s cannot leave region=%s: add one with a new name, and remove this one",
			moved.Name, current.Regions[region])
	}
	controllers := slices.Clone(current.Controllers)
	controllers[index] = moved
	return replaceControllers(current, controllers)
}

func removeController(current *clustermap.Map, name string) (*clustermap.Map, error) {
	index, err := findControllerIndex(current, name)
	if err != nil {
		return nil, err
	}
	if removed := current.Controllers[index]; countControllersByRegion(current)[removed.Region] == 1 {
		return nil, fmt.Errorf("controller=%s is the last one of region=%s: add another first, or use `coralreel cluster move-controller`",
			removed.Name, current.Regions[removed.Region])
	}
	return replaceControllers(current, slices.Delete(slices.Clone(current.Controllers), index, index+1))
}

func replaceControllers(current *clustermap.Map, controllers []clustermap.Controller) (*clustermap.Map, error) {
	next := current.Clone()
	next.Epoch++
	next.Controllers = controllers
	return next, next.Validate()
}

// convertController normalizes and validates spec, whose addresses no other member of current may have.
func convertController(current *clustermap.Map, spec protocol.ControllerSpec) (clustermap.Controller, error) {
	endpoint, endpointErr := parseEndpoint(spec.Address, spec.ExternalAddress)
	controller := clustermap.Controller{
		Name:     matchName(spec.Name, listControllerNames(current)),
		Region:   slices.Index(current.Regions[:], matchName(spec.Region, current.Regions[:])),
		Endpoint: endpoint,
		PeerURL:  trimURL(spec.PeerURL),
	}
	if controller.Region < 0 {
		return controller, fmt.Errorf("controller=%q: region=%q is not one of %q", spec.Name, spec.Region, current.Regions)
	}
	for _, other := range current.Controllers {
		if other.Name != controller.Name && strings.EqualFold(other.PeerURL, controller.PeerURL) {
			return controller, fmt.Errorf("controller=%q: peer_url=%q belongs to controller %q", spec.Name, other.PeerURL, other.Name)
		}
	}
	err := cmp.Or(secrets.ValidateProcessName(controller.Name), endpointErr, etcdmember.ValidatePeerURL(controller.PeerURL),
		placement.CheckEndpointIsUnique(current, controller.Name, controller.Region, endpoint))
	if err != nil {
		return controller, fmt.Errorf("controller=%q: %w", spec.Name, err)
	}
	return controller, nil
}

// checkQuorumSurvives fails unless the controllers keep their quorum when next replaces current, even if the controller
// that differs between the maps stops at once or never starts. voters are etcd's voting members, and replies is a new poll.
func checkQuorumSurvives(current, next *clustermap.Map, voters []string, replies map[string]pollReply) error {
	var remainingVoters, unavailableNames []string
	changesVoter := false
	for _, controller := range current.Controllers {
		switch {
		case !slices.Contains(next.Controllers, controller):
			changesVoter = changesVoter || slices.Contains(voters, controller.Name)
		case replies[controller.Name].HasLeader && slices.Contains(voters, controller.Name):
			remainingVoters = append(remainingVoters, controller.Name)
		default:
			unavailableNames = append(unavailableNames, controller.Name)
		}
	}
	// A moved or removed controller counts among the voters until the others have committed the change of etcd's membership.
	memberCount := len(voters)
	if changesVoter || len(next.Controllers) > len(current.Controllers) {
		// A learner does not count in etcd, but a controller that restarts waits for a majority of those in the map.
		// The move or the removal of a controller without a vote takes nothing from that majority.
		memberCount = max(memberCount, len(next.Controllers))
	}
	if len(remainingVoters)*2 > memberCount {
		return nil
	}
	return fmt.Errorf("the change could lose the quorum: only controllers=%q would be voting, and a majority of %d is %d: "+
		"first start, replace, move or remove controllers=%q", remainingVoters, memberCount, memberCount/2+1, unavailableNames)
}

// listQuorumWarnings names the regions without which the controllers of clusterMap have no majority.
func listQuorumWarnings(clusterMap *clustermap.Map) (warnings []string) {
	for region, controllerCount := range countControllersByRegion(clusterMap) {
		if controllerCount*2 >= len(clusterMap.Controllers) {
			warnings = append(warnings, fmt.Sprintf("region %s will have %d of %d controllers, so its loss would end their quorum: "+
				"add or remove another, until each region has under half", clusterMap.Regions[region], controllerCount, len(clusterMap.Controllers)))
		}
	}
	return warnings
}

func countControllersByRegion(clusterMap *clustermap.Map) (counts [clustermap.RegionCount]int) {
	for _, controller := range clusterMap.Controllers {
		counts[controller.Region]++
	}
	return counts
}

func findController(clusterMap *clustermap.Map, name string) (clustermap.Controller, bool) {
	index, isFound := protocol.FindController(clusterMap, name)
	if !isFound {
		return clustermap.Controller{}, false
	}
	return clusterMap.Controllers[index], true
}

// findControllerIndex returns the index of the controller that an operator calls name.
func findControllerIndex(clusterMap *clustermap.Map, name string) (int, error) {
	names := listControllerNames(clusterMap)
	index := slices.Index(names, matchName(name, names))
	if index < 0 {
		return 0, fmt.Errorf("controller=%q is not in the cluster map, or was removed: it has controllers=%q", name, names)
	}
	return index, nil
}

func listControllerNames(clusterMap *clustermap.Map) (names []string) {
	for _, controller := range clusterMap.Controllers {
		names = append(names, controller.Name)
	}
	return names
}
