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

// SetCacheMaxAge replaces Options.CacheMaxAge for later responses.
func (server *Server) SetCacheMaxAge(maxAge time.Duration) {
	server.caching.Store(&cachePolicy{maxAge, fmt.Sprintf("public, max-age=%d, immutable", int64(maxAge.Seconds()))})
}

// SetMaxUploadBytes replaces Options.MaxUploadBytes. An upload in progress keeps its limit.
func (server *Server) SetMaxUploadBytes(maxBytes int64) { server.maxUploadBytes.Store(maxBytes) }
