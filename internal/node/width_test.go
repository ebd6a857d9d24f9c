package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The example's cluster has a width of 3, and the default is 9.
func createExampleDeployment(t *testing.T) *provision.Deployment {
	t.Helper()
	directory := t.TempDir()
	topologyPath := filepath.Join(directory, "topology.toml")
	topologyText := strings.ReplaceAll(provision.ExampleTopology, "/var/lib/coralreel", directory)
	testsupport.RequireSuccess(t, os.WriteFile(topologyPath, []byte(topologyText), 0o600))
	topology, err := provision.ReadTopology(topologyPath)
	testsupport.RequireSuccess(t, err)
	deployment, err := provision.CreateCluster(topology, filepath.Join(directory, "deployment"), "")
	testsupport.RequireSuccess(t, err)
	return deployment
}

func TestNodeAcceptsBothWidthsAfterRaise(t *testing.T) {
	path := filepath.Join(createExampleDeployment(t).Processes[1].Directory, provision.ConfigFileName)
	directory := t.TempDir()
	plan, err := placement.PlanChange(placementtest.CreateMap(t, 3, 9), placement.Change{UploadWidth: new(9)})
	testsupport.RequireSuccess(t, err)
	mapDirectory := filepath.Join(directory, mapDirectoryName)
	testsupport.RequireSuccess(t, mapstore.WriteFile(mapDirectory, mapstore.FileName, plan.Map.Encode()))
	for override, isValid := range map[string]bool{"stripe.width=3": true, "stripe.width=9": true, "stripe.width=6": false} {
		configuration, err := config.Load(path, []string{override, "storage.fast_directories=" + directory})
		testsupport.RequireSuccess(t, err)
		if err := checkStripeWidth(configuration); (err == nil) != isValid {
			t.Errorf("override=%s err=%v", override, err)
		}
	}
}

func TestCheckRefusesWidthThatMapContradicts(t *testing.T) {
	deployment := createExampleDeployment(t)
	for override, isValid := range map[string]bool{"log.level=info": true, "stripe.width=3": true, "stripe.width=9": false} {
		loadConfiguration := func(processIndex int) config.Config {
			path := filepath.Join(deployment.Processes[processIndex].Directory, provision.ConfigFileName)
			configuration, err := config.Load(path, []string{override, "controller.data_directory=" + t.TempDir()})
			testsupport.RequireSuccess(t, err)
			return configuration
		}
		logger := slog.New(slog.DiscardHandler)
		for role, err := range map[string]error{
			"controller": controller.CheckConfiguration(loadConfiguration(0), controller.RunOptions{Initialize: true}, logger),
			"node":       CheckConfiguration(loadConfiguration(1), RunOptions{Initialize: true}, logger),
		} {
			if isRefused := err != nil && strings.Contains(err.Error(), "stripe.width"); isRefused == isValid {
				t.Errorf("role=%s override=%s err=%v", role, override, err)
			}
		}
	}
}
