// Package browsertest runs a headless Chromium from PATH.
package browsertest

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// Browser is one tab. Its methods end the test at their first error.
type Browser struct {
	testing.TB
	ctx context.Context
}

// Start returns a tab that accepts any certificate, and whose exceptions and policy violations fail the test.
// It closes after timeout, or with the test.
func Start(t testing.TB, timeout time.Duration) Browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.WindowSize(1280, 900),
		chromedp.Flag("disable-quic", true), chromedp.IgnoreCertErrors, chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), timeout)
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
	return Browser{t, ctx}
}

// GetContext returns the context for chromedp's functions.
func (b Browser) GetContext() context.Context { return b.ctx }

// RunActions runs actions in their order.
func (b Browser) RunActions(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.Fatal(err)
	}
}

// EvaluateText awaits a JavaScript expression, and returns its value as a string.
func (b Browser) EvaluateText(expression string) string {
	b.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	if err != nil {
		b.Fatalf("expression=%q: %v", expression, err)
	}
	return text
}

// SaveScreenshot writes the whole page as NAME.png to the directory that `go test -artifacts` keeps.
func (b Browser) SaveScreenshot(name string) { b.saveImage(name, chromedp.FullScreenshot(100)) }

// SaveViewport is SaveScreenshot for the visible part. It does not resize the page, which would scroll it.
func (b Browser) SaveViewport(name string) { b.saveImage(name, chromedp.CaptureScreenshot()) }

func (b Browser) saveImage(name string, capture chromedp.Action[[]byte]) {
	b.Helper()
	image, err := chromedp.Run(b.ctx, capture)
	if err == nil {
		err = os.WriteFile(filepath.Join(b.ArtifactDir(), name+".png"), image, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}
