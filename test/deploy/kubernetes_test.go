//go:build external

package deploy

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"sigs.k8s.io/yaml"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const kubernetesTable = `
[kubernetes]
image = "coralreel"
fast_volume.size = "1Gi"
capacity_volume.size = "1Gi"
controller_volume.size = "1Gi"
`

// podSpec has the fields of a pod that decide how its process runs.
type podSpec struct {
	Containers []struct {
		Args  []string
		Ports []struct {
			Name          string
			ContainerPort int
		}
		ReadinessProbe struct {
			HTTPGet struct{ Path, Port, Scheme string }
		}
		VolumeMounts []struct{ Name, MountPath string }
	}
	Volumes []struct {
		Name      string
		ConfigMap struct{ Name string }
		Projected struct {
			Sources []struct {
				ConfigMap struct{ Name string }
				Secret    struct {
					Name  string
					Items []struct{ Key, Path string }
				}
			}
		}
	}
}

// podRunner runs the containers of the manifests as processes, with their volumes as directories.
type podRunner struct {
	*operator
	permitDirectory string
	probeURLs       map[*testcluster.Process]string
}

// TestManifestsRunAsProcesses starts every process with the same command line, whatever has happened to its disks.
func TestManifestsRunAsProcesses(t *testing.T) {
	t.Parallel()
	runner := newPodRunner(t)
	node, controller := runner.Nodes[1], runner.Controllers[0]
	runner.expectRefusedStart(node, controller)

	t.Log("First start")
	runner.writePermit(time.Hour)
	runner.Start(controller)
	testcluster.WaitUntil(t, "a controller without a quorum is not ready", func() error { return runner.sendProbe(controller, http.StatusServiceUnavailable) })
	runner.Start(runner.GetProcesses()[1:]...)
	runner.waitUntilReady()
	for range 6 {
		runner.videos = append(runner.videos, runner.Upload(testcluster.GenerateContent(100_000)))
	}
	runner.Demote(runner.videos[0])

	t.Log("A restart under the permit formats nothing")
	runner.Stop(node, controller)
	runner.Start(node, controller)
	runner.waitUntilReady()
	runner.expectFormatCount(node, 1)

	t.Log("Lost disks wait for a new permit, and then catch up")
	runner.writePermit(-time.Second)
	runner.Stop(node, controller)
	testcluster.Require(t, os.RemoveAll(node.DataDirectory))
	testcluster.Require(t, os.RemoveAll(controller.DataDirectory))
	runner.expectRefusedStart(node, controller)
	runner.writePermit(time.Hour)
	runner.Start(node, controller)
	runner.waitUntilReady()
	runner.expectFormatCount(node, 2)
	runner.checkVideos()
	placement, err := runner.FetchPlacement(runner.videos[0])
	if err != nil || len(placement.Fragments) != len(runner.Nodes) {
		t.Errorf("placement=%+v err=%v, expected a fragment on every node", placement, err)
	}
	runner.Run("cluster", "pause-demotion", "--yes")
}

// newPodRunner gives each process the host of a service. No DNS server resolves it, so the addresses stay on loopback.
func newPodRunner(t *testing.T) *podRunner {
	cluster := testcluster.New(t, testcluster.Options{HasTLS: true, Settings: []string{"cache.memory_bytes = 0", `http.drain_period = "0s"`}})
	cluster.WriteTopology()
	topologyPath := filepath.Join(cluster.Directory, "topology.toml")
	topology := strings.ReplaceAll(readManifestFile(t, topologyPath), "../../..", cluster.Directory)
	for index, process := range cluster.GetProcesses() {
		urls := fmt.Sprintf("url = %q\nadmin_url = %q", process.URL, process.AdminURL)
		if index < len(cluster.Controllers) {
			urls = fmt.Sprintf("peer_url = %q", process.AdminURL)
		}
		entry := fmt.Sprintf("name = %q\nhost = '%[1]s.videos.svc'\naddress = %q\n%s", process.Name, process.RPCAddress, urls)
		topology = regexp.MustCompile(fmt.Sprintf("name = %q\nhost = .*", process.Name)).ReplaceAllLiteralString(topology, entry)
	}
	testcluster.Require(t, os.WriteFile(topologyPath, []byte(topology+kubernetesTable), 0o600))
	cluster.Run("init", "topology.toml")
	runner := &podRunner{operator: &operator{t: t, Cluster: cluster}, permitDirectory: t.TempDir(), probeURLs: map[*testcluster.Process]string{}}
	for _, process := range cluster.GetProcesses() {
		runner.createPod(process)
	}
	return runner
}

