package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// UpdateDirectories makes outputDirectory follow the running cluster, which it does not change. topology must
// describe that cluster. It is safe to repeat.
//
// Every process gets the current map as its bootstrap map, so that it finds the others after the loss of its disks.
// Its host file and its manifests follow topology. The result lists the processes that get more: a new directory, or the listeners of a new location.
func UpdateDirectories(ctx context.Context, topology Topology, outputDirectory string) (issued []IssuedProcess, warnings []string, err error) {
	clusterPlan, authority, err := openDeployment(topology, outputDirectory)
	if err != nil {
		return nil, nil, err
	}
	defer authority.Close()
	clusterMap, err := registerNodes(ctx, authority.Authority, clusterPlan, clusterPlan.cluster.Nodes, nil)
	if err != nil {
		return nil, nil, err
	}
	missingNodes, err := findMissingNodes(clusterMap, clusterPlan.cluster.Nodes)
	if err != nil {
		return nil, nil, err
	}
	if len(missingNodes) > 0 {
		return nil, nil, fmt.Errorf("node %s is in the topology, but not in the cluster: use --add if it is new, "+
			"or give it its former name if you have changed its host", missingNodes[0].Name)
	}
	if err := checkSchemes(clusterMap, clusterPlan.cluster.Nodes); err != nil {
		return nil, nil, err
	}
	updater := directoryUpdater{authority: authority.Authority, clusterMap: clusterMap, encodedMap: clusterMap.Encode(), outputDirectory: outputDirectory}
	changedProcesses, err := updater.updateProcesses(clusterPlan.processes)
	if err != nil {
		return nil, nil, fmt.Errorf("update the process directories (safe to repeat): %w", err)
	}
	warnings = append(clusterPlan.listUnappliedNodeChanges(clusterMap), clusterPlan.listUnappliedSettings(outputDirectory)...)
	return listIssued(changedProcesses, outputDirectory), warnings, clusterPlan.writeRegionManifests(outputDirectory)
}

type directoryUpdater struct {
	authority       *secrets.Authority
	clusterMap      *clustermap.Map
	encodedMap      []byte
	outputDirectory string
}

func (u directoryUpdater) updateProcesses(processes []processPlan) (changedProcesses []processPlan, err error) {
	hasChanged := make([]bool, len(processes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentWrites)
	for index, process := range processes {
		group.Go(func() (err error) {
			hasChanged[index], err = u.updateProcess(process)
			return err
		})
	}
	err = group.Wait()
	for index, process := range processes {
		if hasChanged[index] {
			changedProcesses = append(changedProcesses, process)
		}
	}
	return changedProcesses, err
}

// updateProcess reports whether it has written more than the bootstrap map and the deployment files.
func (u directoryUpdater) updateProcess(process processPlan) (hasChanged bool, err error) {
	directory := filepath.Join(u.outputDirectory, process.directory)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return true, writeProcesses(u.authority, []processPlan{process}, u.encodedMap, u.outputDirectory)
	}
	previousMap, err := mapstore.ReadMapFile(filepath.Join(directory, mapFileName))
	if err != nil {
		return false, err
	}
	hasMoved := getLocation(previousMap, process.name) != getLocation(u.clusterMap, process.name)
	if hasMoved {
		if err := u.rewriteListeners(process, directory); err != nil {
			return false, err
		}
	}
	if err := process.writeDeploymentFiles(directory, u.encodedMap); err != nil {
		return false, err
	}
	// The map is written last, because it is the record that the directory has followed the move.
	return hasMoved, writeFile(directory, mapFileName, u.encodedMap)
}

// rewriteListeners keeps the other settings in directory, which the operator may have edited.
func (u directoryUpdater) rewriteListeners(process processPlan, directory string) error {
	settings, err := readSettings(filepath.Join(directory, ConfigFileName))
	if err != nil {
		return err
	}
	for key, value := range process.settings {
		if strings.HasSuffix(key, "_address") {
			settings[key] = value
		}
	}
	return errors.Join(process.listener.issueCertificate(u.authority, directory), writeSettings(settings, directory))
}

// location has the fields of a node or a controller on which its listeners depend.
type location struct {
	clustermap.Endpoint
	url, adminURL, peerURL string
}

func getLocation(clusterMap *clustermap.Map, name string) location {
	if index, isNode := clusterMap.FindNode(name); isNode {
		node := clusterMap.Nodes[index]
		return location{Endpoint: node.Endpoint, url: node.URL, adminURL: node.AdminURL}
	}
	if index, isController := protocol.FindController(clusterMap, name); isController {
		controller := clusterMap.Controllers[index]
		return location{Endpoint: controller.Endpoint, peerURL: controller.PeerURL}
	}
	return location{}
}
