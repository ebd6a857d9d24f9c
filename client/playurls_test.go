package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCreatePlayURLsSplitsItsRequests(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	var idCounts []int
	c := newTestClient(t, simulatedEndpoints, Options{Token: "token", Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		var parameters struct {
			IDs              []string
			Region, Viewer   string
			ExpiresInSeconds int `json:"expires_in_seconds"`
		}
		if err := json.NewDecoder(request.Body).Decode(&parameters); err != nil || request.Header.Get("Authorization") != "Bearer token" ||
			parameters.Region != "east" || parameters.Viewer != `a "viewer"` || parameters.ExpiresInSeconds != 90 {
			t.Errorf("parameters=%+v header=%v err=%v", parameters, request.Header, err)
		}
		idCounts = append(idCounts, len(parameters.IDs))
		var videos []PlayURLs
		for _, text := range parameters.IDs {
			if videos = append(videos, PlayURLs{ID: text, Error: "invalid"}); text == id.String() {
				videos[len(videos)-1] = PlayURLs{ID: text, URLs: []string{"https://a/x"}, PrefetchBytes: 7}
			}
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"videos": videos})
	})})
	ids := append(slices.Repeat([]string{" https://host/v1/videos/" + id.String() + ".mp4"}, 200), "no ID")
	videos, err := c.CreatePlayURLs(t.Context(), ids, PlayOptions{Region: "east", Viewer: `a "viewer"`, Lifetime: 90500 * time.Millisecond})
	if err != nil || !slices.Equal(idCounts, []int{100, 100, 1}) || len(videos) != len(ids) || videos[199].PrefetchBytes != 7 || videos[200].Error == "" {
		t.Errorf("idCounts=%v videoCount=%d err=%v", idCounts, len(videos), err)
	}
}

// recordedVideo serves one video of two chunks, and records the URLs of the requests for its bytes, with ID for its ID.
type recordedVideo struct {
	id      videoid.ID
	content []byte
	mutex   sync.Mutex
	urls    []string
}

// newRecordedVideo answers a URL of responses with 502 if its value is empty, and otherwise with a redirect to that.
func newRecordedVideo(t *testing.T, responses map[string]string) (*recordedVideo, *Client) {
	video := new(recordedVideo)
	video.id, video.content = videotest.GenerateVideo(1, 0, chunkBytes+1)
	manifest, _ := videoid.ComputeManifest(video.content)
	return video, newTestClient(t, []string{"https://configured"}, Options{Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			t.Error("a read has sent the token")
		}
		if isManifestRequest(request) || request.URL.Path == healthPath {
			_, _ = writer.Write(manifest)
			return
		}
		url := strings.Replace(request.URL.String(), getVideoPath(video.id), "/ID", 1)
		video.mutex.Lock()
		defer video.mutex.Unlock()
		video.urls = append(video.urls, url)
		if location, isSpecial := responses[url]; !isSpecial {
			_, _ = writer.Write(video.content)
		} else if location == "" {
			writer.WriteHeader(http.StatusBadGateway)
		} else {
			http.Redirect(writer, request, location, http.StatusTemporaryRedirect)
		}
	})})
}

func TestReadFailsOverThroughItsPlayURLs(t *testing.T) {
	urls := []string{"https://a/v1/private/token?direct=1", "https://b/second", "https://c/third", "https://configured/ID"}
	for failedCount := range urls {
		responses := map[string]string{}
		for _, url := range urls[:failedCount] {
			responses[url] = ""
		}
		video, c := newRecordedVideo(t, responses)
		reader, err := c.OpenPlayURLs(t.Context(), PlayURLs{ID: video.id.String(), URLs: urls[:3]}, 0, -1)
		testsupport.RequireSuccess(t, err)
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, video.content) || !slices.Equal(video.urls, urls[:failedCount+1]) {
			t.Errorf("failedCount=%d urls=%q err=%v", failedCount, video.urls, err)
		}
		_ = reader.Close()
	}
}

func TestInvalidPlayURLsAreRefused(t *testing.T) {
	video, c := newRecordedVideo(t, nil)
	id := video.id.String()
	if _, err := c.OpenPlayURLs(t.Context(), PlayURLs{ID: id, Error: "never issued"}, 0, -1); !errors.Is(err, ErrNotFound) {
		t.Errorf("err=%v, expected ErrNotFound", err)
	}
	for _, url := range []string{"/v1/videos/" + id, "ftp://a/" + id, "https://a b/" + id} {
		if _, err := c.OpenPlayURLs(t.Context(), PlayURLs{ID: id, URLs: []string{url}}, 0, -1); err == nil || strings.Contains(err.Error(), id) {
			t.Errorf("url=%q err=%v, expected an error without the ID", url, err)
		}
	}
}

func TestReadFollowsOneRedirect(t *testing.T) {
	const entry, holder, direct = "https://configured/ID", "https://holder/v?direct=1", "https://configured/v?direct=1"
	for name, testCase := range map[string]struct {
		responses    map[string]string
		expectedURLs []string
		isRefused    bool
	}{
		"to a holder":        {map[string]string{entry: holder}, []string{entry, holder}, false},
		"to a failed holder": {map[string]string{entry: holder, holder: ""}, []string{entry, holder, direct}, false},
		"out of TLS":         {map[string]string{entry: "http://holder/v?direct=1"}, []string{entry, direct}, false},
		"twice":              {map[string]string{entry: holder, holder: entry}, []string{entry, holder}, true},
	} {
		video, c := newRecordedVideo(t, testCase.responses)
		var actual bytes.Buffer
		_, err := c.Download(t.Context(), video.id.String(), &actual)
		if (err != nil) != testCase.isRefused || err == nil && !bytes.Equal(actual.Bytes(), video.content) || !slices.Equal(video.urls, testCase.expectedURLs) {
			t.Errorf("%s: urls=%q err=%v", name, video.urls, err)
		}
	}
}

func TestCreatePlayURLsFindsAnUpgradedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, upgradedHost := range []string{"a", "b", "c", "none"} {
			serveRequest := func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Host != upgradedHost {
					writer.WriteHeader(http.StatusNotFound)
				}
				_, _ = io.WriteString(writer, `{"videos":[{"id":"a","error":"invalid"}]}`)
			}
			c := newTestClient(t, []string{"https://a", "https://b", "https://c"}, Options{Transport: handlerTransport(serveRequest)})
			for range 3 {
				if videos, err := c.CreatePlayURLs(t.Context(), []string{"a"}, PlayOptions{}); (len(videos) == 1) == (upgradedHost == "none") {
					t.Errorf("upgradedHost=%s videos=%v err=%v", upgradedHost, videos, err)
				}
			}
		}
	})
}
