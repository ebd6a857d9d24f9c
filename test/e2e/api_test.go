package e2e

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership"
)

const maxUploadBytes = 4 << 20

func TestVideoAPI(t *testing.T) {
	c := startCluster(t, 4, 4, fmt.Sprintf("upload.max_bytes=%d", maxUploadBytes))
	c.runStep("refused uploads publish nothing", checkRefusedUploads)
	c.runStep("request errors", checkRequestErrors)
	c.runStep("reads are equal on every node and tier", checkReadsInEveryTier)
	c.runStep("sizes around chunk boundaries", func(c cluster) {
		var videos []video
		for _, sizeBytes := range []int{1, 4, chunkBytes - 1, chunkBytes, chunkBytes + 1, maxUploadBytes} {
			videos = append(videos, c.uploadVideos(1, sizeBytes)...)
		}
		c.verifyVideos(videos, "east")
		c.verifyVideos(c.demoteVideos(videos), "west")
	})
	c.runStep("required metrics", func(c cluster) {
		for _, name := range []string{
			"coralreel_cross_region_sent_bytes_total", "coralreel_rebuilds_total", "coralreel_demotions_total",
			"coralreel_promotions_total", "process_cpu_seconds_total", "process_resident_memory_bytes",
		} {
			c.expect(c.sumMetric(name) > 0, "metric=%s is 0", name)
		}
	})
	c.runStep("commands", checkUserCommands)
	c.runStep("RPC port needs a client certificate", func(c cluster) {
		address := callAdmin[membership.Overview](c, http.MethodGet, "/v1/cluster/map", "").Nodes[0].Address
		connection, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
		if err == nil {
			defer connection.Close()
			_, err = connection.Read(make([]byte, 1))
		}
		c.expect(err != nil && strings.Contains(err.Error(), "certificate required"), "err=%v, expected a TLS alert", err)
	})
}

func checkRefusedUploads(c cluster) {
	node, content := c.getNodes()[0], generateContent(multiChunkBytes)
	url := node.URL + "/v1/videos"
	formatDigest := func(data []byte) string {
		digest := sha256.Sum256(data)
		return "sha-256=:" + base64.StdEncoding.EncodeToString(digest[:]) + ":"
	}
	c.expectStatus(http.StatusBadRequest, http.MethodPost, url, nil)
	c.expectStatus(http.StatusBadRequest, http.MethodPost, url, content, "Content-Digest", formatDigest(content[1:]))
	c.expectStatus(http.StatusUnauthorized, http.MethodPost, url, content[:10], "Authorization", "")
	c.expectStatus(http.StatusUnauthorized, http.MethodPost, url, content[:10], "Authorization", "Bearer wrong")
	c.expectStatus(http.StatusUnsupportedMediaType, http.MethodPost, url, content[:10], "Content-Type", "multipart/form-data; boundary=x")
	oversized := make([]byte, maxUploadBytes+1)
	for _, testCase := range []struct {
		request        string
		expectedStatus int
	}{
		{fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(content), content[:chunkBytes]), http.StatusBadRequest},
		{fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(content), content), http.StatusBadRequest},
		{fmt.Sprintf("Content-Length: %d\r\nExpect: 100-continue\r\n\r\n", len(oversized)), http.StatusRequestEntityTooLarge},
		{fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(oversized), oversized), http.StatusRequestEntityTooLarge},
	} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		c.requireSuccess(err)
		_, err = io.WriteString(connection, "POST /v1/videos HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "+c.getState().Token+"\r\n"+testCase.request)
		c.requireSuccess(err)
		c.requireSuccess(connection.(*net.TCPConn).CloseWrite())
		received, err := http.ReadResponse(bufio.NewReader(connection), nil)
		c.requireSuccess(err)
		c.expect(received.StatusCode == testCase.expectedStatus, "request=%.40q: status=%d, expected %d", testCase.request, received.StatusCode, testCase.expectedStatus)
		c.requireSuccess(connection.Close())
	}
	c.expect(len(c.listVideos(100)) == 0, "a refused upload is listed")
	location := c.expectStatus(http.StatusCreated, http.MethodPost, url, content, "Content-Digest", formatDigest(content)).header.Get("Location")
	c.expect(bytes.Equal(c.expectStatus(http.StatusOK, http.MethodGet, node.URL+location, nil).body, content), "Location=%s serves other bytes", location)
}

