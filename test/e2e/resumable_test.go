package e2e

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
)

const (
	clipBytes        = 60_000_000
	clipDropBytes    = 10_000_000
	unfinishedMetric = "coralreel_resumable_unfinished_uploads"
)

var resumableRunCount = flag.Int("resumable-runs", 0, "runs of each measurement of resumable uploads")

func (c cluster) newLinkClient(link *droppingLink) *client.Client {
	videos, err := client.New(client.Options{Endpoints: []string{link.url}, Token: c.getState().Token})
	c.requireSuccess(err)
	c.Cleanup(videos.Close)
	return videos
}

// createResumableURL returns the path of a signed URL, and the node that it names.
func (c cluster) createResumableURL(arguments ...string) (path, nodeName string) {
	path = strings.TrimSpace(c.runCommand(append([]string{"upload-url", "--resumable"}, arguments...)...))
	_, rest, _ := strings.Cut(path, "node=")
	nodeName, _, _ = strings.Cut(rest, "&")
	return path, nodeName
}

// sendTus sends no token, and repeats a request that an overloaded node has refused.
func (c cluster) sendTus(expectedStatus int, method, url string, body []byte, headers ...string) (received response) {
	c.Helper()
	headers = append([]string{"Authorization", "", "Tus-Resumable", "1.0.0", "Content-Type", "application/offset+octet-stream"}, headers...)
	c.requireSuccess(retryUnavailable(func() (err error) {
		received, err = c.tryRequest(expectedStatus, method, url, body, headers...)
		return err
	}))
	return received
}

// beginUpload creates an upload of content through east-0, and sends all but its last byte. It returns the upload's URL.
func (c cluster) beginUpload(signedPath string, content []byte) string {
	baseURL := c.getNode("east-0").URL
	url := baseURL + c.sendTus(http.StatusCreated, http.MethodPost, baseURL+signedPath, nil, "Upload-Length", strconv.Itoa(len(content))).header.Get("Location")
	c.sendTus(http.StatusNoContent, http.MethodPatch, url, content[:len(content)-1], "Upload-Offset", "0")
	return url
}

func (c cluster) finishUpload(url string, content []byte) video {
	received := c.sendTus(http.StatusNoContent, http.MethodPatch, url, content[len(content)-1:], "Upload-Offset", strconv.Itoa(len(content)-1))
	return video{id: received.header.Get("Coralreel-Video-Id"), content: content}
}

func TestResumableUploads(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.runStep("a clip arrives over a link that drops, although its node is killed", checkClipOverDroppingLink)
	c.runStep("a callback is signed, and repeated across a restart", checkCallbackAcrossRestart)
	c.runStep("a termination erases an unfinished upload, and keeps a video", checkTermination)
	c.runStep("a later call continues an upload, and verifies it", checkContinuation)
	c.runStep("the command uploads a file", func(c cluster) {
		path, content := filepath.Join(c.TempDir(), "clip"), generateContent(multiChunkBytes)
		c.requireSuccess(os.WriteFile(path, content, 0o600))
		c.verifyVideos([]video{{strings.TrimSpace(c.runCommand("upload", "--resumable", path)), content}}, "west-0")
	})
}

func checkClipOverDroppingLink(c cluster) {
	signedPath, keeper := c.createResumableURL("--region", "central")
	var restartErr error
	var restart sync.WaitGroup
	link := c.startLink("east-0", &droppingLink{dropBytes: clipDropBytes, waitsForNode: true, onDrop: func(dropNumber int64) {
		if dropNumber == 3 {
			restart.Go(func() { _, restartErr = c.tryCommand("dev", "restart", keeper) })
		}
	}})
	content := generateContent(clipBytes)
	uploaded, err := c.newLinkClient(link).UploadResumable(c.Context(), bytes.NewReader(content), client.ResumableOptions{SignedURL: signedPath})
	restart.Wait()
	c.requireSuccess(errors.Join(err, restartErr))
	c.expect(link.sentBytes.Load() <= clipBytes*12/10, "sentBytes=%d exceeds 1.2 times sizeBytes=%d", link.sentBytes.Load(), clipBytes)
	c.waitUntil(func() error { return readVideo(c.getNode("west-1"), video{uploaded.ID, content}) })
	c.waitUntil(func() error {
		ids := c.listVideos(10)
		return checkCondition(slices.Equal(ids, []string{uploaded.ID}), "listedCount=%d, expected only the upload", len(ids))
	})
}

