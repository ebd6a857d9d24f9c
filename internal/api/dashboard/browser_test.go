//go:build external

// These tests need chromium and ffmpeg on PATH. `go test -artifacts` keeps their screenshots.
package dashboard_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/api/dashboard"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const browserTimeout = 3 * time.Minute

type browser struct {
	*testing.T
	ctx context.Context
}

// startBrowser returns a tab whose exceptions and policy violations fail the test.
func startBrowser(t *testing.T) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.WindowSize(1280, 900),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("console: %s", message)
			}
		}
	}()
	t.Cleanup(func() {
		cancelTab()
		cancelAllocator()
		cancelTimeout()
		<-done
	})
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.Fatal(err)
	}
}

func (b browser) evaluateText(expression string) string {
	b.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	if err != nil {
		b.Fatalf("expression=%q: %v", expression, err)
	}
	return text
}

func (b browser) waitForValue(expression, expectedText string) {
	b.Helper()
	admintest.WaitUntil(b.T, func() error {
		if text := b.evaluateText(expression); !strings.Contains(text, expectedText) {
			return fmt.Errorf("expression=%q is %q, expectedText=%q", expression, text, expectedText)
		}
		return nil
	})
}

// waitForText waits for visible text.
func (b browser) waitForText(expectedText string) {
	b.Helper()
	b.waitForValue("document.body.innerText", expectedText)
}

func (b browser) typeText(selector chromedp.CSS, text string) {
	b.Helper()
	b.runActions(chromedp.SendKeys(selector, text))
}

func (b browser) saveScreenshot(name string) {
	b.Helper()
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(b.ArtifactDir(), name+".png"), image, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}

func TestUploadPlayAndSeekColdVideo(t *testing.T) {
	clipPath := filepath.Join(t.TempDir(), "a clip.mp4")
	if output, err := exec.Command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=640x360:rate=25:duration=60",
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "25", "-pix_fmt", "yuv420p", clipPath).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v\n%s", err, output)
	}
	cluster := admintest.Start(t, devcluster.Options{RegionRoundTrip: devcluster.DefaultRegionRoundTrip})
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(cluster.Nodes[0].AdminURL))
	b.typeText("#token", cluster.UploadToken+"\r")
	b.waitForText("not an admin token")
	b.typeText("#token", " "+cluster.Token+" \r")
	b.waitForText("3 of 3 nodes up")

	b.runActions(chromedp.SetUploadFiles(chromedp.CSS("#upload-file"), []string{clipPath}), chromedp.Click(chromedp.CSS("#upload-submit")))
	b.waitForText("replicas, and no committed stripe")
	id := strings.TrimPrefix(b.evaluateText("location.hash"), "#/videos/")
	b.runActions(chromedp.Click(chromedp.CSS("#demote")))
	b.waitForText("fragments only")
	b.waitForText("9 of 9; any 3 rebuild")

	const player = `document.getElementById("player")`
	b.evaluateText(player + ".play()")
	b.waitForValue(player+".currentTime > 0.5", "true")
	for _, seconds := range []int{50, 20} {
		// The callback reports the time of a frame that was decoded and shown.
		b.evaluateText(fmt.Sprintf(`new Promise((resolve) => {
			const player = %[1]s;
			const checkFrame = (_, frame) => (frame.mediaTime > %[2]d && frame.mediaTime < %[2]d + 5 ? resolve() : player.requestVideoFrameCallback(checkFrame));
			player.requestVideoFrameCallback(checkFrame);
			player.currentTime = %[2]d;
		})`, player, seconds))
	}
	b.saveScreenshot("video")
	if _, body := cluster.CallAdmin(t, http.MethodGet, "/v1/status", cluster.Token, nil); !regexp.MustCompile(`"rebuilds":[1-9]`).MatchString(body) {
		t.Error("playback rebuilt nothing from fragments")
	}
	b.runActions(chromedp.Click(chromedp.CSS("#promote")))
	b.waitForText("pinned until")

	b.runActions(chromedp.Click(chromedp.CSS(".brand")))
	b.waitForValue(`document.querySelector("#hottest a")?.href`, id)
	if err := cluster.Kill(t.Context(), "west-1"); err != nil {
		t.Fatal(err)
	}
	b.waitForText("1 video below the target layout")
	if text := b.evaluateText("location.href + document.cookie + JSON.stringify(localStorage) + JSON.stringify(performance.getEntries())"); strings.Contains(text, cluster.Token) {
		t.Error("the token is in a URL, a cookie or persistent storage")
	}
	if err := cluster.Client.Delete(t.Context(), id); err != nil {
		t.Fatal(err)
	}
	b.typeText("#video-query", " "+cluster.Nodes[1].URL+"/v1/videos/"+id+"?t=1\r")
	b.waitForText("video is deleted")
	b.runActions(chromedp.Reload())
	b.waitForText("video is deleted")
	b.typeText("#video-query", "<img src=x>\r")
	b.waitForText("invalid video ID")
	b.evaluateText(`document.getElementById("sign-out").click()`)
	b.runActions(chromedp.WaitVisible(chromedp.CSS("#token")))
}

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
			FastAvailableBytes: new(nodeCount * 14e11), CapacityAvailableBytes: new(nodeCount * 113e11),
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
			}
			current.Nodes = append(current.Nodes, node)
		}
		current.Regions = append(current.Regions, status.Region{Name: region, Nodes: 800, ReachableNodes: 800, Report: buildReport(800, 250)})
	}
	current.Regions[2].ReachableNodes -= 40
	current.Totals = buildReport(2400, 250)
	current.Totals.HottestVideos = []heattracker.HotVideo{{ID: markupName, ViewsPerSecond: 200_000}}
	current.ControlPlane = membership.ControllerStatus{Controllers: make([]membership.ControllerReport, 3), ReachableCount: 3, HasQuorum: true}
	current.Health = status.Diagnose(&current.Cluster)
	return current
}

func TestLargeClusterStaysReadable(t *testing.T) {
	var requestCount atomic.Int64
	routes := http.NewServeMux()
	routes.Handle(dashboard.Path, dashboard.NewHandler(func() string { return "" }))
	routes.HandleFunc("/v1/node", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{"url": ""}`) })
	routes.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		if err := json.NewEncoder(writer).Encode(buildLargeStatus(10 * requestCount.Add(1))); err != nil {
			t.Log(err)
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(server.URL + dashboard.Path))
	b.typeText("#token", "any\r")
	b.waitForText("west-280, west-281, west-282, west-283 and 36 more")
	b.waitForText("44.9 PB")
	b.waitForValue(`document.querySelectorAll("#regions .node").length`, "2400")
	b.waitForValue(`document.getElementById("regions").offsetHeight < 600 && document.documentElement.scrollWidth <= innerWidth`, "true")
	b.waitForValue(`document.querySelector("#traffic .figure").innerText`, ",")
	b.runActions(chromedp.Click(chromedp.CSS(`[data-node="central-310"]`)))
	b.waitForText("central-310 Failed volumes")
	b.waitForText(markupName + " in central")
	b.waitForValue(`document.querySelector("main img") === null`, "true")
	b.saveScreenshot("health")
	b.typeText("#node-measure", "R")
	b.waitForText("399 reads/s")
	b.saveScreenshot("reads")
	b.runActions(chromedp.EmulateViewport(400, 800))
	b.waitForValue(`document.documentElement.scrollWidth <= innerWidth`, "true")
	server.Close()
	b.waitForText("Not current")
}
