package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestUpdateFollowsMovedNodeAndKeepsEditedSettings(t *testing.T) {
	topology, err := parseTopology(t, ExampleTopology)
	testsupport.RequireSuccess(t, err)
	outputDirectory := t.TempDir()
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	node := &topology.Regions[0].Nodes[0]
	directory := GetNodeDirectory(outputDirectory, node.Host)
	settings, err := readSettings(filepath.Join(directory, ConfigFileName))
	testsupport.RequireSuccess(t, err)
	settings["cache.memory_bytes"] = "1GiB"
	testsupport.RequireSuccess(t, writeSettings(settings, directory))

	node.Process = Process{Name: node.Host, Host: "new.example.com", Port: 8000}
	clusterPlan, authority, err := openDeployment(topology, outputDirectory)
	testsupport.RequireSuccess(t, err)
	defer authority.Close()
	spec := clusterPlan.cluster.Nodes[0]
	_, clusterMap := loadProcess(t, directory)
	clusterMap, err = placement.RelocateNodes(clusterMap,
		[]placement.Location{{Machine: spec.Machine, Endpoint: spec.Endpoint, URL: spec.URL, AdminURL: spec.AdminURL}})
	testsupport.RequireSuccess(t, err)
	updater := directoryUpdater{authority.Authority, clusterMap, clusterMap.Encode(), outputDirectory}
	for _, expectedCount := range []int{1, 0} {
		if changedProcesses, err := updater.updateProcesses(clusterPlan.processes); err != nil || len(changedProcesses) != expectedCount {
			t.Fatalf("changedCount=%d expectedCount=%d err=%v", len(changedProcesses), expectedCount, err)
		}
	}

	configuration, _ := loadProcess(t, directory)
	host, err := os.ReadFile(filepath.Join(directory, hostFileName))
	if configuration.Network.ListenAddress != ":8002" || configuration.Cache.MemoryBytes != 1<<30 || string(host) != node.Host+"\n" {
		t.Errorf("configuration=%+v host=%q err=%v", configuration, host, err)
	}
	certificate, err := secrets.ReadKeyPair(configuration.HTTP.TLSCertificateFile, configuration.HTTP.TLSKeyFile)
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, certificate.Leaf.VerifyHostname(node.Host))
	for _, process := range listIssued(clusterPlan.processes, outputDirectory) {
		if _, bootstrapMap := loadProcess(t, process.Directory); bootstrapMap.Epoch != clusterMap.Epoch {
			t.Errorf("process=%s has epoch=%d, expectedEpoch=%d", process.Name, bootstrapMap.Epoch, clusterMap.Epoch)
		}
	}
}

func TestNodesOfRenamedMachineChangeTogether(t *testing.T) {
	topology, err := parseTopology(t, ExampleTopology)
	testsupport.RequireSuccess(t, err)
	nodes := topology.Regions[0].Nodes
	setMachine := func(machine string) {
		nodes[0].Machine = machine
		nodes[1].Machine = machine
	}
	setMachine("old")
	deployment, err := CreateCluster(topology, t.TempDir(), "")
	testsupport.RequireSuccess(t, err)
	_, clusterMap := loadProcess(t, deployment.Processes[0].Directory)
	setMachine("new")
	if _, err := ListNodeAddresses(topology, clusterMap, []string{nodes[0].Host}); err == nil {
		t.Error("one machine would count as two")
	}
	_, err = ListNodeAddresses(topology, clusterMap, []string{nodes[0].Host, nodes[1].Host})
	testsupport.RequireSuccess(t, err)
}
