//go:build external

package dashboard_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const bannerText = `document.getElementById("cluster-health").innerText`

// bannerContrast is the contrast ratio, by WCAG 2, of the banner's verdict.
const bannerContrast = `(() => {
	const context = new OffscreenCanvas(1, 1).getContext("2d");
	const [text, background] = [["#cluster-health strong", "color"], ["#cluster-health", "backgroundColor"]].map(([selector, property]) => {
		context.fillStyle = getComputedStyle(document.querySelector(selector))[property];
		context.fillRect(0, 0, 1, 1);
		const [red, green, blue] = [...context.getImageData(0, 0, 1, 1).data].map((byte) => ((byte / 255 + 0.055) / 1.055) ** 2.4);
		return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
	});
	return Math.max(text / background, background / text);
})()`

func (b browser) requireSuccess(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b browser) signIn(pageURL, token string) {
	b.Helper()
	b.RunActions(chromedp.Navigate(pageURL))
	b.typeText("#token", token+"\r")
}

// waitForBanner waits until the banner shows all of expectedTexts at once.
func (b browser) waitForBanner(expectedTexts ...string) {
	b.Helper()
	admintest.WaitUntil(b.TB, func() error {
		text := b.EvaluateText(bannerText)
		for _, expectedText := range expectedTexts {
			if !strings.Contains(text, expectedText) {
				return errors.New("the banner lacks " + expectedText + ": " + text)
			}
		}
		return nil
	})
}

func (b browser) requireNoText(unexpectedTexts ...string) {
	b.Helper()
	text := b.EvaluateText("document.body.innerText")
	for _, unexpectedText := range unexpectedTexts {
		if strings.Contains(text, unexpectedText) {
			b.Errorf("the page shows %q:\n%s", unexpectedText, text)
		}
	}
}

func demoteVideo(t testing.TB, cluster *admintest.Cluster, id string) error {
	if response, body := cluster.CallAdmin(t, http.MethodPost, "/v1/videos/"+id+"/demote", cluster.Token, nil); response.StatusCode != http.StatusOK {
		return errors.New(body)
	}
	return nil
}

// TestFaults shares one cluster. Each case starts on the overview of east-0, and leaves the cluster healthy.
func TestFaults(t *testing.T) {
	t.Parallel()
	// The limits keep the free space of the test machine out of the verdict.
	cluster := admintest.Start(t, devcluster.Options{Settings: []string{"storage.fast_limit_bytes=16MiB", "storage.capacity_limit_bytes=16MiB"}})
	id, _ := cluster.UploadVideo(t, 2_000_000)
	admintest.WaitUntil(t, func() error { return demoteVideo(t, cluster, id.String()) })
	for _, testCase := range []struct {
		name string
		run  func(b browser, cluster *admintest.Cluster, videoHash string)
	}{
		{"proxy", testProxyFails},
		{"own node", testOwnNodeFails},
		{"far link", testFarLinkIsCut},
		{"region", testRegionIsCut},
		{"quorum", testQuorumIsLost},
		{"disk", testDiskFails},
		{"unreadable video", testVideoIsUnreadable},
		{"partial sums", testSumsArePartial},
		{"video page", testVideoPageFollowsCluster},
		{"full disks", testDisksAreFull},
	} {
		if !t.Run(testCase.name, func(t *testing.T) {
			b := startBrowser(t)
			b.signIn(cluster.Nodes[0].AdminURL, cluster.Token)
			b.waitForBanner("Healthy", "any one machine")
			testCase.run(b, cluster, "#/videos/"+id.String())
		}) {
			return
		}
	}
}

