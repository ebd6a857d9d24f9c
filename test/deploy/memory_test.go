//go:build external

package deploy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const (
	largeVideoBytes = 60_000_000
	// uploadBytes is three times what a node may buffer of an upload.
	uploadBytes = 3*uploadBufferKiB<<10 - 1
	// On busy cores the measurement outlasts the 30 s after which an upload without progress gets 408.
	withheldBytes, keepAliveInterval = 32, 10 * time.Second
)

// The bounds of docs/deployment.md#memory-and-limits.
const (
	connectionKiB   = 20
	uploadBufferKiB = 512
	// Only transfers in progress use these budgets.
	readAheadMiB, demandMiB, rebuildMiB, rebuiltChunkMiB, uploadInFlightMiB = 64, 64, 64, 96, 32
	// liveMarginMiB is for the store's index and the connections to peers. It is 16 KiB for each of 2,000 readers.
	liveMarginMiB = 32
)

// computeStalledMiB returns the memory that a node may hold for clients that make no progress.
func computeStalledMiB(connectionCount, uploadCount int) int {
	return (connectionCount*connectionKiB + uploadCount*uploadBufferKiB) >> 10
}

// computePeakMiB returns the bound of resident memory. The collector lets the heap grow to twice its live size.
func computePeakMiB(cacheMiB, stalledMiB int) int {
	return cacheMiB + 2*(stalledMiB+readAheadMiB+demandMiB+rebuildMiB+rebuiltChunkMiB+uploadInFlightMiB)
}

// expectLiveMemory waits until node has released what only transfers in progress may hold. The caller must
// then show that its clients are still connected, because their timeouts would release any memory.
func expectLiveMemory(t *testing.T, node *testcluster.Process, initialMiB, stalledMiB int) {
	t.Helper()
	const timeout = 15 * time.Second // Rebuilt chunks expire after 4 s.
	node.WaitUntilIdle()
	growthMiB, maxGrowthMiB := node.MeasureLiveMemoryMiB()-initialMiB, stalledMiB+liveMarginMiB
	for deadline := time.Now().Add(timeout); growthMiB > maxGrowthMiB && time.Now().Before(deadline); {
		node.WaitUntilIdle()
		growthMiB = node.MeasureLiveMemoryMiB() - initialMiB
	}
	if t.Logf("live memory: initialMiB=%d growthMiB=%d maxGrowthMiB=%d", initialMiB, growthMiB, maxGrowthMiB); growthMiB > maxGrowthMiB {
		t.Errorf("stalled clients hold growthMiB=%d, expected at most %d", growthMiB, maxGrowthMiB)
	}
}

var (
	stalledReaderCount = flag.Int("readers", 2000, "stalled readers of TestMemoryStaysBounded")
	uploadCount        = flag.Int("uploads", 200, "concurrent uploads of TestMemoryStaysBounded")
	largeVideoCount    = flag.Int("videos", 4, "60 MB videos of TestMemoryStaysBounded")
)

// TestMemoryStaysBounded sends every request to one node. The readers start at different chunks of hot
// and cold videos, so that they share as little as possible.
func TestMemoryStaysBounded(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{})
	var videos []testcluster.Video
	for index := range *largeVideoCount {
		if videos = append(videos, cluster.Upload(testcluster.GenerateContent(largeVideoBytes))); index%2 == 1 {
			cluster.Demote(videos[index])
		}
	}
	node, stalledMiB := cluster.Nodes[1], computeStalledMiB(*stalledReaderCount+*uploadCount, *uploadCount)
	for _, cacheMiB := range []int{0, 256} {
		node.Kill()
		node.ExtraArguments = []string{"--set", fmt.Sprintf("cache.memory_bytes=%dMiB", cacheMiB)}
		cluster.Start(node)
		cluster.WaitUntilHealthy()
		t.Run(fmt.Sprintf("cacheMiB=%d", cacheMiB), func(t *testing.T) {
			initialMiB := node.MeasureLiveMemoryMiB()
			stallClients(t, node, cluster.GetToken("upload"), videos, func() { expectLiveMemory(t, node, initialMiB, stalledMiB) })
			peakMiB, maxPeakMiB := node.ReadPeakMemoryMiB(), computePeakMiB(cacheMiB, stalledMiB)
			if t.Logf("peakMiB=%d", peakMiB); peakMiB > maxPeakMiB {
				t.Errorf("peakMiB=%d exceeds maxPeakMiB=%d", peakMiB, maxPeakMiB)
			}
			const maxOverheadMiB = 700
			if peakMiB > cacheMiB+maxOverheadMiB {
				t.Errorf("peakMiB=%d exceeds cacheMiB=%d plus maxOverheadMiB=%d", peakMiB, cacheMiB, maxOverheadMiB)
			}
		})
	}
	for _, other := range cluster.Nodes {
		peakMiB := other.ReadPeakMemoryMiB()
		if t.Logf("node=%s peakMiB=%d", other.Name, peakMiB); other != node && peakMiB > computePeakMiB(256, 0) {
			t.Errorf("node=%s peakMiB=%d", other.Name, peakMiB)
		}
	}
}

