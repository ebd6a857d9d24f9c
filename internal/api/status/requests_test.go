package status

import (
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestFailingRequestsChangeVerdict(t *testing.T) {
	type reasons = map[string]int64
	for _, testCase := range []struct {
		name            string
		requests        Requests // Of east-1. West serves a million reads without a failure.
		expectedVerdict Verdict
		expectedSummary string
	}{
		{"no failure", Requests{"read": {Total: 224}}, VerdictHealthy, "No video"},
		{"under a thousandth", Requests{"read": {1001, reasons{"stalled": 1}}}, VerdictHealthy, "No video"},
		{
			"full links", Requests{"read": {224, reasons{"overloaded": 100, "stalled": 5}}}, VerdictUnavailable,
			"105 of 224 reads in east failed in the last 30s. Main cause: the links between regions",
		},
		{"one of one", Requests{"delete": {1, reasons{"unreachable": 1}}}, VerdictDegraded, "reason=unreachable"},
		{"absent video", Requests{"read": {1, reasons{"missing": 1}}}, VerdictDegraded, "no reachable holder has a record"},
		{"uploads among reads", Requests{"read": {Total: 1e6}, "upload": {200, reasons{"disk_full": 20}}}, VerdictDegraded, "20 of 200 uploads"},
		{"aborted long reads", Requests{"read": {0, reasons{"stalled": 12}}}, VerdictUnavailable, "12 of 12 reads"},
	} {
		cluster := buildHealthyCluster(3)
		cluster.Nodes[1].RecentRequests, cluster.Nodes[8].RecentRequests = testCase.requests, Requests{"read": {Total: 1e6}}
		health := DiagnoseHealth(cluster)
		if health.Verdict != testCase.expectedVerdict || !strings.Contains(health.Summary, testCase.expectedSummary) {
			t.Errorf("%s: verdict=%s summary=%q", testCase.name, health.Verdict, health.Summary)
		}
		if health.Verdict != VerdictHealthy && (health.FirstStep == "" || strings.Join(health.Findings[0].Nodes, ",") != "east-1") {
			t.Errorf("%s: findings=%+v, expected a first step and the node east-1", testCase.name, health.Findings)
		}
	}
}

func TestRequestWindowForgetsFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		newCounter := func(name, label, value string) prometheus.Counter {
			return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: name, ConstLabels: map[string]string{"kind": "read", label: value}})
		}
		total := newCounter("coralreel_http_requests_total", "status", "2xx")
		failed := newCounter("coralreel_http_failed_requests_total", "reason", "stalled")
		window := NewRequestWindow(registry)
		go window.Run(t.Context())
		expectRecent := func(expected Requests) {
			t.Helper()
			if actual, err := window.getRecent(); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("actual=%v expected=%v err=%v", actual, expected, err)
			}
		}
		time.Sleep(time.Hour - time.Second)
		total.Add(9)
		failed.Add(4)
		time.Sleep(20 * time.Second)
		total.Add(1)
		expectRecent(Requests{"read": {10, map[string]int64{"stalled": 4}}})
		time.Sleep(10 * time.Second)
		expectRecent(Requests{"read": {1, map[string]int64{}}})
		time.Sleep(30 * time.Second)
		expectRecent(Requests{})
	})
}
