package loadgen

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// buildOverloadResult has 100 hot reads a second, of which half are late from the overload's start until lateUntil.
func buildOverloadResult(lateUntil time.Duration) *Result {
	workload := Workload{Pattern: PatternOverload, HasRetries: true, OverloadLength: 20 * time.Second, Duration: time.Minute}
	recorded := newRecorder(workload, 1)
	for index := range 6000 {
		offset, outcome := time.Duration(index)*10*time.Millisecond, measurement{latency: 49 * time.Millisecond}
		if index%2 == 0 && offset >= QuietLength && offset < lateUntil {
			header := "HTTP/1.1 200 OK\r\nserver-timing: source;desc=replica, queue;dur=20, admission;dur=10,disk;dur=4, total;dur=40\r\n"
			outcome.latency = 100 * time.Millisecond
			outcome.waits = parseServerTiming([]byte(header), offset+7*time.Millisecond).splitLatency(offset, outcome.latency)
		}
		recorded.recordRequest(arrival{offset: offset}, outcome)
	}
	return &Result{Workload: workload, InstanceCount: 1, Seconds: recorded.seconds, Series: recorded.listSeries([]*region{{name: "east"}})}
}

func TestOverloadReportsGoodputRecoveryAndWaits(t *testing.T) {
	for lateUntil, expected := range map[time.Duration]struct {
		recovery       string
		isWithinLimits bool
	}{40 * time.Second: {"0s", true}, 45 * time.Second: {"5s", true}, 46 * time.Second: {"6s", false}, 51 * time.Second: {"none", false}} {
		merged, err := MergeResults([]*Result{buildOverloadResult(lateUntil), buildOverloadResult(lateUntil)})
		if err != nil {
			t.Fatal(err)
		}
		line := FormatBriefReport(merged)
		if !strings.Contains(line, " goodput=100 hot_in_time=0.500 ") || !strings.Contains(line, " recovery="+expected.recovery) ||
			merged.Summary.IsWithinLimits != expected.isWithinLimits {
			t.Errorf("lateUntil=%v: %s", lateUntil, line)
		}
		report := strings.Join(strings.Fields(FormatReport(merged)), " ")
		expectedRow := "hot from 20s, east 1000"
		for _, wait := range []Milliseconds{7, 53, 30, 6, 4} {
			expectedRow += " " + wait.String()
		}
		if !strings.Contains(report, expectedRow) || strings.Contains(report, "hot from 10s") {
			t.Errorf("expectedRow=%q report=%s", expectedRow, report)
		}
		expectedRow = fmt.Sprintf("all hot of 50 ms or more %d ", (lateUntil-QuietLength)/(10*time.Millisecond))
		if !strings.Contains(report, expectedRow) || strings.Contains(report, "all hot of 200 ms") {
			t.Errorf("expectedRow=%q report=%s", expectedRow, report)
		}
	}
}

func FuzzParseServerTiming(f *testing.F) {
	for _, value := range []string{"queue;dur=1, total;dur=2.5", "total;dur=NaN", "disk;dur=-1,total;dur=1", "queue;dur=Inf,total;dur=0", ","} {
		f.Add("Server-Timing: " + value + "\r\n")
	}
	f.Fuzz(func(t *testing.T, header string) {
		waits := parseServerTiming([]byte(header), 0).splitLatency(0, time.Second)
		if waits == nil {
			return
		}
		for _, wait := range []Milliseconds{waits.Network, waits.Queue, waits.Peer, waits.Disk} {
			if isFinite := wait >= 0 && wait < 1e18; !isFinite {
				t.Errorf("waits=%+v", waits)
			}
		}
	})
}
