package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestExitCodesAndMessages(t *testing.T) {
	t.Chdir(t.TempDir())
	var example bytes.Buffer
	root := newRootCommand()
	root.SetArgs([]string{"init", "--example"})
	root.SetOut(&example)
	if exitCode := executeCommand(t.Context(), root); exitCode != exitSuccess {
		t.Fatalf("init --example: exitCode=%d", exitCode)
	}
	if err := os.WriteFile("topology.toml", example.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	testCases := []struct {
		commandLine      string
		expectedExitCode int
		expectedText     string
	}{
		{"--help", exitSuccess, "Exit codes"},
		{"--version", exitSuccess, "coralreel version v0."},
		{"init topology.toml", exitSuccess, filepath.Join("deployment", "nodes", "east-0.example.com")},
		{"init topology.toml", exitFailure, "never overwritten"},
		{"init topology.toml --add --json", exitSuccess, `"processes":[]`},
		{"init absent.toml", exitFailure, "absent.toml"},
		{"init", exitUsage, "TOPOLOGY_FILE"},
		{"unknown", exitUsage, `unknown command "unknown"`},
		{"dev unknown", exitUsage, `unknown command "unknown"`},
		{"dev kill", exitUsage, "at least 1 arg"},
		{"upload", exitUsage, "Usage: coralreel upload FILE"},
		{"upload a --content-type mp4", exitUsage, `--content-type="mp4" is not a known`},
		{"node --config deployment/controllers/east-0.example.com-controller/coralreel.toml", exitFailure, "belongs to a controller"},
		{"controller --config deployment/nodes/east-0.example.com/coralreel.toml", exitFailure, "belongs to a node"},
		{"dev up --region-rtt 80", exitUsage, "--region-rtt"},
		{"dev up --nodes-per-region 0", exitUsage, "--nodes-per-region"},
		{"dev up --set heat.halflife=1s", exitFailure, "heat.halflife"},
		{"dev kill --dir absent east", exitFailure, "no local cluster"},
	}
	for _, testCase := range testCases {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(strings.Fields(testCase.commandLine))
		root.SetOut(&output)
		root.SetErr(&output)
		if exitCode := executeCommand(t.Context(), root); exitCode != testCase.expectedExitCode || !strings.Contains(output.String(), testCase.expectedText) {
			t.Errorf("%+v: exitCode=%d output=%q", testCase, exitCode, &output)
		}
	}
}
