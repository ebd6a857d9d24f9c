//go:build linux

package main

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

func getTime(seconds float64) time.Time { return time.UnixMilli(int64(1e6 + 1e3*seconds)) }

// buildSamples returns 12 s of a node that does one unit of work a second until finishSeconds.
func buildSamples(finishSeconds int) (samples []sample) {
	for second := range 13 {
		elapsed := float64(second)
		samples = append(samples, sample{getTime(elapsed), counters{
			workUnits: 100 + float64(min(second, finishSeconds)), userSeconds: 7 + elapsed/2, systemSeconds: elapsed / 4,
			runQueueSeconds: elapsed / 10, diskSeconds: elapsed / 20,
		}, second == 12})
	}
	return samples
}

func TestSummarizePhase(t *testing.T) {
	samplesByName := map[string][]sample{"killed": buildSamples(3)[:4]}
	for finishSeconds := 1; finishSeconds <= 10; finishSeconds++ {
		samplesByName[fmt.Sprint("node-", finishSeconds)] = buildSamples(finishSeconds)
	}
	summary, err := summarizePhase(samplesByName, getTime(0))
	expected := "nodes=10 down=1 done=5.0/9.0/10.0s user=50.0% sys=25.0% runq=10% sync=5.0% max_cpu=1.00 last=node-10 work=2.00 cpu=1.00 runq=1.00"
	if err != nil || summary.String() != expected {
		t.Errorf("summary=%q err=%v, expected %q", summary, err, expected)
	}
	if _, err := summarizePhase(samplesByName, getTime(11)); err == nil {
		t.Error("expected an error for a phase without progress")
	}
	if _, err := summarizePhase(nil, getTime(0)); err == nil {
		t.Error("expected an error for a phase without nodes")
	}
}

func TestInterpolateCounters(t *testing.T) {
	for seconds, expected := range map[float64]float64{-1: 0, 0: 7, 2.25: 8.125, 20: 13} {
		if actual := interpolateCounters(buildSamples(1), getTime(seconds))[userSeconds]; actual != expected {
			t.Errorf("seconds=%v userSeconds=%v, expected %v", seconds, actual, expected)
		}
	}
}

func TestComputeShares(t *testing.T) {
	text := " 7 1001.5:\n\tf1 tcp_sendmsg\n\tf2 do_syscall_64\n\ta1 crypto/tls.(*Conn).Write\n\n" +
		" 7 1002.5:\n\ta2 runtime.memmove\n\ta1 crypto/tls.(*Conn).Write\n\n" +
		" 7 1003.5:\n\ta3 main.main\n\n 7 1004.5:\n\ta3 main.main\n\n" +
		" 8 1001.5:\n\tf3 tcp_recvmsg\n\n 7 999.5:\n\tf3 tcp_recvmsg\n\n 7 1005.5:\n\tf3 tcp_recvmsg\n\n"
	shares := computeShares(text, map[int]bool{7: true}, getTime(0), getTime(5))
	if expected := map[string]float64{"send": 0.25, "tls": 0.25, otherCategory: 0.5}; !maps.Equal(shares, expected) {
		t.Errorf("shares=%v, expected %v", shares, expected)
	}
}

func TestSumSeries(t *testing.T) {
	metrics := []byte("# HELP requests 9\nrequests{kind=\"read\",a=\"1\"} 2\nrequests{kind=\"read\",a=\"2\"} 1e+01\nrequests{kind=\"upload\"} 5\n")
	if sum := sumSeries(metrics, `requests{kind="read"`); sum != 12 {
		t.Errorf("sum=%v, expected 12", sum)
	}
}

func TestFormatMeanWaits(t *testing.T) {
	text := formatMeanWaits([]loadgen.Waits{{ReadCount: 3, Generator: 4, Network: 8, Queue: 2}, {ReadCount: 1, Queue: 10, Peer: 16, Disk: 20}})
	if expected := "(g1.0 n2.0 q3.0 p4.0 d5.0)"; text != expected {
		t.Errorf("text=%q, expected %q", text, expected)
	}
}
