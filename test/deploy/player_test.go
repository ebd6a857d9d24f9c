//go:build external

// These tests need chromium, ffmpeg and node on PATH. `go test -artifacts` keeps their screenshots.
package deploy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/serviceworker"
	"github.com/chromedp/chromedp"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/testutil/browsertest"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const (
	playerCount = 20
	clipSeconds = 30
)

// playerSite is a local cluster over TLS, the example's server in front of it, and a browser.
type playerSite struct {
	browsertest.Browser
	cluster      *admintest.Cluster
	url          string
	ids, digests []string
}

// encodeClip returns an MP4 whose bytes do not repeat, and whose index is at its start.
func encodeClip(t testing.TB, frameSize string, bitsPerSecond int) []byte {
	path, rate := filepath.Join(t.TempDir(), "clip.mp4"), strconv.Itoa(bitsPerSecond)
	source := fmt.Sprintf("testsrc2=size=%s:rate=25:duration=%d,noise=alls=20:allf=t", frameSize, clipSeconds)
	if output, err := exec.Command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, "-c:v", "libx264", "-preset", "ultrafast", "-g", "25",
		"-b:v", rate, "-maxrate", rate, "-bufsize", rate, "-pix_fmt", "yuv420p", "-movflags", "+faststart", path).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v\n%s", err, output)
	}
	clip, err := os.ReadFile(path)
	testcluster.Require(t, err)
	return clip
}

