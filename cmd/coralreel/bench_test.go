package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/loadgentest"
)

// runBench runs `coralreel bench` against a mock cluster.
func runBench(t *testing.T, cluster *loadgentest.Cluster, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var stdoutBuffer, stderrBuffer bytes.Buffer
	root := newRootCommand()
	root.SetOut(&stdoutBuffer)
	root.SetErr(&stderrBuffer)
	root.SetArgs(append(append([]string{"bench"}, arguments...), "--endpoint", cluster.Nodes[0].URL, "--token", loadgentest.Token))
	if exitCode := executeCommand(t.Context(), root); exitCode != expectedExitCode {
		t.Errorf("arguments=%q exitCode=%d expectedExitCode=%d stderr=%s", arguments, exitCode, expectedExitCode, &stderrBuffer)
	}
	return stdoutBuffer.String(), stderrBuffer.String()
}

func TestBenchShardsPrepareRunMergeAndVerify(t *testing.T) {
	t.Parallel()
	cluster := loadgentest.NewCluster(t, 2, "east", "west")
	directory := t.TempDir()
	libraryPaths := []string{filepath.Join(directory, "0.library"), filepath.Join(directory, "1.library")}
	resultPaths := []string{filepath.Join(directory, "0.json"), filepath.Join(directory, "1.json")}
	for index, path := range libraryPaths {
		runBench(t, cluster, exitSuccess, "prepare", "--hot-videos=10", "--reserve-videos=4", "--cold-videos=16", "--shard", strconv.Itoa(index)+"/2", "--library", path)
	}
	libraryFlag := "--library=" + strings.Join(libraryPaths, ",")
	startAt := time.Now().Add(2 * time.Second).Format(time.RFC3339Nano)
	var instances sync.WaitGroup
	for index, path := range resultPaths {
		instances.Go(func() {
			output, _ := runBench(t, cluster, exitSuccess, libraryFlag, "--json", "--rate=400", "--viral-rate=200", "--viral-ramp=0s",
				"--warm-up=0s", "--duration=1s", "--start-at", startAt, "--shard", strconv.Itoa(index)+"/2")
			if err := os.WriteFile(path, []byte(output), 0o600); err != nil {
				t.Error(err)
			}
		})
	}
	instances.Wait()

	output, _ := runBench(t, cluster, exitSuccess, "merge", "--json", resultPaths[0], resultPaths[1])
	var merged loadgen.Result
	if err := json.Unmarshal([]byte(output), &merged); err != nil || merged.InstanceCount != 2 || len(merged.Processes) != 4 ||
		merged.Summary.ReadCount < 450 || merged.Summary.ReadCount > 750 || merged.Summary.Kinds["viral_start"].RequestCount == 0 {
		t.Errorf("err=%v output=%s", err, output)
	}
	if output, _ := runBench(t, cluster, exitSuccess, "verify", libraryFlag); !strings.Contains(output, "Verified 30 of 30 videos") {
		t.Errorf("output=%s", output)
	}
	otherCluster := loadgentest.NewCluster(t, 1, "east")
	runBench(t, otherCluster, exitFailure, "verify", libraryFlag)
	runBench(t, otherCluster, exitFailure, libraryFlag, "--rate=100", "--warm-up=0s", "--duration=500ms")
}

func TestBenchRejectsBadFlags(t *testing.T) {
	t.Parallel()
	cluster := loadgentest.NewCluster(t, 1, "east")
	for arguments, expectedText := range map[string]string{
		"--workload=warm":                 `unknown workload="warm"`,
		"--workload=step --duration=20s":  "must be at least 30s",
		"--workload=move --base-rate=1e6": "baseRate=1e+06",
		"--base-rate=10":                  "needs --workload step",
		"--size=huge":                     `unknown size="huge"`,
		"--rate=0":                        "rate=0",
		"--shard=0/2":                     "needs --start-at",
		"--start-at=tomorrow":             `invalid start-at="tomorrow"`,
		"--fault=kill":                    "need a local cluster",
		"--pin-cores=x":                   `invalid cores="x"`,
		"prepare":                         "pass one --library",
		"prepare --demote=soon":           `unknown demote="soon"`,
		"verify":                          "pass --library",
	} {
		if _, stderr := runBench(t, cluster, exitUsage, strings.Fields(arguments)...); !strings.Contains(stderr, expectedText) {
			t.Errorf("arguments=%q expectedText=%q stderr=%s", arguments, expectedText, stderr)
		}
	}
}