// stallClients leaves the uploads a few bytes short and the readers without reading, all at the same time. A client that
// gets 503 tries again, so all of them hold the node's memory while whileStalled runs. Then every upload must succeed.
func stallClients(t *testing.T, node *testcluster.Process, token string, videos []testcluster.Video, whileStalled func()) {
	var writers sync.WaitGroup
	content := testcluster.GenerateContent(uploadBytes)
	stallCtx, endStall := context.WithCancel(t.Context())
	defer endStall()
	uploads, readers := make([]net.Conn, *uploadCount), make([]net.Conn, *stalledReaderCount)
	startUpload := func(index int) {
		upload := sendRaw(t, node.Address, formatUploadHeader(token, fmt.Sprintf("Content-Length: %d", uploadBytes)))
		uploads[index] = upload
		writers.Go(func() {
			_, _ = upload.Write(content[withheldBytes:]) // The response reports a failure.
			go sendWithheldBytes(stallCtx, upload, content[:withheldBytes])
		})
	}
	getOffset := func(index int) int {
		return index / len(videos) * 37 % (largeVideoBytes/videoid.ChunkBytes - 8) * videoid.ChunkBytes
	}
	startRead := func(index int) {
		readers[index] = sendRaw(t, node.Address, fmt.Sprintf("GET /v1/videos/%s HTTP/1.1\r\nHost: node\r\nRange: bytes=%d-\r\n\r\n",
			videos[index%len(videos)].ID, getOffset(index)))
	}
	for index := range uploads {
		startUpload(index)
	}
	for index := range readers {
		startRead(index)
	}
	retryShedClients(t, readers, startRead, func(index int) bool {
		return isReadShed(t, readers[index], videos[index%len(videos)].Content[getOffset(index):])
	})
	retryShedClients(t, uploads, startUpload, func(index int) bool {
		writers.Wait()
		return isUploadShed(t, uploads[index])
	})
	whileStalled()
	endStall()
	for index, upload := range uploads {
		testcluster.Require(t, upload.SetReadDeadline(time.Now().Add(responseTimeout)))
		response, err := http.ReadResponse(bufio.NewReader(upload), nil)
		if testcluster.Require(t, err); response.StatusCode != http.StatusCreated {
			body, _ := io.ReadAll(response.Body)
			t.Errorf("uploadIndex=%d status=%d body=%.300q, expected 201", index, response.StatusCode, body)
		}
	}
}

// sendWithheldBytes completes an upload when stallCtx ends. Until then it sends one byte per keepAliveInterval, but never the last.
func sendWithheldBytes(stallCtx context.Context, upload net.Conn, withheld []byte) {
	_ = upload.SetWriteDeadline(time.Time{})
	for ; len(withheld) > 1 && wait.Sleep(stallCtx, keepAliveInterval); withheld = withheld[1:] {
		_, _ = upload.Write(withheld[:1])
	}
	<-stallCtx.Done()
	_, _ = upload.Write(withheld)
}

// retryShedClients restarts the clients for which isShed is true, until there is none. Each pass must admit one.
func retryShedClients(t *testing.T, connections []net.Conn, restart func(index int), isShed func(index int) bool) {
	isAdmitted := map[int]bool{}
	for previousCount := -1; len(isAdmitted) < len(connections); {
		if len(isAdmitted) == previousCount {
			t.Fatalf("the node admits only admittedCount=%d of clientCount=%d", len(isAdmitted), len(connections))
		}
		previousCount = len(isAdmitted)
		var shedIndexes []int
		for index := range connections {
			if !isAdmitted[index] && isShed(index) {
				shedIndexes = append(shedIndexes, index)
			} else {
				isAdmitted[index] = true
			}
		}
		if t.Logf("admittedCount=%d shedCount=%d", len(isAdmitted), len(shedIndexes)); len(shedIndexes) > 0 {
			time.Sleep(time.Second) // Retry-After.
		}
		for _, index := range shedIndexes {
			_ = connections[index].Close()
			restart(index)
		}
	}
}

// isReadShed accepts 503, or a response that starts like expected.
func isReadShed(t *testing.T, connection net.Conn, expected []byte) bool {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if testcluster.Require(t, err); response.StatusCode == http.StatusServiceUnavailable {
		return true
	}
	prefix := make([]byte, 1000)
	if _, err := io.ReadFull(response.Body, prefix); err != nil || !bytes.HasPrefix(expected, prefix) {
		t.Fatalf("a reader got wrong bytes: status=%d err=%v", response.StatusCode, err)
	}
	return false
}

// isUploadShed accepts 503, or no response to the incomplete upload.
func isUploadShed(t *testing.T, connection net.Conn) bool {
	reader := bufio.NewReader(connection)
	testcluster.Require(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := reader.Peek(1)
	testcluster.Require(t, connection.SetReadDeadline(time.Now().Add(responseTimeout)))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	response, err := http.ReadResponse(reader, nil)
	if testcluster.Require(t, err); response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("an incomplete upload got status=%d", response.StatusCode)
	}
	return true
}
