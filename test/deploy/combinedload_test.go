//go:build external

package deploy

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const (
	// The defaults of upload.max_bytes and cache.memory_bytes, and the allowance of docs/deployment.md#memory-and-limits.
	maxVideoBytes, defaultCacheMiB, memoryAllowanceMiB = 256 << 20, 256, 2048
	// Together the clients nearly reach the default of http.max_connections, and the uploaders exceed their limit of 512.
	pausedPlayerCount, seekingPlayerCount, retryingUploaderCount = 8000, 1200, 600

	videosPerTier    = 4
	clientRetryDelay = time.Second
)

var combinedLoadDuration = flag.Duration("combined-load", 0, "duration of TestCombinedLoadStaysWithinMemoryAllowance, which 0 skips")

// TestCombinedLoadStaysWithinMemoryAllowance aims every use of memory at one node with default settings, at width 3,
// whose fragments are the largest. The node repairs its wiped disks while videos of the largest size are demoted.
func TestCombinedLoadStaysWithinMemoryAllowance(t *testing.T) {
	if *combinedLoadDuration == 0 {
		t.Skip("set -combined-load=60s; the test needs 12 GB of memory and 15 GB of disk")
	}
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true})
	content := testcluster.GenerateContent(maxVideoBytes)
	var videos []testcluster.Video
	for index := range 2 * videosPerTier {
		videos = append(videos, cluster.Upload(content[index:]))
		if index < videosPerTier {
			cluster.Demote(videos[index])
		}
	}
	node := cluster.Nodes[1]
	node.Kill()
	testcluster.Require(t, os.RemoveAll(node.DataDirectory))
	node.Format("--replace")
	cluster.Start(node)

	ctx, cancel := context.WithTimeout(t.Context(), *combinedLoadDuration)
	load := &combinedLoad{t: t, client: cluster.NewClient(), url: node.URL + "/v1/videos", token: cluster.GetToken("upload"), videos: videos}
	defer load.clients.Wait()
	defer cancel()
	pauseCount := load.startClients(ctx, pausedPlayerCount, func() bool { return load.readRange(ctx, 1000, 25*time.Second) })
	seekCount := load.startClients(ctx, seekingPlayerCount, func() bool { return load.readRange(ctx, 8<<20, 0) })
	timeoutCount := load.startClients(ctx, retryingUploaderCount, func() bool { return load.uploadUntilTimeout(ctx, content) })
	wait.Sleep(ctx, *combinedLoadDuration/4)
	for _, video := range videos[videosPerTier:] {
		load.clients.Go(func() {
			t.Logf("demotion: err=%v", cluster.CallAdmin(http.MethodPost, "/v1/videos/"+video.ID+"/demote", new(any)))
		})
	}
	load.clients.Wait()
	t.Logf("pauseCount=%d seekCount=%d uploadTimeoutCount=%d", pauseCount.Load(), seekCount.Load(), timeoutCount.Load())
	if pauseCount.Load() == 0 || seekCount.Load() == 0 || timeoutCount.Load() == 0 {
		t.Error("the node admitted no request of one kind of client")
	}
	for _, other := range cluster.Nodes {
		peakMiB := other.ReadPeakMemoryMiB()
		t.Logf("node=%s peakMiB=%d", other.Name, peakMiB)
		if peakMiB > defaultCacheMiB+memoryAllowanceMiB {
			t.Errorf("node=%s exceeds cacheMiB=%d plus memoryAllowanceMiB=%d", other.Name, defaultCacheMiB, memoryAllowanceMiB)
		}
	}
	testcluster.WaitUntil(t, "the node admits uploads again", func() error {
		_, err := cluster.TryUpload(node.URL, load.token, content[:1<<20])
		return err
	})
}

type combinedLoad struct {
	t          *testing.T
	client     *http.Client
	url, token string
	videos     []testcluster.Video
	clients    sync.WaitGroup
}

// startClients repeats sendRequest until ctx ends, and counts the requests that the node has admitted.
func (load *combinedLoad) startClients(ctx context.Context, clientCount int, sendRequest func() (isAdmitted bool)) *atomic.Int64 {
	var admittedCount atomic.Int64
	for range clientCount {
		load.clients.Go(func() {
			for wait.Sleep(ctx, rand.N(2*clientRetryDelay)) {
				if sendRequest() {
					admittedCount.Add(1)
				}
			}
		})
	}
	return &admittedCount
}

// readRange compares up to sizeBytes from a random offset of a random video, and then leaves the rest unread for pauseTime.
func (load *combinedLoad) readRange(ctx context.Context, sizeBytes int, pauseTime time.Duration) (isAdmitted bool) {
	video := load.videos[rand.N(len(load.videos))]
	offset := rand.N(len(video.Content) / 2)
	response, err := load.sendRequest(ctx, testcluster.Request{
		Method: http.MethodGet, URL: load.url + "/" + video.ID, Header: http.Header{"Range": {fmt.Sprintf("bytes=%d-", offset)}},
	})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusPartialContent {
		_, _ = io.Copy(io.Discard, response.Body) // This keeps the connection.
		return false
	}
	block := make([]byte, min(sizeBytes, 32<<10))
	for end := offset + sizeBytes; offset < end && err == nil; {
		var byteCount int
		byteCount, err = response.Body.Read(block)
		if !bytes.HasPrefix(video.Content[offset:], block[:byteCount]) {
			load.t.Errorf("wrong bytes at offset=%d", offset)
			return true
		}
		offset += byteCount
	}
	wait.Sleep(ctx, pauseTime)
	return true
}

// uploadUntilTimeout sends an upload that is too large for its timeout.
func (load *combinedLoad) uploadUntilTimeout(ctx context.Context, content []byte) (isAdmitted bool) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	response, err := load.sendRequest(ctx, testcluster.Request{Method: http.MethodPost, URL: load.url, Token: load.token, Body: content})
	if err == nil {
		_ = response.Body.Close()
	}
	return ctx.Err() != nil
}

func (load *combinedLoad) sendRequest(ctx context.Context, request testcluster.Request) (*http.Response, error) {
	built, err := request.Build()
	if err != nil {
		return nil, err
	}
	return load.client.Do(built.WithContext(ctx))
}
