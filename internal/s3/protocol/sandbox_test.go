package protocol

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestOnlyTypesThatRunScriptsAreSandboxed(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	for contentType, expectedPolicy := range map[string]string{
		"video/webm;codecs=vp8,opus": "", `video/mp4; codecs="avc1.42E01E, mp4a.40.2"`: "", "Video/MP4": "", "text/vtt ; charset=utf-8": "",
		"video/webm;codecs=vp8,text/html": "sandbox", `video/mp4;a=",text/html`: "sandbox", "text/html;a=video/mp4": "sandbox",
		"Application/TTML+XML; charset=utf-8": "sandbox", "image/svg+xml": "sandbox", "video/mp4 text/html": "sandbox",
	} {
		f.sendRequest(http.MethodPut, "/videos/clip", "a", "Content-Type: "+contentType)
		f.expectReply(f.sendRequest(http.MethodGet, "/videos/clip", ""), http.StatusOK, "a",
			"Content-Type: "+contentType, "Content-Security-Policy: "+expectedPolicy)
	}
}

// A cache replaces its stored fields with those of a 304.
func TestRevalidationChangesNoStoredField(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	presigned, err := s3.NewPresignClient(f.root).PresignGetObject(t.Context(), &s3.GetObjectInput{
		Bucket: new(testBucket), Key: new("clip"), ResponseContentType: new("video/webm"), ResponseCacheControl: new("no-cache"),
		ResponseContentDisposition: new("inline"), ResponseContentLanguage: new("de"), ResponseExpires: new(time.Unix(1e9, 0)),
	})
	f.requireSuccess(err)
	targets := []string{"/videos/clip", strings.TrimPrefix(presigned.URL, "http://"+f.address), f.signReadPath("clip", "clip", 2*time.Hour)}
	for _, contentType := range []string{"video/mp4", "text/html"} {
		input := newPut("clip", "content")
		input.ContentType, input.CacheControl, input.ContentDisposition = &contentType, new("max-age=3"), new("attachment")
		input.ContentLanguage, input.Expires = new("en"), new(time.Unix(2e9, 0))
		etag := f.putObject(input)
		for _, target := range targets {
			stored, revalidated := f.sendRequest(http.MethodGet, target, ""), f.sendRequest(http.MethodGet, target, "", "If-None-Match: "+etag)
			f.expectReply(stored, http.StatusOK, "content")
			f.expectReply(revalidated, http.StatusNotModified, "", "ETag: "+etag, "Cache-Control: "+stored.header.Get("Cache-Control"))
			for name, values := range revalidated.header {
				if !slices.Contains([]string{"Date", "X-Amz-Request-Id", "X-Amz-Id-2"}, name) {
					f.expectEqual(name+" of target="+target[:12], values, stored.header[name])
				}
			}
		}
	}
}