// startPlayerSite stores videoCount variants of clip, of which every second one is cold.
func startPlayerSite(t testing.TB, clip []byte, videoCount int) *playerSite {
	cluster := admintest.Start(t, devcluster.Options{UsesTLS: true, NodesPerRegion: 4, RegionRoundTrip: devcluster.DefaultRegionRoundTrip})
	site := &playerSite{cluster: cluster}
	for index := range videoCount {
		content := slices.Clone(clip)
		binary.BigEndian.PutUint32(content[bytes.Index(content, []byte("mvhd"))+8:], uint32(index)) // the creation time
		var video client.Video
		admintest.WaitUntil(t, func() (err error) {
			video, err = cluster.Client.Upload(t.Context(), bytes.NewReader(content), client.UploadOptions{})
			return err
		})
		if index%2 == 1 {
			admintest.WaitUntil(t, func() error { return cluster.Client.Demote(t.Context(), video.ID) })
		}
		site.ids, site.digests = append(site.ids, video.ID), append(site.digests, fmt.Sprintf("%x", sha256.Sum256(content)))
	}
	server := exec.CommandContext(t.Context(), "node", append([]string{testcluster.GetSourcePath("player/example/server.js")}, site.ids...)...)
	server.Env = append(os.Environ(), "PORT=0", "CORALREEL_TOKEN="+cluster.UploadToken, "NODE_EXTRA_CA_CERTS="+cluster.CAFile,
		"CORALREEL_ENDPOINT="+cluster.Nodes[0].URL+","+cluster.Nodes[1].URL+","+cluster.Nodes[2].URL)
	server.Stderr = t.Output()
	stdout, err := server.StdoutPipe()
	testcluster.Require(t, err)
	testcluster.Require(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The test's context has killed it.
	line, err := bufio.NewReader(stdout).ReadString('\n')
	testcluster.Require(t, err)
	site.url, site.Browser = strings.TrimSpace(line), browsertest.Start(t, 20*time.Minute)
	return site
}

// loadPlayers opens a page with one idle player for each video, and returns the node that most of them try first.
func (site *playerSite) loadPlayers() (busiestNode devcluster.NodeState) {
	script, err := os.ReadFile(testcluster.GetSourcePath("test/deploy/testdata/players.js"))
	testcluster.Require(site, err)
	site.RunActions(chromedp.Navigate(site.url + "example/feed.css"))
	_, err = chromedp.Call(site.GetContext(), network.SetCacheDisabled, network.SetCacheDisabledParams{CacheDisabled: true})
	testcluster.Require(site, err)
	admintest.WaitUntil(site, func() error { // The example's server waits only 1 s for each node.
		_, err := chromedp.Run(site.GetContext(), chromedp.Evaluate[chromedp.Void](string(script), chromedp.EvalAwaitPromise))
		return err
	})
	origin := site.EvaluateText("players.findBusiestOrigin()")
	return site.cluster.Nodes[slices.IndexFunc(site.cluster.Nodes, func(node devcluster.NodeState) bool { return node.URL == origin })]
}

// injectFault kills or pauses node, and returns the function that ends the fault.
func (site *playerSite) injectFault(fault string, node devcluster.NodeState) (endFault func()) {
	actions := map[string][2]func(context.Context, ...string) error{
		"kill": {site.cluster.Kill, site.cluster.Restart}, "pause": {site.cluster.Pause, site.cluster.Resume},
	}[fault]
	testcluster.Require(site, actions[0](site.Context(), node.Name))
	return func() { testcluster.Require(site, actions[1](site.Context(), node.Name)) }
}

type playerRequest struct{ URL, Range string }

func (site *playerSite) takeRequests() (requests []playerRequest) {
	testcluster.Require(site, json.Unmarshal([]byte(site.EvaluateText("players.takeRequests()")), &requests))
	return requests
}

func (site *playerSite) waitForCondition(expression string) {
	site.Helper()
	admintest.WaitUntil(site, func() error {
		if site.EvaluateText(expression) != "true" {
			return fmt.Errorf("expression=%q is false: text=%q", expression, site.EvaluateText("document.body.innerText"))
		}
		return nil
	})
}

func TestPlayerModule(t *testing.T) {
	site := startPlayerSite(t, encodeClip(t, "180x320", 1_000_000), playerCount)
	site.checkViewsContinue("pause")
	site.checkViewsContinue("kill")
	site.checkExampleFeed()
}

func (site *playerSite) checkViewsContinue(fault string) {
	node := site.loadPlayers()
	if site.EvaluateText("players.prefetch()") != "true" {
		site.Fatalf("fault=%s: a prefetch failed", fault)
	}
	site.takeRequests()
	// While no request leaves the page, only the prefetched bytes can play.
	site.EvaluateText("players.holdRequests()")
	site.EvaluateText("players.playFrom(0)")
	defer site.injectFault(fault, node)()
	site.EvaluateText("players.releaseRequests()")
	site.EvaluateText("players.playUntil(4)") // The prefetched bytes last 2 s.
	site.SaveViewport("players-" + fault)
	// A browser stops an idle service worker after 30 s, as in a paused view.
	for _, command := range []cdp.Command[cdp.Empty, cdp.Empty]{serviceworker.Enable, serviceworker.StopAllWorkers} {
		_, err := chromedp.Call(site.GetContext(), command, cdp.Empty{})
		testcluster.Require(site, err)
	}
	site.EvaluateText(fmt.Sprintf("players.playFrom(%d)", clipSeconds-2))
	site.EvaluateText("players.waitForEnd()")
	if digests := strings.Split(site.EvaluateText("players.hashVideos()"), ","); !slices.Equal(digests, site.digests) {
		site.Errorf("fault=%s: digests=%q, expected %q", fault, digests, site.digests)
	}
	requests := site.takeRequests()
	if slices.ContainsFunc(requests, func(request playerRequest) bool { return strings.HasPrefix(request.Range, "bytes=0-") }) {
		site.Errorf("fault=%s: prefetched bytes were requested again", fault)
	}
	site.Logf("fault=%s: %d of %d requests went to node=%s", fault,
		len(slices.DeleteFunc(slices.Clone(requests), func(request playerRequest) bool { return !strings.HasPrefix(request.URL, node.URL) })), len(requests), node.Name)
}

func (site *playerSite) checkExampleFeed() {
	const deletedIndex = 12
	admintest.WaitUntil(site, func() error { return site.cluster.Client.Delete(site.Context(), site.ids[deletedIndex]) })
	site.RunActions(chromedp.Navigate(site.url))
	site.waitForCondition(`document.querySelector("article") !== null`) // A reload during createPlayer could abort its request.
	// A forced reload bypasses the service worker.
	_, err := chromedp.RunResponse(site.GetContext(), chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		_, err := cdp.Call(ctx, target, page.Reload, page.ReloadParams{IgnoreCache: new(true)})
		return err
	}))
	testcluster.Require(site, err)
	var feed string
	admintest.WaitUntil(site, func() error {
		body, err := fetchBody(site.url + "feed")
		feed = string(body)
		return err
	})
	if strings.Contains(feed, site.cluster.UploadToken) || strings.Contains(feed, site.ids[0]) || !strings.Contains(feed, "/v1/private/") {
		site.Errorf("expected only private URLs in feed=%s", feed)
	}
	for index := range playerCount {
		article := fmt.Sprintf(`document.querySelectorAll("article")[%d]`, index)
		site.waitForCondition(article + " !== undefined")
		site.EvaluateText(article + ".scrollIntoView()")
		if index == deletedIndex {
			site.waitForCondition(article + `.innerText.includes("was removed")`)
		} else {
			site.waitForCondition(article + ".firstElementChild.currentTime > 0.1")
		}
		switch index {
		case 2, deletedIndex:
			site.SaveViewport(fmt.Sprint("feed-", index))
		case 5:
			site.injectFault("kill", site.cluster.Nodes[0]) // It is also the first endpoint of the example's server.
		}
	}
	site.waitForCondition(`document.querySelectorAll("video[src]").length <= 2`)
}

