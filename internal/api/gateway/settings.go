package gateway

import (
	"fmt"
	"time"
)

// cachePolicy is a value of Options.CacheMaxAge, with its Cache-Control field.
type cachePolicy struct {
	maxAge     time.Duration
	directives string
}

// SetCacheMaxAge replaces Options.CacheMaxAge for later responses. Without must-revalidate, a cache may serve a deleted
// video beyond maxAge for as long as its origin fails (RFC 9111, section 4.2.4).
func (server *Server) SetCacheMaxAge(maxAge time.Duration) {
	directives := fmt.Sprintf("public, max-age=%d, immutable, must-revalidate", int64(maxAge.Seconds()))
	server.caching.Store(&cachePolicy{maxAge, directives})
}

// SetMaxUploadBytes replaces Options.MaxUploadBytes. An upload in progress keeps its limit.
func (server *Server) SetMaxUploadBytes(maxBytes int64) { server.maxUploadBytes.Store(maxBytes) }

// SetRedirectsReads replaces Options.RedirectsReads.
func (server *Server) SetRedirectsReads(isEnabled bool) { server.redirectsReads.Store(isEnabled) }

// SetDeleteRetention replaces Options.DeleteRetention. A deleted video keeps its retention.
func (server *Server) SetDeleteRetention(retention time.Duration) {
	server.deleteRetention.Store(int64(retention))
}
