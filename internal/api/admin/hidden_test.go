package admin_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// videoRequest is a request, and its status for a video that is visible.
type videoRequest struct {
	method, path, field string
	visibleStatus       int
}

// checkStatus follows redirects, and requires that no cache may keep an error.
func (request videoRequest) checkStatus(t *testing.T, baseURL string, expectedStatus int) error {
	built, err := http.NewRequestWithContext(t.Context(), request.method, baseURL+request.path, nil)
	if err != nil {
		return err
	}
	if name, value, hasField := strings.Cut(request.field, ": "); hasField {
		built.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(built)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	cacheControl := response.Header.Get("Cache-Control")
	if err != nil || response.StatusCode != expectedStatus || expectedStatus >= http.StatusBadRequest && cacheControl != "no-store" {
		return errors.Join(err, fmt.Errorf("baseURL=%s request=%+v status=%d expectedStatus=%d cacheControl=%q",
			baseURL, request, response.StatusCode, expectedStatus, cacheControl))
	}
	return nil
}

// listReads returns one request of each kind that gets a video's bytes, or shows that it is readable.
func listReads(t *testing.T, cluster *admintest.Cluster, id videoid.ID) []videoRequest {
	private, err := cluster.Client.CreateReadURL(t.Context(), id.String(), time.Hour)
	testsupport.RequireSuccess(t, err)
	path := "/v1/videos/" + id.String()
	return []videoRequest{
		{http.MethodGet, path, "Range: bytes=0-99", http.StatusPartialContent},
		{http.MethodGet, path, "Range: bytes=-100", http.StatusPartialContent},
		{http.MethodGet, path, "Range: bytes=0-9,-10", http.StatusPartialContent},
		{http.MethodGet, path, "Priority: u=7", http.StatusOK},
		{http.MethodGet, path + ".mp4", "", http.StatusOK},
		{http.MethodGet, path + "?direct=1", "", http.StatusOK},
		{http.MethodGet, path, "If-None-Match: *", http.StatusNotModified},
		{http.MethodHead, path, "", http.StatusOK},
		{http.MethodGet, path + "/manifest", "", http.StatusOK},
		{http.MethodGet, private.Path, "", http.StatusOK},
	}
}

func TestOnlyAnExportReadsAHiddenVideo(t *testing.T) {
	cluster := admintest.Start(t, devcluster.Options{NodesPerRegion: 4, Settings: []string{"delete.retention=1h", "http.redirect_reads=true"}})
	library := map[videoid.ID][]byte{}
	var reads []videoRequest
	for index, sizeBytes := range []int{5000, 5001, 2*videoid.ChunkBytes + 2, 8*videoid.ChunkBytes + 3} {
		id, content := cluster.UploadVideo(t, sizeBytes)
		library[id] = content
		reads = append(reads, listReads(t, cluster, id)...)
		if index%2 == 1 {
			admintest.WaitUntil(t, func() error { return connectAdmin(t, cluster).Demote(t.Context(), id) })
		}
	}
	sendForEachVideo := func(method, suffix string, expectedStatus int) {
		for id := range library {
			request := videoRequest{method: method, path: "/v1/videos/" + id.String() + suffix, field: "Authorization: Bearer " + cluster.Token}
			admintest.WaitUntil(t, func() error { return request.checkStatus(t, cluster.Nodes[0].URL, expectedStatus) })
		}
	}
	// refusalStatus is 0 for visible videos.
	waitForReads := func(refusalStatus int) {
		for _, node := range cluster.Nodes[:5] { // One region, whose fourth node is no holder, and a node of another.
			for _, request := range reads {
				admintest.WaitUntil(t, func() error { return request.checkStatus(t, node.URL, max(refusalStatus, request.visibleStatus)) })
			}
		}
	}
	requireExport := func(checkStatus int) {
		sendForEachVideo(http.MethodGet, "/verification", checkStatus)
		sendForEachVideo(http.MethodPost, "/confirmation", checkStatus)
		for id, content := range library {
			admintest.WaitUntil(t, func() error { // A busy node refuses a batch read.
				response, body := cluster.CallAdmin(t, http.MethodGet, "/v1/videos/"+id.String()+"/content", cluster.Token, nil)
				if response.StatusCode != http.StatusOK || !bytes.Equal([]byte(body), content) {
					return fmt.Errorf("status=%d bodyBytes=%d expectedBytes=%d", response.StatusCode, len(body), len(content))
				}
				return nil
			})
		}
	}

	waitForReads(0)
	sendForEachVideo(http.MethodPut, "/block", http.StatusNoContent)
	requireExport(http.StatusNoContent)
	waitForReads(http.StatusUnavailableForLegalReasons)
	sendForEachVideo(http.MethodDelete, "", http.StatusNoContent)
	requireExport(http.StatusConflict)
	sendForEachVideo(http.MethodDelete, "/block", http.StatusNoContent)
	waitForReads(http.StatusGone)
	sendForEachVideo(http.MethodPost, "/restore", http.StatusNoContent)
	waitForReads(0)
}
