package client

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

func TestNewValidatesOptions(t *testing.T) {
	for expectedMessage, options := range map[string]Options{
		"no endpoint":       {},
		`endpoint ""`:       {Endpoints: []string{""}},
		`"ftp://a.invalid"`: {Endpoints: []string{"ftp://a.invalid"}},
		`"a.invalid?x"`:     {AdminEndpoints: []string{"a.invalid?x"}},
		"MaxAttempts=-1":    {Endpoints: []string{"a.invalid"}, MaxAttempts: -1},
		"the token":         {Endpoints: []string{"a.invalid"}, Token: "two\nlines"},
	} {
		if _, err := New(options); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("err=%v, expected %q", err, expectedMessage)
		}
	}
}

func TestParseIDAcceptsPastedText(t *testing.T) {
	parsed, _ := videotest.GenerateVideo(1, 0, 1234)
	id := parsed.String()
	for _, text := range []string{
		id, "  " + id + "\r\n", "\uFEFF" + id, "HTTPS://a.invalid/v1/videos/" + id + "?t=1#x",
		"/v1/videos/" + id + "/", "a.invalid:7000/v1/videos/" + id, id + ".mp4", "https://a.invalid/v1/videos/" + id + ".MP4?t=1",
	} {
		if video, err := ParseID(text); err != nil || video.ID != id || video.SizeBytes != 1234 {
			t.Errorf("text=%q: video=%+v err=%v", text, video, err)
		}
	}
	for _, text := range []string{"", "clip.mp4", id[1:], id + "A", "http://a.invalid/", "http://[", id[:50] + "!" + id[51:]} {
		if _, err := ParseID(text); !errors.Is(err, ErrInvalidID) {
			t.Errorf("text=%q: err=%v", text, err)
		}
	}
}

func FuzzParseID(f *testing.F) {
	id, _ := videotest.GenerateVideo(1, 0, 1234)
	f.Add(" http://a.invalid/v1/videos/" + id.String())
	f.Fuzz(func(t *testing.T, text string) {
		if video, err := ParseID(text); err == nil {
			if again, err := ParseID(video.ID); err != nil || again != video {
				t.Errorf("video=%+v parses as %+v: err=%v", video, again, err)
			}
		}
	})
}

func TestStatAndDeleteReportTypedErrors(t *testing.T) {
	cluster := clienttest.Start(t, 2)
	c, ctx := newTestClient(t, cluster.Endpoints, Options{Token: clienttest.Token + "\r\n"}), t.Context()
	id := cluster.AddVideo(generateContent(2*chunkBytes), "video/mp4")
	if video, err := c.Stat(ctx, id); err != nil || video.SizeBytes != 2*chunkBytes || video.ContentType != "video/mp4" {
		t.Errorf("Stat: video=%+v err=%v", video, err)
	}
	if err := newTestClient(t, cluster.Endpoints, Options{Token: "wrong"}).Delete(ctx, id); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("Delete with a wrong token: err=%v", err)
	}
	if err := errors.Join(c.Delete(ctx, id), c.Delete(ctx, id)); err != nil {
		t.Errorf("Delete twice: %v", err)
	}
	foreignID, _ := videotest.GenerateVideo(1, 0, 10)
	for id, expectedErr := range map[string]error{id: ErrDeleted, foreignID.String(): ErrNotFound, "clip": ErrInvalidID} {
		_, statErr := c.Stat(ctx, id)
		_, downloadErr := c.Download(ctx, id, io.Discard)
		if !errors.Is(statErr, expectedErr) || !errors.Is(downloadErr, expectedErr) || errors.Is(downloadErr, ErrUnavailable) {
			t.Errorf("statErr=%v downloadErr=%v, expected %v", statErr, downloadErr, expectedErr)
		}
	}
}

func TestRedirectsAreNotFollowed(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	requestCount := injectFault(cluster, isVideoRequest, 1, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		http.Redirect(writer, request, request.URL.Path, http.StatusTemporaryRedirect)
	})
	err := newTestClient(t, cluster.Endpoints, Options{}).Delete(t.Context(), cluster.AddVideo([]byte("x"), ""))
	if statusError, ok := errors.AsType[*StatusError](err); !ok || statusError.StatusCode != http.StatusTemporaryRedirect || requestCount.Load() != 1 {
		t.Errorf("err=%v requestCount=%d", err, requestCount.Load())
	}
}

func collectIDs(t *testing.T, c *Client) (ids []string, err error) {
	for video, err := range c.List(t.Context()) {
		if err != nil {
			return ids, err
		}
		ids = append(ids, video.ID)
	}
	return ids, nil
}

func TestListDiscoversPagesAndFailsOver(t *testing.T) {
	cluster := clienttest.Start(t, 3)
	c := newTestClient(t, cluster.Endpoints[:1], Options{MaxAttempts: 3})
	if ids, err := collectIDs(t, c); err != nil || len(ids) > 0 {
		t.Errorf("empty cluster: ids=%q err=%v", ids, err)
	}
	for range 10 {
		cluster.AddVideo([]byte("x"), "")
	}
	hasCursor := func(request *http.Request) bool { return request.URL.Query().Get("cursor") != "" }
	injectFault(cluster, hasCursor, 2, truncateBody(150))
	if ids, err := collectIDs(t, c); err != nil || !slices.Equal(ids, cluster.ListIDs()) {
		t.Errorf("idCount=%d err=%v", len(ids), err)
	}
	injectFault(cluster, hasCursor, 100, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		request.URL.RawQuery = ""
		next.ServeHTTP(writer, request)
	})
	if ids, err := collectIDs(t, c); !errors.Is(err, ErrUnavailable) || len(ids) != 3 {
		t.Errorf("cursor that never advances: idCount=%d err=%v", len(ids), err)
	}
	if _, err := collectIDs(t, newTestClient(t, cluster.Endpoints, Options{Token: "wrong"})); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("wrong token: err=%v", err)
	}
}