func checkRequestErrors(c cluster) {
	node, uploaded := c.getNodes()[0], c.uploadVideos(1, smallBytes)[0]
	binaryID, err := base64.RawURLEncoding.DecodeString(uploaded.id)
	c.requireSuccess(err)
	binaryID[10] ^= 1
	for _, id := range []string{"unknown", uploaded.id[1:], base64.RawURLEncoding.EncodeToString(binaryID)} {
		c.expectStatus(http.StatusNotFound, http.MethodGet, node.URL+"/v1/videos/"+id, nil)
		c.expectStatus(http.StatusNotFound, http.MethodDelete, node.URL+"/v1/videos/"+id, nil)
		c.expectStatus(http.StatusNotFound, http.MethodGet, node.AdminURL+"/v1/videos/"+id+"/placement", nil)
	}
	c.expectStatus(http.StatusRequestedRangeNotSatisfiable, http.MethodGet, uploaded.getURL(node), nil, "Range", fmt.Sprintf("bytes=%d-", smallBytes))
	adminURL := node.AdminURL + "/v1/videos/" + uploaded.id
	for _, authorization := range []string{"", "Bearer " + c.getState().UploadToken} {
		c.expectStatus(http.StatusUnauthorized, http.MethodDelete, uploaded.getURL(node), nil, "Authorization", authorization)
		c.expectStatus(http.StatusUnauthorized, http.MethodPost, adminURL+"/demote", nil, "Authorization", authorization)
		c.expectStatus(http.StatusUnauthorized, http.MethodGet, node.AdminURL+"/v1/videos", nil, "Authorization", authorization)
	}
	c.expectStatus(http.StatusBadRequest, http.MethodGet, node.AdminURL+"/v1/videos?cursor=wrong", nil)
	c.expectStatus(http.StatusBadRequest, http.MethodPost, node.AdminURL+"/v1/promotions", []byte(`{"ids":["`+uploaded.id+`"],"regions":["north"]}`))

	c.deleteVideos([]video{uploaded, uploaded}, node.Name)
	c.expectStatus(http.StatusGone, http.MethodGet, uploaded.getURL(node), nil)
	c.expectStatus(http.StatusGone, http.MethodHead, uploaded.getURL(node), nil)
	c.expectStatus(http.StatusGone, http.MethodGet, adminURL+"/placement", nil)
	c.expectStatus(http.StatusGone, http.MethodPost, adminURL+"/demote", nil)
}

func (c cluster) promoteVideo(target video, region string) {
	c.Helper()
	result := callAdmin[admin.PromotionResponse](c, http.MethodPost, "/v1/promotions", fmt.Sprintf(`{"ids":[%q],"regions":[%q]}`, target.id, region))
	c.expect(result.PromotedCount == 1, "promotion=%+v, expected one promoted video", result)
}

// checkReadsInEveryTier reads each tier through another region, whose caches are still empty.
func checkReadsInEveryTier(c cluster) {
	videos := c.uploadVideos(1, multiChunkBytes)
	c.waitForLayout(videos, status.TierHot, [3]int{2, 2, 2})
	etag := c.expectStatus(http.StatusOK, http.MethodHead, videos[0].getURL(c.getNodes()[0]), nil).header.Get("ETag")
	checkPlayerRequests(c, videos[0], etag, "east")

	c.waitForLayout(c.demoteVideos(videos), status.TierCold, [3]int{})
	placement, nodes := c.getPlacement(videos[0]), map[string]bool{}
	for index, fragment := range placement.Fragments {
		nodes[fragment.Node] = true
		c.expect(fragment.Index == index, "fragments=%v, expected each index once", placement.Fragments)
	}
	c.expect(len(nodes) == 12 && placement.DataFragments == 5, "placement=%+v, expected 5 of 12 fragments on distinct nodes", placement)
	checkPlayerRequests(c, videos[0], etag, "central")

	c.demoteVideos(videos)
	c.promoteVideo(videos[0], "west")
	c.waitForLayout(videos, status.TierPromoted, [3]int{0, 0, 2})
	checkPlayerRequests(c, videos[0], etag, "west")
	explanation := callAdmin[admin.Explanation](c, http.MethodGet, "/v1/videos/"+videos[0].id+"/explanation", "")
	c.expect(len(explanation.Regions) == 3, "explanation=%+v, expected three regions", explanation)
	for _, region := range explanation.Regions {
		isPinned := !region.Policy.PinnedUntil.IsZero()
		c.expect(region.Policy.Reason != "" && region.HasReplica == (region.Region == "west") && isPinned == region.HasReplica, "explanation=%+v, expected a pinned replica in west only", region)
	}
}

