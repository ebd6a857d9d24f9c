package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// runRootCommand returns both output streams together.
func runRootCommand(t *testing.T, arguments ...string) (exitCode int, text string) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(arguments)
	exitCode = executeCommand(t.Context(), root)
	return exitCode, output.String()
}

func TestClusterCommandPlansThenApplies(t *testing.T) {
	cluster := controltest.Start(t)
	run := func(expectedExitCode int, expectedText string, arguments ...string) string {
		t.Helper()
		exitCode, output := runRootCommand(t, arguments...)
		if exitCode != expectedExitCode || !strings.Contains(output, expectedText) {
			t.Fatalf("arguments=%q: exitCode=%d, expectedText=%q, output:\n%s", arguments, exitCode, expectedText, output)
		}
		return output
	}
	withTarget := func(arguments ...string) []string {
		return append(append([]string{"cluster"}, arguments...), "--admin-endpoint", cluster.Nodes["east-0"].AdminURL)
	}

	run(exitSuccess, "Not drained: west-1.", withTarget("remove", "west-1")...)
	output := run(exitSuccess, "active -> draining", withTarget("drain", "west-1", "--token", "secret")...)
	_, applyCommand, _ := strings.Cut(output, "  coralreel ")
	if strings.Contains(output, "secret") || cluster.Nodes["east-0"].GetMap().Epoch != 1 {
		t.Fatalf("the plan printed the token or changed the map:\n%s", output)
	}
	run(exitSuccess, "Applied. The map is now at epoch 2.", strings.Fields(applyCommand)...)
	run(exitFailure, "plan the change again", strings.Fields(applyCommand)...)
	run(exitSuccess, "draining", withTarget("show")...)

	topology := fmt.Sprintf("\uFEFF"+`regions = [
		{ name = "East", controllers = [{ host = "a" }], nodes = [{ host = "east-0", address = %q }, { host = "east-9", address = %q }] },
		{ name = "central", controllers = [{ host = "b" }] },
		{ name = "west", controllers = [{ host = "c" }] },
	]`, cluster.DescribeNode("east-0", "east").Address, cluster.DescribeNode("east-9", "east").Address)
	path := filepath.Join(t.TempDir(), "new topology.toml")
	if err := os.WriteFile(path, []byte(topology), 0o600); err != nil {
		t.Fatal(err)
	}
	run(exitSuccess, "new topology.toml' --admin-endpoint", withTarget("add", path, "--json")...)
	run(exitSuccess, "With --hold no data would move", withTarget("add", path)...)
	output = run(exitSuccess, "Held nodes: 1. They form a cell once every region has 12", withTarget("add", path, "--hold")...)
	if !strings.Contains(output, "0 slots move now and 0 later") || strings.Contains(output, "Without --hold about 0.0%") {
		t.Errorf("a held node gets slots, or another would get none:\n%s", output)
	}
	run(exitFailure, "cannot be combined", withTarget("add", path, "--hold", "--grow")...)
	run(exitSuccess, "new -> joining", withTarget("add", path, "--yes")...)
	run(exitFailure, "already in the cluster map", withTarget("rebuild-region", "east", path, "--yes")...)
	run(exitSuccess, `"is_applied": true`, withTarget("pause-demotion", "--yes", "--json")...)
	run(exitSuccess, "Nothing to change", withTarget("pause-demotion")...)
	run(exitSuccess, `"is_demotion_paused": true`, withTarget("show", "--json")...)
	run(exitFailure, `"north-1"`, withTarget("remove", "north-1")...)
	run(exitFailure, "have a quorum", withTarget("recover", "--yes")...)
	run(exitUsage, "--apply with --epoch", withTarget("grow", "--apply")...)
}

// A leader of release 0.6.0 would ignore the field, and move slots.
func TestHoldNeedsAFinalizedUpgrade(t *testing.T) {
	cluster := controltest.StartAtVersion(t, clustermap.MinFormatVersion)
	client, err := membership.ConnectToRelease(t.Context(), []string{cluster.Nodes["east-0"].AdminURL}, "", 0)
	if err != nil {
		t.Fatal(err)
	}
	_, err = client.SubmitChange(t.Context(), protocol.ChangeRequest{Add: []protocol.NewNode{cluster.DescribeNode("east-9", "east")}, Hold: true})
	if err == nil || !strings.Contains(err.Error(), "finalize the upgrade") {
		t.Errorf("err=%v, expected a refusal that names the upgrade", err)
	}
}
