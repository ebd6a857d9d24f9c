//go:build external

package deploy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coralreel/coralreel/internal/testutil/browsertest"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// A site's updated worker waits until the visitor's tabs have closed. The former one relays no request, so the page needs its fallback.
func TestPlayerIsRefusedWhileTheSitesFormerWorkerIsActive(t *testing.T) {
	t.Parallel()
	var importsPlayer atomic.Bool
	routes := http.NewServeMux()
	routes.Handle("/coralreel/", http.StripPrefix("/coralreel/", http.FileServer(http.Dir(testcluster.GetSourcePath("player/src")))))
	routes.HandleFunc("/site-worker.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript")
		if importsPlayer.Load() {
			_, _ = fmt.Fprintln(writer, `import "/coralreel/worker.js";`)
		}
		_, _ = fmt.Fprintln(writer, `self.onmessage = ({ data }) => data === "activate" && self.skipWaiting();`)
	})
	routes.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, "<!doctype html>") })
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	browser := browsertest.Start(t, 5*time.Minute)

	browser.RunActions(chromedp.Navigate(server.URL))
	browser.EvaluateText(`navigator.serviceWorker.register("/site-worker.js").then(() => navigator.serviceWorker.ready)`)
	importsPlayer.Store(true)
	browser.RunActions(chromedp.Navigate(server.URL + "/feed"))
	const createPlayer = `import("/coralreel/player.js").then((module) => module.createPlayer({ workerURL: "/site-worker.js" })).then(() => "created", String)`
	if result := browser.EvaluateText(createPlayer); !strings.Contains(result, "does not import") {
		t.Errorf("with the former worker: result=%q, expected a rejection", result)
	}

	browser.EvaluateText(`navigator.serviceWorker.ready.then((registration) => new Promise((resolve) => {
		navigator.serviceWorker.oncontrollerchange = resolve;
		setInterval(() => registration.waiting?.postMessage("activate"), 50);
	}))`)
	if result := browser.EvaluateText(createPlayer); result != "created" {
		t.Errorf("with the updated worker: result=%q", result)
	}
}