func checkPlayerRequests(c cluster, target video, etag, region string) {
	size := len(target.content)
	for _, node := range c.getNodes(region) {
		for _, testCase := range []struct {
			headers            []string
			status, start, end int
		}{
			{[]string{"Range", "bytes=0-1"}, http.StatusPartialContent, 0, 2},
			{[]string{"Range", "bytes=-100"}, http.StatusPartialContent, size - 100, size},
			{[]string{"Range", "bytes=262143-262144", "If-Range", etag}, http.StatusPartialContent, chunkBytes - 1, chunkBytes + 1},
			{[]string{"Range", "bytes=300000-"}, http.StatusPartialContent, 300_000, size},
			{[]string{"Range", "bytes=0-1", "If-Range", `"other"`}, http.StatusOK, 0, size},
			{[]string{"If-None-Match", etag}, http.StatusNotModified, 0, 0},
		} {
			received := c.expectStatus(testCase.status, http.MethodGet, target.getURL(node), nil, append(testCase.headers, "Authorization", "")...)
			isRangeRight := testCase.status != http.StatusPartialContent || received.header.Get("Content-Range") == fmt.Sprintf("bytes %d-%d/%d", testCase.start, testCase.end-1, size)
			c.expect(bytes.Equal(received.body, target.content[testCase.start:testCase.end]) && isRangeRight && received.header.Get("ETag") == etag,
				"node=%s request=%q: wrong bytes or header=%v", node.Name, testCase.headers, received.header)
		}
		header := c.expectStatus(http.StatusOK, http.MethodHead, target.getURL(node), nil).header
		for name, expected := range map[string]string{
			"Content-Length": fmt.Sprint(size), "ETag": etag, "Accept-Ranges": "bytes", "Cache-Control": "immutable",
			"X-Content-Type-Options": "nosniff", "Access-Control-Expose-Headers": "Content-Range",
		} {
			c.expect(strings.Contains(header.Get(name), expected), "node=%s: %s=%q, expected %q", node.Name, name, header.Get(name), expected)
		}
	}
}

func checkUserCommands(c cluster) {
	contents, arguments := [][]byte{generateContent(multiChunkBytes), generateContent(smallBytes)}, []string{"upload"}
	for _, content := range contents {
		path := filepath.Join(c.TempDir(), "my clip.mp4")
		c.requireSuccess(os.WriteFile(path, content, 0o600))
		arguments = append(arguments, path)
	}
	ids := strings.Fields(c.runCommand(arguments...))
	for index, content := range contents {
		path := filepath.Join(c.TempDir(), "copy.mp4")
		c.runCommand("download", ids[index], "-o", path)
		downloaded, err := os.ReadFile(path)
		c.expect(err == nil && bytes.Equal(downloaded, content), "download %d differs from its upload: err=%v", index, err)
	}
	c.runCommand("delete", ids[0])
	listed := strings.Fields(c.runCommand("list"))
	c.expect(!slices.Contains(listed, ids[0]) && slices.Contains(listed, ids[1]), "list=%v, expected %s without %s", listed, ids[1], ids[0])
	c.waitUntil(func() error {
		var fields map[string]any
		c.requireSuccess(json.Unmarshal([]byte(c.runCommand("status", "--json")), &fields))
		return checkCondition(fields["degraded_videos"] == 0.0 && fields["videos"] == float64(len(listed)),
			"degraded_videos=%v videos=%v, expected 0 and %d", fields["degraded_videos"], fields["videos"], len(listed))
	})
}

func TestInterruptDrainsNodesAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	c := cluster{T: t, directory: t.TempDir()}
	command := c.newCommand("dev", "up", "--base-port", reserveBasePort(t), "--nodes-per-region", "3", "--set", "stripe.width=3")
	stdout, err := command.StdoutPipe()
	c.requireSuccess(err)
	c.requireSuccess(command.Start())
	c.stopAtEnd()
	_, err = bufio.NewReader(stdout).ReadString('\n')
	c.requireSuccess(err)
	state, videos := c.getState(), c.uploadVideos(1, smallBytes)
	c.expectStatus(http.StatusOK, http.MethodGet, state.Nodes[0].URL+"/healthz", nil)

	c.requireSuccess(command.Process.Signal(os.Interrupt))
	c.waitUntil(func() error {
		_, err := c.tryRequest(http.StatusServiceUnavailable, http.MethodGet, state.Nodes[0].URL+"/healthz", nil)
		return err
	})
	c.requireSuccess(readVideo(state.Nodes[0], videos[0]))
	c.requireSuccess(command.Wait())
	c.expect(c.getState().CountRunningProcesses() == 0, "cluster.json lists running processes")
	for _, pid := range append(state.OtherPIDs, state.Nodes[0].PID, state.Controllers[0].PID) {
		c.waitUntil(func() error { return checkCondition(syscall.Kill(pid, 0) != nil, "pid=%d still exists", pid) })
	}

	_, err = c.tryCommand("dev", "up", "--detach", "--set", "heat.halflife=1s")
	c.expect(err != nil && strings.Contains(err.Error(), "heat.halflife"), "err=%v, expected it to name the unknown key", err)
	c.runDev("up", "--detach", "--set", "http.drain_period=0s")
	c.verifyAfterRestart(videos)
}
