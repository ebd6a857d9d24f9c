package main

import (
	"bytes"
	"strings"
	"testing"
)

func TestSimulateCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, testCase := range []struct {
		arguments        string
		expectedExitCode int
		expectedText     string
	}{
		{"--reads 2000 --half-life 24h --json", exitSuccess, `"policies":[{"name":"coralreel","rebuild_share":`},
		{"--reads 2000 --half-life 24h", exitSuccess, "Synthetic trace: 2,000 reads"},
		{"--log - --plot plot.svg --vary-prices", exitSuccess, "Access log: 1 reads"},
		{"--log absent.csv", exitFailure, "absent.csv"},
		{"--log - --seed 2", exitUsage, "--seed has no effect with --log"},
		{"--reads 0", exitUsage, "readCount=0"},
		{"--reads 1000000000000", exitUsage, "use fewer reads"},
		{"--fast-price 0", exitUsage, "--fast-price=0 must be positive"},
		{"--log -", exitSuccess, "MODELLED SEEKS/READ  MODELLED DISK MS/READ\n"},
		{"--log - --storage-ratio 2.5 --stripe-width 12", exitSuccess, "A storage ratio of 2.5 at width 12"},
		{"--reads 2000 --storage-ratio 1.9 --stripe-width 6", exitUsage, "below the minimum of 2.0"},
		{"--storage-ratio 0", exitUsage, "--storage-ratio=0 must be above 0"},
		{"--storage-ratio NaN", exitUsage, "--storage-ratio=NaN must be above 0"},
		{"--storage-ratio 1.9 --budget-percent 6", exitUsage, "--budget-percent has no effect with --storage-ratio"},
		{"--storage-ratio 1.9 --replay", exitUsage, "--storage-ratio has no effect with --replay"},
		{"--workload unknown", exitUsage, "expected one of"},
		{"--replay --dir absent", exitFailure, "no local cluster"},
	} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(strings.Fields("simulate " + testCase.arguments))
		root.SetIn(strings.NewReader("time,video_id,region,size_bytes\n2027-01-31T10:00:00Z,a,east,8000\n"))
		root.SetOut(&output)
		root.SetErr(&output)
		if exitCode := executeCommand(t.Context(), root); exitCode != testCase.expectedExitCode || !strings.Contains(output.String(), testCase.expectedText) {
			t.Errorf("%+v: exitCode=%d output=%q", testCase, exitCode, &output)
		}
	}
}