func checkCallbackAcrossRestart(c cluster) {
	_, err := c.tryCommand("upload-url", "--resumable", "--reference", "post-17")
	c.expect(err != nil && strings.Contains(err.Error(), "upload.callback_url"), "a reference without a callback URL: err=%v", err)
	key := strings.Fields(c.readFile(filepath.Join(c.directory, "deployment", "authority", "callback.keys")))[0]
	var isAccepting atomic.Bool
	var refusedCount atomic.Int32
	var accepted atomic.Pointer[[]byte]
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mac := hmac.New(sha256.New, []byte(key))
		fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("Webhook-Id"), request.Header.Get("Webhook-Timestamp"), body)
		isSigned := slices.Contains(strings.Fields(request.Header.Get("Webhook-Signature")), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
		if isSigned && isAccepting.Load() {
			accepted.Store(&body)
			return
		}
		refusedCount.Add(1)
		writer.WriteHeader(http.StatusInternalServerError)
	}))
	defer receiver.Close()
	c.changeCluster(nil, "set", "upload.callback_url="+receiver.URL)
	c.waitUntil(func() error { // Every node needs the setting.
		for _, node := range c.getNodes() {
			if _, err := c.tryRequest(http.StatusCreated, http.MethodPost, node.URL+"/v1/upload-urls", []byte(`{"resumable":true,"reference":"a"}`)); err != nil {
				return err
			}
		}
		return nil
	})

	const reference = "post 17 & \"<ü>\"\n"
	signedPath, keeper := c.createResumableURL("--region", "west", "--reference", reference)
	content := generateContent(multiChunkBytes)
	url := c.beginUpload(signedPath, content)
	uploaded := c.finishUpload(url, content)
	c.waitUntil(func() error { return checkCondition(refusedCount.Load() > 0, "no callback has arrived") })
	c.runDev("kill", keeper)
	c.sendTus(http.StatusLocked, http.MethodHead, url, nil)
	isAccepting.Store(true)
	c.runDev("restart", keeper)
	c.waitUntil(func() error { return checkCondition(accepted.Load() != nil, "no signed callback has arrived") })
	var callback struct{ ID, Reference string }
	c.requireSuccess(json.Unmarshal(*accepted.Load(), &callback))
	c.expect(callback.ID == uploaded.id && callback.Reference == reference, "callback=%+v", callback)
	c.waitUntil(func() error {
		received, err := c.tryRequest(http.StatusCreated, http.MethodPost, c.getNode("east-0").URL+signedPath, nil,
			"Tus-Resumable", "1.0.0", "Upload-Length", strconv.Itoa(len(content)))
		return errors.Join(err, checkCondition(received.header.Get("Coralreel-Video-Id") == uploaded.id, "the URL has created another upload"))
	})
}

func checkTermination(c cluster) {
	signedPath, _ := c.createResumableURL("--region", "east")
	unfinished := video{content: generateContent(multiChunkBytes)}
	url := c.beginUpload(signedPath, unfinished.content)
	c.expect(len(findFilesWithBytes(c, unfinished)) == 1 && c.sumMetric(unfinishedMetric) == 1, "the bytes are not in exactly one file")
	c.sendTus(http.StatusNoContent, http.MethodDelete, url, nil)
	c.expect(len(findFilesWithBytes(c, unfinished)) == 0 && c.sumMetric(unfinishedMetric) == 0, "the bytes are not erased")

	signedPath, _ = c.createResumableURL("--region", "east")
	url = c.beginUpload(signedPath, unfinished.content)
	completed := c.finishUpload(url, unfinished.content)
	c.sendTus(http.StatusNoContent, http.MethodDelete, url, nil)
	c.sendTus(http.StatusGone, http.MethodHead, url, nil)
	c.verifyVideos([]video{completed}, "central-0")
	logs, _ := c.readLogs()
	key := url[strings.LastIndex(url, ".")+1:]
	c.expect(countAuditLines(logs, "msg=terminate_upload", "outcome=succeeded", "upload="+key[:8]) == 1 && !strings.Contains(logs, key),
		"the logs lack the termination, or have the whole key")
}

