//go:build external

// These tests need chromium and ffmpeg on PATH. `go test -artifacts` keeps their screenshots.
package dashboard_test

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/testutil/browsertest"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const browserTimeout = 3 * time.Minute

type browser struct{ browsertest.Browser }

func startBrowser(t *testing.T) browser { return browser{browsertest.Start(t, browserTimeout)} }

func (b browser) waitForValue(expression, expectedText string) {
	b.Helper()
	admintest.WaitUntil(b.TB, func() error {
		if text := b.EvaluateText(expression); !strings.Contains(text, expectedText) {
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
	b.RunActions(chromedp.SendKeys(selector, text))
}

func TestUploadPlayAndSeekColdVideo(t *testing.T) {
	clipPath := filepath.Join(t.TempDir(), "a clip.mp4")
	if output, err := exec.Command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=640x360:rate=25:duration=60",
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "25", "-pix_fmt", "yuv420p", clipPath).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v\n%s", err, output)
	}
	cluster := admintest.Start(t, devcluster.Options{RegionRoundTrip: devcluster.DefaultRegionRoundTrip})
	b := startBrowser(t)
	b.RunActions(chromedp.Navigate(cluster.Nodes[0].AdminURL))
	b.typeText("#token", cluster.UploadToken+"\r")
	b.waitForText("not an admin token")
	b.typeText("#token", " "+cluster.Token+" \r")
	b.waitForText("3 of 3 nodes up")
	b.waitForValue(`[...document.querySelectorAll("#storage .meter div")].every((fill) => fill.offsetWidth <= 2)`, "true")

	b.RunActions(chromedp.SetUploadFiles(chromedp.CSS("#upload-file"), []string{clipPath}), chromedp.Click(chromedp.CSS("#upload-submit")))
	b.waitForText("replicas, and no committed stripe")
	id := strings.TrimPrefix(b.EvaluateText("location.hash"), "#/videos/")
	b.RunActions(chromedp.Click(chromedp.CSS("#demote")))
	b.waitForText("fragments only")
	b.waitForText("9 of 9; any 3 rebuild")

	const player = `document.getElementById("player")`
	b.EvaluateText(player + ".play()")
	b.waitForValue(player+".currentTime > 0.5", "true")
	for _, seconds := range []int{50, 20} {
		// The callback reports the time of a frame that was decoded and shown.
		b.EvaluateText(fmt.Sprintf(`new Promise((resolve) => {
			const player = %[1]s;
			const checkFrame = (_, frame) => (frame.mediaTime > %[2]d && frame.mediaTime < %[2]d + 5 ? resolve() : player.requestVideoFrameCallback(checkFrame));
			player.requestVideoFrameCallback(checkFrame);
			player.currentTime = %[2]d;
		})`, player, seconds))
	}
	if _, err := cluster.Client.Download(t.Context(), id, io.Discard); err != nil {
		t.Fatal(err)
	}
	// One or two views exceed the promotion's rate, but not its count.
	b.waitForValue(`[...document.querySelectorAll("#video-regions .meter div")].some((fill) =>
		fill.offsetWidth > 10 && fill.offsetWidth < fill.parentElement.offsetWidth / 2)`, "true")
	b.SaveScreenshot("video")
	if _, body := cluster.CallAdmin(t, http.MethodGet, "/v1/status", cluster.Token, nil); !regexp.MustCompile(`"rebuilds":[1-9]`).MatchString(body) {
		t.Error("playback rebuilt nothing from fragments")
	}
	b.RunActions(chromedp.Click(chromedp.CSS("#promote")))
	b.waitForText("pinned until")

	pageURL := b.EvaluateText("location.href")
	b.RunActions(chromedp.Click(chromedp.CSS(".brand")))
	b.typeText("#video-query", pageURL+"\r")
	b.waitForValue("location.href", pageURL)
	b.RunActions(chromedp.Click(chromedp.CSS(".brand")))
	b.waitForValue(`document.querySelector("#hottest a")?.href`, id)
	if err := cluster.Kill(t.Context(), "west-1"); err != nil {
		t.Fatal(err)
	}
	b.waitForText("1 video below the target layout")
	if text := b.EvaluateText("location.href + document.cookie + JSON.stringify(localStorage) + JSON.stringify(performance.getEntries())"); strings.Contains(text, cluster.Token) {
		t.Error("the token is in a URL, a cookie or persistent storage")
	}
	if err := cluster.Client.Delete(t.Context(), id); err != nil {
		t.Fatal(err)
	}
	b.typeText("#video-query", " "+cluster.Nodes[1].URL+"/v1/videos/"+id+".mp4?t=1\r")
	b.waitForText("video is deleted")
	b.RunActions(chromedp.Reload())
	b.waitForText("video is deleted")
	b.typeText("#video-query", "<img src=x>\r")
	b.waitForText("That is not a video ID")
	b.waitForValue(`document.getElementById("video-query").value`, "<img src=x>")
	b.EvaluateText(`document.getElementById("sign-out").click()`)
	b.RunActions(chromedp.WaitVisible(chromedp.CSS("#token")))
}