func readManifestFile(t *testing.T, pathElements ...string) string {
	contents, err := os.ReadFile(filepath.Join(pathElements...))
	testcluster.Require(t, err)
	return string(contents)
}

// createPod sets the command line and the probe of process from its StatefulSet.
func (runner *podRunner) createPod(process *testcluster.Process) {
	var statefulSet struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	_, document, _ := strings.Cut(readManifestFile(runner.t, process.ConfigDirectory, "kubernetes.yaml"), "\n---\n")
	testcluster.Require(runner.t, yaml.Unmarshal([]byte(document), &statefulSet))
	pod := statefulSet.Spec.Template.Spec
	container := pod.Containers[0]
	directories := runner.createVolumes(process, pod)
	process.Arguments = container.Args
	for _, mount := range container.VolumeMounts {
		for index, argument := range process.Arguments {
			process.Arguments[index] = strings.Replace(argument, mount.MountPath, directories[mount.Name], 1)
		}
	}
	probe := container.ReadinessProbe.HTTPGet
	for _, port := range container.Ports {
		if port.Name == probe.Port {
			runner.probeURLs[process] = fmt.Sprintf("%s://127.0.0.1:%d%s", probe.Scheme, port.ContainerPort, probe.Path)
		}
	}
}

// createVolumes returns the directory of each volume of pod. A projected one has only what the kustomization supplies.
func (runner *podRunner) createVolumes(process *testcluster.Process, pod podSpec) map[string]string {
	var kustomization struct {
		ConfigMapGenerator, SecretGenerator [1]struct {
			Name  string
			Files []string
		}
	}
	document := readManifestFile(runner.t, process.ConfigDirectory, "kustomization.yaml")
	testcluster.Require(runner.t, yaml.Unmarshal([]byte(document), &kustomization))
	configMap, secret := kustomization.ConfigMapGenerator[0], kustomization.SecretGenerator[0]
	secretPaths := map[string]string{}
	for _, path := range secret.Files {
		secretPaths[secret.Name+"/"+filepath.Base(path)] = path
	}
	directories := map[string]string{}
	for _, volume := range pod.Volumes {
		directories[volume.Name] = runner.t.TempDir()
		if volume.ConfigMap.Name == "coralreel-format-permit" {
			directories[volume.Name] = runner.permitDirectory
		}
		linkFile := func(sourcePath, targetPath string) {
			targetPath = filepath.Join(directories[volume.Name], targetPath)
			testcluster.Require(runner.t, os.MkdirAll(filepath.Dir(targetPath), 0o700))
			testcluster.Require(runner.t, os.Symlink(filepath.Join(process.ConfigDirectory, sourcePath), targetPath))
		}
		for _, source := range volume.Projected.Sources {
			for _, path := range configMap.Files {
				if source.ConfigMap.Name == configMap.Name {
					linkFile(path, filepath.Base(path))
				}
			}
			for _, item := range source.Secret.Items {
				linkFile(secretPaths[source.Secret.Name+"/"+item.Key], item.Path)
			}
		}
	}
	return directories
}

func (runner *podRunner) writePermit(validity time.Duration) {
	expiry := time.Now().Add(validity).Format(time.RFC3339)
	testcluster.Require(runner.t, os.WriteFile(filepath.Join(runner.permitDirectory, "until"), []byte(expiry), 0o600))
}

func (runner *podRunner) expectRefusedStart(processes ...*testcluster.Process) {
	for _, process := range processes {
		// With --format-only, a start that is wrongly accepted ends too.
		_, err := runner.TryRun(append(process.GetArguments(), "--format-only")...)
		if err == nil || !strings.Contains(err.Error(), "issue a permit") {
			runner.t.Fatalf("process=%s on empty directories without a permit: err=%v", process.Name, err)
		}
	}
}

func (runner *podRunner) expectFormatCount(node *testcluster.Process, expectedCount int) {
	if count := strings.Count(node.ReadLog(), "formatted empty directories"); count != expectedCount {
		runner.t.Errorf("node=%s has formatCount=%d, expectedCount=%d", node.Name, count, expectedCount)
	}
}

func (runner *podRunner) sendProbe(process *testcluster.Process, expectedStatus int) error {
	_, err := runner.TrySend(testcluster.Request{Method: http.MethodGet, URL: runner.probeURLs[process]}, expectedStatus)
	return err
}

func (runner *podRunner) waitUntilReady() {
	for _, process := range runner.GetProcesses() {
		testcluster.WaitUntil(runner.t, process.Name+" is ready", func() error { return runner.sendProbe(process, http.StatusOK) })
	}
	runner.WaitUntilHealthy()
}
