//go:build external

package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/dashboard"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
)

const markupName = `<img src="x">`

// buildLargeStatus returns the state of 3 regions of 800 nodes, elapsed seconds after their start.
func buildLargeStatus(seconds int64) (current admin.Status) {
	current.Cluster = status.Cluster{
		CollectedAt: time.Unix(1e9+seconds, 0), ReportedBy: "east-0", Epoch: 4711, MovingSlots: 108, StorageRatio: 1.86,
		Videos: 3e9, HotVideos: 3e7, CommittedVideos: 297e7, DegradedVideos: 41e6,
	}
	buildReport := func(nodeCount, load int64) status.Report {
		reads := nodeCount * load * seconds
		return status.Report{
			FastBytes: nodeCount * 6e11, FastLimitBytes: nodeCount * 2e12, CapacityBytes: nodeCount * 187e11, CapacityLimitBytes: nodeCount * 3e13,
			FastAvailableBytes: nodeCount * 14e11, CapacityAvailableBytes: nodeCount * 113e11, MaxReplicaBytes: 14e11,
			Reads: reads, ServedBytes: reads * 83e5, CrossRegionSentBytes: reads * 2e5,
			ReadLatency: status.Histogram{BoundsSeconds: []float64{0.001, 0.1}, Counts: []uint64{uint64(reads * 9 / 10), uint64(reads), uint64(reads)}},
		}
	}
	for _, region := range []string{"east", "central", "west"} {
		for index := range 800 {
			node := status.Node{Name: fmt.Sprintf("%s-%d", region, index), Region: region, Machine: markupName, State: "active"}
			if node.IsReachable = region != "west" || index/40 != 7; node.IsReachable {
				node.Report, node.IsSafeToStop = buildReport(1, 100+int64(index*7%300)), index >= 400
				node.FailedVolumes, node.RepairQueue = int64(index%311/310), int64(index%97/96)
				node.Disks = []status.Disk{{Directory: "/fast", Class: "fast", State: status.DiskHealthy, LimitBytes: 2e12, AvailableBytes: 14e11}}
				if node.FailedVolumes > 0 {
					node.Disks = append(node.Disks, status.Disk{Directory: "/capacity", Class: "capacity", State: status.DiskFailed, Failure: markupName})
				}
			}
			current.Nodes = append(current.Nodes, node)
		}
		current.Regions = append(current.Regions, status.Region{Name: region, Nodes: 800, ReachableNodes: 800, Report: buildReport(800, 250)})
	}
	current.Regions[2].ReachableNodes -= 40
	current.Totals = buildReport(2400, 250)
	current.Totals.HottestVideos = []heattracker.HotVideo{{ID: markupName, ViewsPerSecond: 200_000}, {ID: "rising", ViewsPerSecond: float64(15_000 * seconds)}}
	if seconds > 10 {
		slices.Reverse(current.Totals.HottestVideos)
	}
	current.ControlPlane = membership.ControllerStatus{Controllers: slices.Repeat([]membership.ControllerReport{{IsReachable: true}}, 3), ReachableCount: 3, HasQuorum: true}
	current.Health = status.DiagnoseHealth(&current.Cluster)
	return current
}

// openLargeCluster signs in to a server whose clock advances by 10 s with each status.
func openLargeCluster(t *testing.T) (browser, *httptest.Server) {
	var requestCount atomic.Int64
	routes := http.NewServeMux()
	routes.Handle(dashboard.Path, dashboard.NewHandler(func() string { return "" }))
	handleJSON := func(path string, getBody func() any) {
		routes.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			if err := json.NewEncoder(writer).Encode(getBody()); err != nil {
				t.Log(err)
			}
		})
	}
	handleJSON("/v1/node", func() any { return admin.DiscoveredNode{} })
	handleJSON("/v1/status", func() any { return buildLargeStatus(10 * requestCount.Add(1)) })
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	b := startBrowser(t)
	b.signIn(server.URL+dashboard.Path, "any")
	return b, server
}

func TestLargeClusterStaysReadable(t *testing.T) {
	t.Parallel()
	b, server := openLargeCluster(t)
	b.waitForText("west-280, west-281, west-282, west-283 and 36 more")
	b.waitForText("44.9 PB")
	b.waitForValue(`document.querySelectorAll("#regions .node").length`, "2400")
	b.waitForValue(`document.getElementById("regions").offsetHeight < 600 && document.documentElement.scrollWidth <= innerWidth`, "true")
	b.EvaluateText(`document.querySelector("#hottest a[href$=rising]").focus()`)
	b.waitForValue(`document.querySelector("#traffic .figure").innerText`, ",")
	b.waitForValue(`document.activeElement === document.querySelector("#hottest a") && document.activeElement.href`, "rising")
	b.waitForValue(`document.querySelector("#traffic .scale").innerText`, "0 to 58")
	b.RunActions(chromedp.Click(chromedp.CSS(`[data-node="central-310"]`)))
	b.waitForText("central-310 Failed volumes")
	b.waitForValue(`document.querySelector(".disks").innerText.replace(/\s+/g, " ")`, "1.4 TB free /fast failedcapacity disk /capacity "+markupName)
	b.waitForText("no: degraded videos would be at risk without its machine")
	b.waitForText(markupName + " in central")
	b.waitForValue(`document.querySelector("main img") === null`, "true")
	b.SaveScreenshot("health")
	b.typeText("#node-measure", "R")
	b.waitForText("399 reads/s")
	b.SaveScreenshot("reads")
	b.RunActions(chromedp.Reload())
	b.waitForText("central-310 Failed volumes")
	b.waitForValue(`document.getElementById("node-measure").value`, "reads")
	b.waitForText("399 reads/s") // The first rates change the page's height, which would move the detail after it is revealed.
	b.RunActions(chromedp.EmulateViewport(400, 800), chromedp.Click(chromedp.CSS(`[data-node="east-5"]`)))
	b.waitForText("east-5 Healthy")
	b.waitForValue(`[document.getElementById("node-detail").getBoundingClientRect()].every(({top, bottom}) => top >= 0 && bottom < innerHeight + 1)`, "true")
	b.waitForValue(`document.documentElement.scrollWidth <= innerWidth`, "true")
	server.Close()
	b.waitForText("cannot be reached from this browser")
}
