package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// fieldPair is the value of one field in a topology, and in the cluster map.
type fieldPair struct {
	name                    string
	topologyValue, mapValue any
}

// describeDifferences returns "" if the values of each pair are equal.
func describeDifferences(pairs ...fieldPair) string {
	var descriptions []string
	for _, pair := range pairs {
		if pair.topologyValue != pair.mapValue {
			descriptions = append(descriptions, fmt.Sprintf("%s is %q in the topology, but %q in the cluster",
				pair.name, fmt.Sprint(pair.topologyValue), fmt.Sprint(pair.mapValue)))
		}
	}
	return strings.Join(descriptions, "; ")
}

// checkFixedFields fails if the plan contradicts the stripe width of clusterMap, or the location of one of its processes.
func (p *plan) checkFixedFields(clusterMap *clustermap.Map) error {
	return errors.Join(p.checkWidthAndNodes(clusterMap), p.checkControllers(clusterMap))
}

func (p *plan) checkWidthAndNodes(clusterMap *clustermap.Map) error {
	var errs []error
	if _, hasWidth := p.shared["stripe.width"]; hasWidth {
		stripe := config.Stripe{Width: p.cluster.Width, IsWidthSet: true}
		errs = append(errs, stripe.CheckWidth(clusterMap.ListWidths()))
	}
	for _, node := range p.cluster.Nodes {
		index, isFound := clusterMap.FindNode(node.Name)
		if !isFound || clusterMap.Nodes[index].State == clustermap.StateRemoved {
			continue
		}
		member := clusterMap.Nodes[index]
		description := describeDifferences(
			fieldPair{"region", node.Region, clusterMap.Regions[member.Region]},
			fieldPair{"machine", node.Machine, placement.NormalizeMachineName(clusterMap.Machines[member.Machine])},
			fieldPair{"address", node.Address, member.Address},
			fieldPair{"external_address", node.ExternalAddress, member.ExternalAddress})
		if description != "" {
			errs = append(errs, fmt.Errorf("the cluster already has a different node %s: %s; "+
				"restore its entry, or run `coralreel cluster set-address`, which changes all but the region", node.Name, description))
		}
	}
	return errors.Join(errs...)
}

func (p *plan) checkControllers(clusterMap *clustermap.Map) error {
	var errs []error
	addError := func(name, description string) {
		errs = append(errs, fmt.Errorf("controller %s: %s; restore the topology, or first run "+
			"`coralreel cluster add-controller`, `move-controller` or `remove-controller`", name, description))
	}
	plannedNames := map[string]bool{}
	for _, controller := range p.cluster.Controllers {
		plannedNames[controller.Name] = true
		index, isFound := protocol.FindController(clusterMap, controller.Name)
		if !isFound {
			addError(controller.Name, "it is in the topology, but not in the cluster")
			continue
		}
		member := clusterMap.Controllers[index]
		description := describeDifferences(
			fieldPair{"region", p.cluster.Regions[controller.Region], clusterMap.Regions[member.Region]},
			fieldPair{"address", controller.Address, member.Address},
			fieldPair{"external_address", controller.ExternalAddress, member.ExternalAddress},
			fieldPair{"peer_url", controller.PeerURL, member.PeerURL})
		if description != "" {
			addError(controller.Name, description)
		}
	}
	for _, member := range clusterMap.Controllers {
		if !plannedNames[member.Name] {
			addError(member.Name, "it is in the cluster, but not in the topology")
		}
	}
	return errors.Join(errs...)
}

// listUnappliedNodeChanges describes the differences from clusterMap that do not prevent the addition of nodes.
func (p *plan) listUnappliedNodeChanges(clusterMap *clustermap.Map) (warnings []string) {
	nodesByName := map[string]placement.NodeSpec{}
	for _, node := range p.cluster.Nodes {
		nodesByName[node.Name] = node
	}
	for _, member := range clusterMap.Nodes {
		node, isPlanned := nodesByName[member.Name]
		var description string
		switch isRemoved := member.State == clustermap.StateRemoved; {
		case isRemoved && isPlanned:
			description = "it was removed from the cluster, so delete it from the topology"
		case isPlanned:
			description = describeDifferences(fieldPair{"weight", node.Weight, member.Weight},
				fieldPair{"url", node.URL, member.URL}, fieldPair{"admin_url", node.AdminURL, member.AdminURL})
		case !isRemoved:
			description = "it is not in the topology, but stays in the cluster until `coralreel cluster remove`"
		}
		if description != "" {
			warnings = append(warnings, fmt.Sprintf("node %s: %s", member.Name, description))
		}
	}
	return warnings
}

// listUnappliedSettings describes the keys in which existing configuration files differ from the plan.
// Operators may edit those files, so that is no error. It omits the values, which may be secrets.
func (p *plan) listUnappliedSettings(outputDirectory string) (warnings []string) {
	pathsByKey := map[string][]string{}
	for _, process := range p.processes {
		path := filepath.Join(outputDirectory, process.directory, ConfigFileName)
		storedSettings, err := readSettings(path)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				warnings = append(warnings, fmt.Sprintf("compare settings: path=%q: %v", path, err))
			}
			continue
		}
		plannedSettings := config.Merge(process.settings, process.listener.settings)
		for key := range config.Merge(storedSettings, plannedSettings) {
			if fmt.Sprint(storedSettings[key]) != fmt.Sprint(plannedSettings[key]) {
				pathsByKey[key] = append(pathsByKey[key], path)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(pathsByKey)) {
		warnings = append(warnings, fmt.Sprintf("%s differs from the topology in %d of the existing files, such as %s",
			key, len(pathsByKey[key]), pathsByKey[key][0]))
	}
	return warnings
}

// compareWithDeployment needs no running cluster. Every node of the plan has a directory in outputDirectory.
func (p *plan) compareWithDeployment(outputDirectory string) (warnings []string, err error) {
	var newestMap *clustermap.Map
	for _, node := range p.cluster.Nodes {
		if newestMap != nil {
			if _, isFound := newestMap.FindNode(node.Name); isFound {
				continue
			}
		}
		// A map never loses a node, so this one also has all nodes of newestMap.
		path := filepath.Join(GetNodeDirectory(outputDirectory, node.Name), mapFileName)
		encodedMap, err := os.ReadFile(path)
		if err == nil {
			newestMap, err = clustermap.Decode(encodedMap)
		}
		if err != nil {
			return nil, fmt.Errorf("read bootstrap map: path=%q: %w", path, err)
		}
	}
	if err := p.checkFixedFields(newestMap); err != nil {
		return nil, fmt.Errorf("%w\n(as of the bootstrap map of epoch %d: if the cluster has changed since, run `coralreel init --update`)",
			err, newestMap.Epoch)
	}
	for _, warning := range p.listUnappliedNodeChanges(newestMap) {
		warnings = append(warnings, fmt.Sprintf("%s (as of the bootstrap map of epoch %d)", warning, newestMap.Epoch))
	}
	return append(warnings, p.listUnappliedSettings(outputDirectory)...), nil
}
