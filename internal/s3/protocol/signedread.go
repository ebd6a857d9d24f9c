package protocol

import (
	"errors"
	"fmt"
	"iter"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// defaultMaxAge applies to a signed read of an object without a max-age, unless it is a playlist.
const defaultMaxAge = time.Hour

// serveSignedRead serves a path that access.SignReadPath has signed. The path is the credential, so every origin
// may read it.
func (s *Server) serveSignedRead(c fiber.Ctx, path string) error {
	c.Set("Access-Control-Allow-Origin", "*")
	c.Set("Cross-Origin-Resource-Policy", "cross-origin")
	c.Set("Access-Control-Expose-Headers", "Accept-Ranges, Content-Length, Content-Range, ETag")
	switch c.Method() {
	case http.MethodGet, http.MethodHead:
	case http.MethodOptions:
		c.Set("Access-Control-Allow-Headers", "If-Match, If-None-Match, If-Range, Range, *")
		c.Set("Access-Control-Max-Age", "86400")
		c.Status(http.StatusNoContent)
		return nil
	default:
		return s3err.GetMethodNotAllowedErr(
			c.Method(),
			s3err.ResourceTypeObject,
			[]string{http.MethodGet, http.MethodHead},
		)
	}
	signedPath, bucket, err := s.authorizeReadPath(path)
	if err != nil {
		return err
	}
	return s.sendObject(c, bucket, signedPath)
}

func (s *Server) sendObject(c fiber.Ctx, bucket *model.Bucket, signedPath access.ReadPath) error {
	pinBucket(c.RequestCtx(), bucket)
	read := objectRead{
		bucket:        signedPath.Bucket,
		key:           signedPath.Key,
		preconditions: backend.PreConditions(utils.ParsePreconditionHeaders(c)),
		byteRange:     c.Get("Range"),
		ifRange:       c.Get("If-Range"),
	}
	selected, err := s.backend.selectRange(c.RequestCtx(), read)
	var body *extents.Reader
	if err == nil && c.Method() == http.MethodGet {
		if location := s.backend.findRedirect(bucket, read, selected.Object, signedPath.ExpiresAt); location != "" {
			c.Status(http.StatusTemporaryRedirect)
			c.Set("Location", location)
			signedPath.ExpiresAt = s.backend.limitRedirectExpiry(bucket, signedPath.ExpiresAt)
			setCacheControl(c, signedPath, selected.Object)
			if bucket.RedirectURL == RedirectToNodes {
				c.Set(cacheControlHeader, "no-store") // The node may fail.
			}
			return nil
		}
		body, err = s.backend.openSelection(c.RequestCtx(), read, &selected)
	}
	if errors.Is(err, s3err.GetAPIError(s3err.ErrNotModified)) {
		c.Status(http.StatusNotModified)
	} else if err != nil {
		return err
	} else {
		writeSelection(c, selected, body)
	}
	c.Set("ETag", selected.ETag)
	setCacheControl(c, signedPath, selected.Object)
	return nil
}

// authorizeReadPath gives an absent bucket the same answer as a wrong signature.
func (s *Server) authorizeReadPath(path string) (access.ReadPath, *model.Bucket, error) {
	signedPath, err := access.ParseReadPath(path)
	if err != nil {
		return signedPath, nil, newError(http.StatusForbidden, "AccessDenied", "The URL is malformed: %v.", err)
	}
	bucket, err := s.backend.Index.GetBucket(indexContext, signedPath.Bucket)
	switch {
	case err != nil && !errors.Is(err, model.ErrNoSuchBucket):
	case err != nil || !signedPath.IsSignedByAny(bucket.ReadKeys):
		err = newError(http.StatusForbidden, "AccessDenied", "The URL's signature matches no read key of the bucket.")
	case !time.Now().Before(signedPath.ExpiresAt):
		err = newError(
			http.StatusForbidden,
			"AccessDenied",
			"The URL expired at %s.",
			signedPath.ExpiresAt.UTC().Format(time.RFC3339),
		)
	}
	return signedPath, bucket, err
}

// writeSelection sends no user metadata. body is nil for HEAD.
func writeSelection(c fiber.Ctx, selected selection, body *extents.Reader) {
	for name, value := range selected.Headers {
		if name != expiresHeader {
			c.Set(name, value)
		}
	}
	c.Set("Accept-Ranges", "bytes")
	response := c.Response()
	response.Header.SetLastModified(selected.ModifiedAt)
	response.Header.SetContentLength(int(selected.length))
	if selected.isPartial {
		c.Status(http.StatusPartialContent)
		c.Set("Content-Range", selected.formatContentRange())
	}
	if body != nil {
		response.SetBodyStream(body, int(selected.length))
	}
}

// isPlaylist reports whether a player resolves relative paths against the object's URL.
func isPlaylist(key string, object *model.Object) bool {
	contentType := strings.ToLower(object.Headers[contentTypeHeader])
	return strings.Contains(contentType, "mpegurl") || strings.Contains(contentType, "dash+xml") ||
		slices.Contains([]string{".m3u8", ".m3u", ".mpd"}, strings.ToLower(filepath.Ext(key)))
}

func setCacheControl(c fiber.Ctx, signedPath access.ReadPath, object *model.Object) {
	cacheControl := object.Headers[cacheControlHeader]
	if isPlaylist(signedPath.Key, object) {
		// A live playlist is overwritten every few seconds. The object's own max-age follows, and takes precedence.
		cacheControl = "max-age=0, " + cacheControl
	}
	c.Set(cacheControlHeader, limitCacheControl(cacheControl, time.Until(signedPath.ExpiresAt)))
}

// limitCacheControl keeps the restrictions of an object's Cache-Control, and lets no cache serve it beyond lifetime.
func limitCacheControl(cacheControl string, lifetime time.Duration) string {
	lifetimeSeconds := uint64(max(0, lifetime/time.Second))
	maxAgeSeconds := uint64(defaultMaxAge / time.Second)
	restrictions := ""
	for name, value := range parseDirectives(cacheControl) {
		switch name {
		case "no-store", "no-cache", "private", "no-transform", "immutable":
			restrictions += ", " + name
		case "max-age":
			maxAgeSeconds = parseAgeSeconds(value)
		case "s-maxage":
			restrictions += fmt.Sprintf(", s-maxage=%d", min(parseAgeSeconds(value), lifetimeSeconds))
		}
	}
	return fmt.Sprintf("max-age=%d, must-revalidate%s", min(maxAgeSeconds, lifetimeSeconds), restrictions)
}

// parseDirectives yields the directives of cacheControl in lower case.
func parseDirectives(cacheControl string) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for directive := range strings.SplitSeq(strings.ToLower(cacheControl), ",") {
			name, value, _ := strings.Cut(directive, "=")
			if !yield(strings.TrimSpace(name), value) {
				return
			}
		}
	}
}

// parseAgeSeconds returns 0 for a malformed value, and the maximum for one that overflows.
func parseAgeSeconds(value string) uint64 {
	seconds, _ := strconv.ParseUint(strings.Trim(value, `" `), 10, 64)
	return seconds
}
