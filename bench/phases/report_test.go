//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// writeRecords stores 20 s of a machine that uploads until finishSeconds, and whose nodes answer until lastAnswerSeconds.
func writeRecords(t *testing.T, path string, finishSeconds, lastAnswerSeconds int, stealShare float64) {
	t.Helper()
	var lines bytes.Buffer
	for second := range 21 {
		record := machineRecord{
			Time: getTime(float64(second)), HasAnswer: second <= lastAnswerSeconds,
			ProgressByPhase: map[string]float64{"preload": float64(min(second, finishSeconds)), "reads": float64(second)},
		}
		record.Counters.addScaled(counters{
			userSeconds: 0.2, systemSeconds: 0.1, ioWaitSeconds: 0.05, stealSeconds: stealShare, serverIdleSeconds: 0.4 - stealShare,
		}, float64(second))
		if err := json.NewEncoder(&lines).Encode(record); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(path, lines.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestReportMachines(t *testing.T) {
	t.Chdir(t.TempDir())
	writeRecords(t, "killed.jsonl", 2, 2, 0)
	writeRecords(t, "fast.jsonl", 4, 20, 0)
	writeRecords(t, "slow.jsonl", 8, 20, 0.4)
	paths, _ := filepath.Glob("*.jsonl")
	var output strings.Builder
	err := reportMachines(append([]string{"--phase", "preload", "--start", "1000", "--end", "1010"}, paths...), &output)
	for _, expected := range []string{
		"preload 10.0s nodes=2 down=1 done=4.0/8.0/8.0s user=20.0% sys=10.0%", "last=slow work=2.00",
		"mean: nodes=30% network=25% disk=5% steal=20% idle=20%", "most stolen tenth: nodes=30% network=25% disk=5% steal=40% idle=0%",
	} {
		if err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("output=%q err=%v, expected %q", output.String(), err, expected)
		}
	}
	if err := reportMachines(append([]string{"--start", "998", "--end", "1010"}, paths...), &output); err == nil {
		t.Error("expected an error for a start before the first sample")
	}
	if err := reportMachines(paths, &output); err == nil {
		t.Error("expected an error without an interval")
	}
}

func TestSampleMachineKeepsTheCountersOfAnEndedNode(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, progressSeriesByPhase["repair"], 7)
	}))
	defer server.Close()
	nodes := []*recordedNode{{processID: os.Getpid(), adminURL: server.URL}, {processID: os.Getpid(), adminURL: server.URL}}
	for _, isRunning := range []bool{true, false} {
		record, err := sampleMachine(t.Context(), server.Client(), nodes)
		if err != nil || record.HasAnswer != isRunning || record.ProgressByPhase["repair"] != 14 {
			t.Errorf("isRunning=%t record=%+v err=%v, expected a progress of 14", isRunning, record, err)
		}
		server.Close()
	}
}