func checkContinuation(c cluster) {
	content := generateContent(multiChunkBytes)
	signedPath, _ := c.createResumableURL()
	link, options := c.startLink("west-0", &droppingLink{dropBytes: clipDropBytes}), client.ResumableOptions{Location: c.beginUpload(signedPath, content)}
	videos := c.newLinkClient(link)
	_, err := videos.UploadResumable(c.Context(), bytes.NewReader(content[1:]), options)
	c.expect(err != nil && strings.Contains(err.Error(), "other bytes"), "another size: err=%v", err)
	uploaded, err := videos.UploadResumable(c.Context(), bytes.NewReader(content), options)
	c.expect(err == nil && link.sentBytes.Load() < chunkBytes, "err=%v sentBytes=%d", err, link.sentBytes.Load())
	c.verifyVideos([]video{{uploaded.ID, content}}, "east-0")
	_, err = videos.UploadResumable(c.Context(), bytes.NewReader(generateContent(len(content))), options)
	c.expect(errors.Is(err, client.ErrCorrupt), "other content: err=%v", err)
	c.requireSuccess(videos.TerminateUpload(c.Context(), options.Location))
	_, err = videos.UploadResumable(c.Context(), bytes.NewReader(content), options)
	c.expect(errors.Is(err, client.ErrUploadGone) && !errors.Is(err, client.ErrDeleted), "after the termination: err=%v", err)
}

// TestMeasureResumableUploads prints the figures of docs/resumable-uploads.md.
func TestMeasureResumableUploads(t *testing.T) {
	if *resumableRunCount == 0 {
		t.Skip("pass -resumable-runs")
	}
	c, content := startExclusiveCluster(t, 4, 4), generateContent(clipBytes)
	for range *resumableRunCount {
		startedAt := time.Now()
		plain, err := c.tryUpload(c.getNode("east-0"), content)
		c.requireSuccess(err)
		report := fmt.Sprintf("plain=%dms", time.Since(startedAt).Milliseconds())
		c.deleteVideos([]video{plain}, "east-0")
		for _, variant := range []struct{ name, region, killedDrop string }{{"local", "east", ""}, {"remote", "west", ""}, {"killed", "east", "3"}} {
			signedPath, keeper := c.createResumableURL("--region", variant.region)
			link := c.startLink("east-0", &droppingLink{dropBytes: clipDropBytes + 100_000, onDrop: func(dropNumber int64) {
				if fmt.Sprint(dropNumber) == variant.killedDrop {
					c.runDev("restart", keeper)
				}
			}})
			var delay time.Duration
			body := &rewindObserver{Reader: bytes.NewReader(content), onRewind: func() {
				if sentAt := link.lastSentAt.Load(); sentAt != nil {
					delay = time.Since(*sentAt)
				}
			}}
			uploaded, err := c.newLinkClient(link).UploadResumable(c.Context(), body, client.ResumableOptions{SignedURL: signedPath})
			c.requireSuccess(err)
			report += fmt.Sprintf(" %s=%dms,%.3f", variant.name, delay.Milliseconds(), float64(link.sentBytes.Load())/clipBytes)
			c.waitUntil(func() error { return readVideo(c.getNode("central-0"), video{uploaded.ID, content}) })
			c.deleteVideos([]video{{id: uploaded.ID}}, "east-0")
			time.Sleep(2 * time.Second)
		}
		fmt.Println(report)
	}
}

// rewindObserver reports each seek to its start. The client's last one follows the ID at once.
type rewindObserver struct {
	*bytes.Reader
	onRewind func()
}

func (observer *rewindObserver) Seek(offset int64, whence int) (int64, error) {
	if offset == 0 && whence == io.SeekStart {
		observer.onRewind()
	}
	return observer.Reader.Seek(offset, whence)
}
