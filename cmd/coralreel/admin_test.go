package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// newAdminFixture answers each path in responses with that value as JSON.
func newAdminFixture(t *testing.T, responses map[string]any) *videoCommandFixture {
	fixture := newVideoCommandFixture(t)
	t.Setenv(config.AdminEndpointVariable, strings.Join(fixture.Endpoints, ","))
	responses["/v1/node"] = admin.DiscoveredNode{}
	fixture.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if response, isMocked := responses[request.URL.Path]; !isMocked {
			next.ServeHTTP(writer, request)
		} else if err := json.NewEncoder(writer).Encode(response); err != nil {
			t.Log(err)
		}
	})
	return fixture
}

func (f *videoCommandFixture) checkOutput(commandLine string, expectedExitCode int, expectedTexts ...string) string {
	f.t.Helper()
	stdout, stderr := f.runCommand(expectedExitCode, strings.Fields(commandLine)...)
	for _, expected := range expectedTexts {
		if !strings.Contains(stdout+stderr, expected) {
			f.t.Errorf("%q: the output lacks %q:\n%s%s", commandLine, expected, stdout, stderr)
		}
	}
	return stdout
}

func TestStatusOfLargeCluster(t *testing.T) {
	current := &admin.Status{Cluster: status.Cluster{ReportedBy: "node-0", Videos: 3e9, DegradedVideos: 41e6, Regions: make([]status.Region, 3)}}
	report := status.Report{FastLimitBytes: 2e12, CapacityLimitBytes: 3e13}
	for index := range 2400 {
		current.Nodes = append(current.Nodes, status.Node{Name: fmt.Sprintf("node-%d", index), IsReachable: index < 2360, IsSafeToStop: index >= 300, Report: report})
	}
	current.Health = status.DiagnoseHealth(&current.Cluster)
	fixture := newAdminFixture(t, map[string]any{"/v1/status": current})
	output := fixture.checkOutput("status", exitSuccess, "DEGRADED: 41,000,000 videos", "any one machine except node-0, ", "node-2360, ", "NO QUORUM", "First step: ")
	if lineCount := strings.Count(output, "\n"); lineCount > 24 || len(output) > 2000 {
		t.Errorf("lineCount=%d:\n%s", lineCount, output)
	}
	fixture.checkOutput("status --json", exitSuccess, `"degraded_videos":41000000`)
	fixture.checkOutput("status --node NODE-300", exitSuccess, "yes")
	fixture.checkOutput("status --node node-299 --json", exitFailure, `"safe_to_stop":false`, "wait for repair")
	fixture.checkOutput("status --node node-2400", exitFailure, "not one of the cluster's 2400 nodes")
	fixture.checkOutput("status --node=", exitUsage, "--node is empty")
}

func TestStatusListsStopSets(t *testing.T) {
	current := &admin.Status{Cluster: status.Cluster{
		ReportedBy: "a", Regions: []status.Region{{Name: "west"}},
		Nodes:    []status.Node{{Machine: "a", IsReachable: true}, {Machine: "b", IsReachable: true}, {Machine: "c"}},
		StopSets: []status.StopSet{{Region: "east", Machines: []string{"a", "b"}, Nodes: []string{"a-0", "b-0"}}},
	}}
	fixture := newAdminFixture(t, map[string]any{"/v1/status": current})
	fixture.checkOutput("status", exitSuccess, "or up to 2 together, see --stop-sets")
	fixture.checkOutput("status --stop-sets", exitSuccess, "east    a b\n", "1 set.", "In no set: 1 node.", "No set in west")
	fixture.checkOutput("status --stop-sets --json", exitSuccess, `"stop_sets":[{"region":"east","machines":["a","b"],"nodes":["a-0","b-0"]}]`)
	fixture.checkOutput("status --stop-sets --node a", exitUsage, "cannot be combined")
	stopped := *current
	stopped.Nodes = []status.Node{{Machine: "a", IsReachable: true}, {Machine: "b"}}
	fixture = newAdminFixture(t, map[string]any{"/v1/status": stopped})
	if output := fixture.checkOutput("status", exitSuccess); strings.Contains(output, "together") {
		t.Errorf("a stopped machine counts as one that can stop:\n%s", output)
	}
	fixture = newAdminFixture(t, map[string]any{"/v1/status": map[string]string{"reported_by": "a"}})
	fixture.checkOutput("status --stop-sets", exitFailure, "node=a runs a release without stop sets")
}

func TestTierCommandsReportEachVideo(t *testing.T) {
	responses := map[string]any{}
	fixture := newVideoCommandFixture(t)
	good, bad := fixture.AddVideo([]byte("good"), "video/mp4"), fixture.AddVideo([]byte("bad"), "video/mp4")
	responses["/v1/promotions"] = admin.PromotionResponse{Failures: map[string]string{bad: "the disk is full"}}
	responses["/v1/videos/"+good+"/demote"] = struct{}{}
	responses["/v1/videos/"+good+"/explanation"] = admin.Explanation{Placement: status.Placement{Tier: status.TierHot}}
	fixture = newAdminFixture(t, responses)
	fixture.checkOutput("promote --json "+good+" "+bad, exitFailure, good+`","succeeded":true`, bad+`","succeeded":false`, "the disk is full", "1 of 2 promotions failed")
	fixture.checkOutput("promote --for 0s "+good, exitUsage, "--for")
	fixture.checkOutput("demote --json http://cdn.example/v1/videos/"+good, exitSuccess, good+`","succeeded":true`)
	fixture.checkOutput("demote "+good+" short", exitUsage, "invalid video ID")
	fixture.checkOutput("explain "+good, exitSuccess, "no reachable node holds the video", "3 regions did not answer")
}

func TestExportCommand(t *testing.T) {
	var ids []string
	fixture := newAdminFixture(t, map[string]any{"/v1/videos": map[string]any{"ids": &ids}, "/v1/tombstones": map[string]any{}})
	for index := range 10 {
		ids = append(ids, fixture.AddVideo(fmt.Appendf(nil, "video %d", index), "video/mp4"))
	}
	slices.SortFunc(ids, func(left, right string) int {
		parsed, _ := parseVideoIDs([]string{left, right})
		return bytes.Compare(parsed[0][:], parsed[1][:])
	})
	fixture.checkOutput("export library", exitSuccess, "10 copied (70 B)")
	fixture.checkOutput("export library --json", exitSuccess, `"copied":0`, `"present":10`)
	slices.Reverse(ids)
	fixture.checkOutput("export library", exitFailure, "out of order")
	fixture.checkOutput("export library -j 0", exitUsage, "--concurrency")
	fixture.checkOutput("import absent", exitFailure, "is not an export")
}
