package protocol

import (
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"github.com/versity/versitygw/backend"

	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	// RedirectToNodes, as a bucket's RedirectURL, selects a node that stores the video.
	RedirectToNodes = "nodes"
	// minRedirectBytes is the size above which a second request costs less than to pass the bytes through the gateway.
	minRedirectBytes = 1 << 20
)

// findRedirect returns a private URL with which a node answers read as the gateway would, or "".
func (b *objectBackend) findRedirect(
	bucket *model.Bucket,
	read objectRead,
	object *model.Object,
	expiresAt time.Time,
) string {
	if bucket.RedirectURL == "" || len(object.Extents) != 1 || object.SizeBytes <= minRedirectBytes ||
		isPlaylist(read.key, object) || restrictsCaching(object, time.Until(expiresAt)) {
		return ""
	}
	// A node has another ETag, so it would fail a condition on that of the object.
	ifMatch := read.preconditions.IfMatch
	if ifMatch != nil && !listsVideoETag(ifMatch, object) || read.ifRange == object.ETag {
		return ""
	}
	mediaType, isExpressible := findMediaType(object.Headers)
	id, err := videoid.Parse(object.Extents[0].VideoID)
	key := b.GetReadURLKey()
	if !isExpressible || err != nil || key == "" {
		return ""
	}
	baseURL := bucket.RedirectURL
	if baseURL == RedirectToNodes {
		baseURL, err = b.Extents.FindNode(object.Extents[0])
		if err != nil {
			return "" // The gateway's own read reports the failure, if it fails too.
		}
	}
	token := readurl.EncodeToken(key, readurl.Grant{ID: id, ExpiresAt: expiresAt, MediaType: mediaType})
	return baseURL + readurl.PathPrefix + token + url.PathEscape(filepath.Ext(read.key))
}

// listsVideoETag reports whether list has the ETag with which a node answers a redirected read of object.
func listsVideoETag(list *string, object *model.Object) bool {
	if list == nil || len(object.Extents) != 1 {
		return false
	}
	id, err := videoid.Parse(object.Extents[0].VideoID)
	tag := id.ComputeEntityTag()
	return err == nil && backend.AreEtagsSame(*findInETagList(list, string(tag[:]), ""), string(tag[:]))
}

// limitRedirectExpiry returns the time until which a cache may keep a redirect. After an overwrite, its target lasts
// only for the collection delay, half of which is left for the download.
func (b *objectBackend) limitRedirectExpiry(bucket *model.Bucket, expiresAt time.Time) time.Time {
	lifetime := b.Index.GetCollectionDelay()/2 - time.Duration(bucket.StaleSeconds)*time.Second
	return time.Now().Add(min(lifetime, time.Until(expiresAt)))
}

// restrictsCaching reports whether object allows less than the Cache-Control of a node: public, and by default for
// defaultMaxAge or the URL's lifetime.
func restrictsCaching(object *model.Object, lifetime time.Duration) bool {
	for name, value := range parseDirectives(object.Headers[cacheControlHeader]) {
		switch name {
		case "no-store", "no-cache", "private":
			return true
		case "max-age", "s-maxage":
			if float64(parseAgeSeconds(value)) < min(lifetime, defaultMaxAge).Seconds() {
				return true
			}
		}
	}
	return false
}

// findMediaType reports whether a media type alone tells a client how to interpret an object with headers.
func findMediaType(headers map[string]string) (mediaType videoid.MediaType, isExpressible bool) {
	contentType := strings.ToLower(headers[contentTypeHeader])
	mediaType = videoid.FindMediaType(contentType)
	isKnown := mediaType != videoid.MediaTypeUnknown || strings.HasSuffix(contentType, "/octet-stream")
	return mediaType, isKnown && headers[contentEncodingHeader] == "" && headers[contentDispositionHeader] == ""
}