// BenchmarkPlayerFailover reports what the slowest of the viewers notices after its first node has failed: the longest time
// between two frames of a view in progress, and the time to the first frame of a start without a prefetch, and of a seek.
func BenchmarkPlayerFailover(b *testing.B) {
	for _, scale := range []struct {
		playerCount, bitsPerSecond int
		frameSize                  string
		linkBytesPerSecond         float64 // -1 is unlimited
	}{{1, 6_400_000, "540x960", 10e6 / 8}, {playerCount, 2_200_000, "180x320", -1}} {
		b.Run(fmt.Sprint("players=", scale.playerCount), func(b *testing.B) {
			site := startPlayerSite(b, encodeClip(b, scale.frameSize, scale.bitsPerSecond), scale.playerCount)
			site.loadPlayers()
			_, err := chromedp.Call(site.GetContext(), network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
				MatchedNetworkConditions: []*network.Conditions{{URLPattern: "https://*:*", DownloadThroughput: scale.linkBytesPerSecond, UploadThroughput: -1}},
			})
			testcluster.Require(b, err)
			for _, phase := range []struct{ name, before, after string }{
				{"view", "players.playFrom(0).then(() => players.playUntil(2))", "players.playUntil(12)"},
				{"start", "0", "players.playFrom(0)"},
				{"seek", "players.playFrom(0)", "players.playFrom(26)"},
			} {
				for _, fault := range []string{"none", "kill", "pause"} {
					b.Run(phase.name+"/fault="+fault, func(b *testing.B) {
						var maxDelayMs float64
						for b.Loop() {
							maxDelayMs = max(maxDelayMs, site.measureDelay(phase.before, fault, phase.after))
						}
						b.ReportMetric(maxDelayMs, "max-ms")
						b.ReportMetric(0, "ns/op")
					})
				}
			}
		})
	}
}

// measureDelay returns the value of the expression after, which follows the expression before and the fault.
func (site *playerSite) measureDelay(before, fault, after string) (delayMs float64) {
	time.Sleep(3 * time.Second) // The cluster notices the end of the previous fault.
	node := site.loadPlayers()
	site.EvaluateText(before)
	if fault != "none" {
		defer site.injectFault(fault, node)()
	}
	delayMs, err := strconv.ParseFloat(site.EvaluateText(after), 64)
	testcluster.Require(site, err)
	return delayMs
}