// testProxyFails goes through HTTPS and a path prefix.
func testProxyFails(b browser, cluster *admintest.Cluster, videoHash string) {
	target, err := url.Parse(cluster.Nodes[0].AdminURL)
	b.requireSuccess(err)
	var failureStatusCode atomic.Int64
	proxy := http.StripPrefix("/operations/videos", httputil.NewSingleHostReverseProxy(target))
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if statusCode := failureStatusCode.Load(); statusCode != 0 {
			http.Error(writer, "<html>", int(statusCode))
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	b.Cleanup(server.Close)
	b.signIn(server.URL+"/operations/videos/", "\u20ac")
	b.waitForText("not an admin token")
	b.typeText("#token", cluster.Token+"\r")
	b.waitForBanner("Healthy")
	b.RunActions(chromedp.Navigate(server.URL + "/operations/videos/dashboard" + videoHash))
	b.waitForText("9 of 9")
	failureStatusCode.Store(http.StatusBadGateway)
	b.waitForText("a proxy in front of it, answered with status 502")
	b.requireNoText("9 of 9")
	failureStatusCode.Store(http.StatusOK)
	b.waitForText("is not a node's")
}

func testOwnNodeFails(b browser, cluster *admintest.Cluster, _ string) {
	const maxDelay = 5 * time.Second
	b.typeText("#node-query", "west-1")
	for _, fault := range []struct {
		inject, repair func(context.Context, ...string) error
		expectedReason string
	}{{cluster.Pause, cluster.Resume, "did not answer within"}, {cluster.Kill, cluster.Restart, "cannot be reached"}} {
		b.waitForText("Safe to stop\nyes")
		b.requireSuccess(fault.inject(b.Context(), "east-0"))
		injectedAt := time.Now()
		b.waitForText("Not current")
		if delay := time.Since(injectedAt); delay > maxDelay {
			b.Errorf("delay=%v maxDelay=%v", delay, maxDelay)
		}
		b.waitForText(fault.expectedReason)
		b.waitForText(" s old")
		b.requireNoText("Healthy", "\nyes", "any one machine", "nodes up", "all videos", "Failed to fetch")
		b.waitForValue(`document.querySelectorAll("#regions .node:not(.unknown)").length === 0`, "true")
		b.waitForValue(`[...document.querySelectorAll(".disks .badge")].map((badge) => badge.className)`, "badge unknown,badge unknown")
		b.waitForValue(`[...document.querySelectorAll("#stale-links a")].map((link) => link.href)`, cluster.Nodes[3].AdminURL+"/dashboard/")
		b.SaveScreenshot("stale")
		b.requireSuccess(fault.repair(b.Context(), "east-0"))
	}
}

func testFarLinkIsCut(b browser, cluster *admintest.Cluster, _ string) {
	b.requireSuccess(cluster.Cut(b.Context(), "central", "west"))
	b.waitForBanner("Degraded", "between central and west", "Repair the network", "Safe to stop: no node")
	b.SaveScreenshot("link")
	b.waitForValue(bannerContrast+" >= 4.5", "true")
	b.signIn(cluster.Nodes[6].AdminURL, cluster.Token)
	b.waitForBanner("Region central does not answer west-0", "the view of west-0")
	b.requireSuccess(cluster.Heal(b.Context()))
}

func testRegionIsCut(b browser, cluster *admintest.Cluster, videoHash string) {
	b.requireSuccess(cluster.Cut(b.Context(), "west"))
	b.waitForBanner("At risk", "Region west does not answer", "Do not restart its nodes", "start its stopped machines", "west-0")
	b.waitForValue(`document.querySelector("#regions > :last-child").innerText`, "Reads\nunknown")
	b.waitForValue(`document.querySelector("#regions .node.critical") === null`, "true")
	b.waitForText("≥ 0/s failed")
	b.SaveScreenshot("region")

	b.EvaluateText(`location.hash = "` + videoHash + `"`)
	b.waitForText("6 of 9")
	b.RunActions(chromedp.Click(chromedp.CSS("#promote")))
	b.waitForText("Partly promoted in east and central; west confirmed 0 of 2 replicas")
	b.waitForValue("document.activeElement.id", "promote")
	b.requireNoText("missing")
	b.SaveScreenshot("promotion")

	b.signIn(cluster.Nodes[6].AdminURL, cluster.Token)
	b.waitForBanner("Unknown", "west-0 reaches neither east nor central", "Restart no node", "If none answers, start the stopped")
	b.SaveScreenshot("isolated")

	// At width 3 a region reads a cold video by itself, unless it lacks a node.
	b.requireSuccess(cluster.Pause(b.Context(), "west-2"))
	b.EvaluateText(`location.hash = "` + videoHash + `"`)
	b.waitForText("The other regions may be serving it")
	b.requireNoText("Unreadable")
	b.SaveScreenshot("isolated-video")
	b.waitForValue(`document.querySelector("#cluster-health .links a")?.href`, videoHash)
	b.requireSuccess(cluster.Resume(b.Context(), "west-2"))
	b.requireSuccess(cluster.Heal(b.Context()))
}

func testQuorumIsLost(b browser, cluster *admintest.Cluster, _ string) {
	b.requireSuccess(cluster.Kill(b.Context(), "central-controller-0", "west-controller-0"))
	b.waitForBanner("Degraded", "no quorum", "Start the stopped controllers")
	b.SaveScreenshot("quorum")
	b.requireSuccess(cluster.Restart(b.Context(), "central-controller-0", "west-controller-0"))
}

// testDiskFails removes a fast disk. It holds no record of the cold video, so no count of videos shows the fault.
func testDiskFails(b browser, cluster *admintest.Cluster, _ string) {
	node := cluster.Nodes[7]
	b.requireSuccess(cluster.Kill(b.Context(), node.Name))
	b.requireSuccess(os.Rename(node.FastDirectory, node.FastDirectory+".unmounted"))
	b.requireSuccess(cluster.Restart(b.Context(), node.Name))
	b.waitForBanner("Degraded", "A disk has failed: "+node.Name, "replace that disk")
	b.SaveScreenshot("disk")
	b.requireSuccess(cluster.Kill(b.Context(), node.Name))
	b.requireSuccess(errors.Join(os.RemoveAll(node.FastDirectory), os.Rename(node.FastDirectory+".unmounted", node.FastDirectory)))
	b.requireSuccess(cluster.Restart(b.Context(), node.Name))
}

func testVideoIsUnreadable(b browser, cluster *admintest.Cluster, videoHash string) {
	b.EvaluateText(`location.hash = "` + videoHash + `"`)
	b.waitForText("9 of 9")
	b.RunActions(chromedp.Click(chromedp.CSS("#demote")))
	b.waitForText("fragments only")
	stopped := []string{"east-2", "central-1", "central-2", "west-0", "west-1", "west-2"}
	b.requireSuccess(cluster.Kill(b.Context(), stopped...))
	b.requireSuccess(cluster.Wipe(b.Context(), "east-1"))
	b.requireSuccess(cluster.Restart(b.Context(), "east-1"))
	b.waitForText("2 of the 3 fragments that a read needs; 6 unreachable, 1 missing")
	b.waitForText("east-1 missing")
	b.waitForText("east-2 unreachable")
	b.SaveScreenshot("video")
	b.RunActions(chromedp.Click(chromedp.CSS(".brand")))
	b.waitForBanner("Unavailable", "1 video cannot be read")
	b.SaveScreenshot("overview")
	b.requireSuccess(cluster.Restart(b.Context(), stopped...))
}

func testSumsArePartial(b browser, cluster *admintest.Cluster, _ string) {
	b.EvaluateText(`document.getElementById("node-measure").value = "reads"`)
	b.waitForText("counted per region")
	b.requireNoText("≥")
	b.requireSuccess(cluster.Kill(b.Context(), "west-1"))
	for _, selector := range []string{"#storage", "#progress", "#regions > :last-child"} {
		b.waitForValue(`document.querySelector("`+selector+`").innerText`, "≥")
	}
	b.requireSuccess(cluster.Kill(b.Context(), "east-0"))
	b.waitForValue(`document.getElementById("legend").innerText`, "– reads/s")
	b.requireSuccess(cluster.Restart(b.Context(), "east-0", "west-1"))
}

func testVideoPageFollowsCluster(b browser, cluster *admintest.Cluster, videoHash string) {
	b.typeText("#video-query", cluster.Nodes[0].URL+readurl.PathPrefix+strings.Repeat("A", 144)+".mp4\r")
	b.waitForText("token of a private URL")

	b.EvaluateText(`location.hash = "` + videoHash + `"`)
	b.waitForText("fragments only")
	b.RunActions(chromedp.Click(chromedp.CSS("#promote")))
	b.waitForText("Promoted in every region")
	b.waitForText("replicas where it is watched")
	admintest.WaitUntil(b.TB, func() error { return demoteVideo(b.TB, cluster, strings.TrimPrefix(videoHash, "#/videos/")) })
	b.waitForText("fragments only")
	b.requireNoText("Promoted in every region", "paused for the whole cluster")

	controllers, err := membership.Connect(b.Context(), []string{cluster.Nodes[0].AdminURL}, cluster.Token)
	b.requireSuccess(err)
	setDemotionPaused := func(isPaused bool) {
		admintest.WaitUntil(b.TB, func() error {
			_, err := controllers.SubmitChange(b.Context(), protocol.ChangeRequest{IsDemotionPaused: &isPaused, Apply: true})
			return err
		})
	}
	setDemotionPaused(true)
	b.waitForText("paused for the whole cluster")
	setDemotionPaused(false)
}

func testDisksAreFull(b browser, cluster *admintest.Cluster, _ string) {
	// The Go client would repeat the refused upload.
	for statusCode := http.StatusCreated; statusCode == http.StatusCreated; {
		request, err := http.NewRequestWithContext(b.GetContext(), http.MethodPost, cluster.Nodes[0].URL+"/v1/videos", bytes.NewReader(make([]byte, 500_000)))
		b.requireSuccess(err)
		request.Header.Set("Authorization", "Bearer "+cluster.Token)
		response, err := http.DefaultClient.Do(request)
		b.requireSuccess(err)
		statusCode = response.StatusCode
		b.requireSuccess(response.Body.Close())
	}
	b.waitForBanner("Uploads fail", "no free space on")
	b.SaveScreenshot("full")
}
