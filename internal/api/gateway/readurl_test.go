package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func getTestReadURLKeys() []string { return []string{"current", "previous"} }

func (fixture *fixture) requestReadURL(videoPath, fields string) reply {
	body := fmt.Sprintf(`{"id": %q%s}`, strings.TrimPrefix(videoPath, videoPathPrefix), fields)
	return fixture.sendRequest(http.MethodPost, readURLsPath, strings.NewReader(body), uploadAuthorization)
}

func TestPrivateURLReadsWithoutRevealingTheID(t *testing.T) {
	fixture := startFixture(t, Options{GetReadURLKeys: getTestReadURLKeys, CacheMaxAge: 24 * time.Hour})
	path, content := fixture.addVideo(600_000)
	id, _ := videoid.Parse(strings.TrimPrefix(path, videoPathPrefix))
	created := fixture.requestReadURL(path, `, "expires_in_seconds": 600`)
	expectStatus(t, created, http.StatusCreated)
	var result struct{ URL string }
	if err := json.Unmarshal(created.body, &result); err != nil {
		t.Fatal(err)
	}
	replies := []reply{created}
	for _, suffix := range []string{"", ".mp4", "?parser=net/http"} {
		whole := fixture.sendRequest(http.MethodGet, result.URL+suffix, nil)
		var maxAgeSeconds int
		_, err := fmt.Sscanf(whole.Header.Get("Cache-Control"), "public, max-age=%d, must-revalidate", &maxAgeSeconds)
		if !bytes.Equal(whole.body, content) || err != nil || maxAgeSeconds > 600 || maxAgeSeconds < 300 {
			t.Errorf("suffix=%q: status=%d header=%v", suffix, whole.StatusCode, whole.Header)
		}
		part := fixture.sendRequest(http.MethodGet, result.URL+suffix, nil, "Range: bytes=0-1,5-6")
		expectStatus(t, part, http.StatusPartialContent)
		replies = append(replies, whole, part)
	}
	expectStatus(t, fixture.sendRequest(http.MethodHead, result.URL, nil), http.StatusOK, "Content-Length: 600000")
	expectStatus(t, fixture.sendRequest(http.MethodOptions, result.URL, nil), http.StatusNoContent)
	expectStatus(t, fixture.sendRequest(http.MethodDelete, result.URL, nil, uploadAuthorization), http.StatusMethodNotAllowed)
	expectStatus(t, fixture.sendRequest(http.MethodGet, result.URL+manifestSuffix, nil), http.StatusNotFound)

	fixture.backend.chunks.Clear()
	fixture.backend.onReadChunk.Store(new(func(context.Context, int) error {
		return fmt.Errorf("video=%s: %w", id.GetLabel(), videoid.ErrDeleted)
	}))
	deleted := fixture.sendRequest(http.MethodGet, result.URL, nil)
	expectProblem(t, deleted, http.StatusGone, "deleted")
	for _, actual := range append(replies, deleted) {
		if text := fmt.Sprint(actual.Header, string(actual.body)); strings.Contains(text, id.GetLabel()) {
			t.Errorf("status=%d reveals the ID: %.300q", actual.StatusCode, text)
		}
	}
}

func TestPrivateURLEndsAtItsReportedExpiry(t *testing.T) {
	fixture := startFixture(t, Options{GetReadURLKeys: getTestReadURLKeys})
	path, _ := fixture.addVideo(1000)
	fractionalExpiry := time.Now().Add(time.Hour).Truncate(time.Second).Add(900 * time.Millisecond).Format(time.RFC3339Nano)
	for _, fields := range []string{`, "expires_in_seconds": 600`, fmt.Sprintf(`, "expires_at": %q`, fractionalExpiry)} {
		created := fixture.requestReadURL(path, fields)
		var result struct {
			URL       string
			ExpiresAt time.Time `json:"expires_at"`
		}
		if err := json.Unmarshal(created.body, &result); err != nil {
			t.Fatal(err)
		}
		grant, err := readurl.DecodeToken(getTestReadURLKeys(), []byte(strings.TrimPrefix(result.URL, readurl.PathPrefix)))
		repeated := fixture.requestReadURL(path, fmt.Sprintf(`, "expires_at": %q`, result.ExpiresAt.Format(time.RFC3339)))
		if err != nil || !grant.ExpiresAt.Equal(result.ExpiresAt) || !bytes.Equal(repeated.body, created.body) {
			t.Errorf("expiresAt=%v err=%v created=%s repeated=%s", grant.ExpiresAt, err, created.body, repeated.body)
		}
	}
}

func TestPrivateURLIsRefused(t *testing.T) {
	fixture := startFixture(t, Options{GetReadURLKeys: getTestReadURLKeys})
	path, _ := fixture.addVideo(1000)
	id, _ := videoid.Parse(strings.TrimPrefix(path, videoPathPrefix))
	sendToken := func(key string, id videoid.ID, lifetime time.Duration, fields ...string) reply {
		grant := readurl.Grant{ID: id, ExpiresAt: time.Now().Add(lifetime), MediaType: videoid.FindMediaType("application/ttml+xml")}
		return fixture.sendRequest(http.MethodGet, readurl.PathPrefix+readurl.EncodeToken(key, grant), nil, fields...)
	}
	expectStatus(t, sendToken("previous", id, time.Hour), http.StatusOK,
		"Content-Type: application/ttml+xml", "Content-Security-Policy: sandbox")
	expectProblem(t, sendToken("current", id, -time.Millisecond), http.StatusUnauthorized, "expired")
	expectProblem(t, sendToken("current", id, -time.Millisecond, "If-None-Match: *"), http.StatusUnauthorized, "expired")
	expectProblem(t, sendToken("retired", id, time.Hour), http.StatusUnauthorized, "read-url.keys")
	id[videoid.EncodedBytes-1] ^= 1
	expectProblem(t, sendToken("current", id, time.Hour), http.StatusNotFound, "did not issue")

	for _, fields := range []string{
		`, "expires_in_seconds": 0`, `, "expires_in_seconds": 604801`, `, "expires_in_seconds": 9223372036854775807`,
		`, "expires_at": "2001-01-01T00:00:00Z"`, `, "expires": 5`,
	} {
		expectStatus(t, fixture.requestReadURL(path, fields), http.StatusBadRequest)
	}
	expiry := fmt.Sprintf(`, "expires_at": %q`, time.Now().Add(time.Hour).Format(time.RFC3339))
	first, second := fixture.requestReadURL(path, expiry), fixture.requestReadURL(path, expiry)
	if first.StatusCode != http.StatusCreated || !bytes.Equal(first.body, second.body) {
		t.Errorf("one expiry must give one URL: first=%s second=%s", first.body, second.body)
	}
	expectStatus(t, fixture.sendRequest(http.MethodPost, readURLsPath, nil), http.StatusUnauthorized)
	expectProblem(t, startFixture(t, Options{}).requestReadURL(path, ""), http.StatusConflict, "rotate-read-url-keys")
}
