//go:build external

package compatibility

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestProcessRefusesToJoinClusterBelowMinFormatVersion follows the remedy that the refusal names.
func TestProcessRefusesToJoinClusterBelowMinFormatVersion(t *testing.T) {
	t.Parallel()
	oldExecutables := []string{testcluster.BuildRelease(t, "0.5.0"), testcluster.BuildRelease(t, "0.6.0")}
	cluster := testcluster.Deploy(t, testcluster.Options{Executable: oldExecutables[0], Settings: []string{`http.drain_period = "0s"`}})
	videos := storeVideos(cluster, 5_000)
	upgraded := []*testcluster.Process{cluster.Nodes[0], cluster.Controllers[0]}
	for _, oldExecutable := range oldExecutables {
		restartProcesses(cluster, oldExecutable, cluster.GetProcesses()...)
		cluster.Stop(upgraded...)
		cluster.Executable = ""
		for _, process := range upgraded {
			expectRefusedStart(t, cluster, process)
		}
		cluster.Executable = oldExecutable
		cluster.Start(upgraded...)
		cluster.WaitUntilHealthy()
	}
	if output := finalizeUpgrade(t, cluster); !strings.Contains(output, "Applied.") {
		t.Errorf("output=%q, expected that no refused start has raised the format version", output)
	}
	restartProcesses(cluster, "", upgraded...)
	checkStoredCluster(t, cluster, videos)
}

func expectRefusedStart(t *testing.T, cluster *testcluster.Cluster, process *testcluster.Process) {
	var output bytes.Buffer
	command := cluster.NewCommand(process.GetArguments()...)
	command.Stderr = &output
	testcluster.Require(t, command.Start())
	defer time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() }).Stop()
	if err := command.Wait(); err == nil || !strings.Contains(output.String(), "these members run below it") {
		t.Fatalf("process=%s err=%v output=%q, expected a refusal", process.Name, err, &output)
	}
}
