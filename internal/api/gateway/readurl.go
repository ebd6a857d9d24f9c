package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const readURLsPath = "/v1/read-urls"

type readURLRequest struct {
	ID               string     `json:"id"`
	ExpiresInSeconds *int64     `json:"expires_in_seconds"`
	ExpiresAt        *time.Time `json:"expires_at"`
}

// handleReadURL needs no I/O: a URL of a deleted video answers 410.
func (server *Server) handleReadURL(request *http.Request) (response, error) {
	if err := checkToken(request, server.options.IsUploadToken, "upload"); err != nil {
		return response{}, err
	}
	var parameters readURLRequest
	if err := decodeURLRequest(request.Body, &parameters, "a JSON object with id and expires_in_seconds"); err != nil {
		return response{}, err
	}
	grant, err := server.buildGrant(parameters)
	key, keyErr := server.getSigningKey()
	if err := cmp.Or(err, keyErr); err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusCreated, map[string]any{
		"url":        readurl.PathPrefix + readurl.EncodeToken(key, grant),
		"expires_at": grant.ExpiresAt.UTC().Format(time.RFC3339),
	})
}

// getSigningKey returns the key of new private URLs.
func (server *Server) getSigningKey() (string, error) {
	keys := server.options.GetReadURLKeys()
	if len(keys) == 0 {
		return "", newRequestError(http.StatusConflict,
			"this node has no read-url.keys: create them with 'coralreel secrets rotate-read-url-keys'")
	}
	return keys[0], nil
}

func (server *Server) buildGrant(parameters readURLRequest) (readurl.Grant, error) {
	now := time.Now()
	lifetimeSeconds := *cmp.Or(parameters.ExpiresInSeconds, new(int64(defaultURLLifetimeSeconds)))
	expiresAt := now.Add(time.Duration(lifetimeSeconds) * time.Second)
	if parameters.ExpiresAt != nil {
		expiresAt = *parameters.ExpiresAt
		lifetimeSeconds = expiresAt.Unix() - now.Unix()
	}
	if parameters.ID == "" || parameters.ExpiresAt != nil && parameters.ExpiresInSeconds != nil {
		return readurl.Grant{}, newRequestError(http.StatusBadRequest,
			"body must have an id, and at most one of expires_in_seconds and expires_at")
	}
	id, idErr := server.authenticateID([]byte(strings.TrimSpace(parameters.ID)))
	// The response reports whole seconds.
	grant := readurl.Grant{ID: id, ExpiresAt: expiresAt.Truncate(time.Second), MediaType: id.GetMediaType()}
	return grant, cmp.Or(validateURLLifetime(lifetimeSeconds), idErr)
}

// authenticateToken returns the grant of a private URL that has not expired. It ignores an extension of name.
func (server *Server) authenticateToken(name []byte) (readurl.Grant, error) {
	text, _, _ := bytes.Cut(name, []byte("."))
	grant, err := readurl.DecodeToken(server.options.GetReadURLKeys(), text)
	if err != nil {
		return readurl.Grant{}, newRequestError(http.StatusUnauthorized, "%v", err)
	}
	if !time.Now().Before(grant.ExpiresAt) {
		return readurl.Grant{}, newRequestError(http.StatusUnauthorized,
			"read URL has expired: expiresAt=%s", grant.ExpiresAt.UTC().Format(time.RFC3339))
	}
	// S3 gateways have the keys of read URLs too, but may not issue IDs.
	_, err = server.authenticateID([]byte(grant.ID.String()))
	return grant, err
}

// authenticateName sets the ID of the read, and how it may be served.
func (read *videoRead) authenticateName() (err error) {
	server := read.server
	if !read.request.IsPrivate {
		read.id, err = server.authenticateID(read.request.Name)
		read.mediaType = read.id.GetMediaType()
		return err
	}
	grant, err := server.authenticateToken(read.request.Name)
	read.id = grant.ID
	read.mediaType = grant.MediaType
	read.expiresAt = grant.ExpiresAt
	return err
}

// getCacheControl is called when the header is written, so that a slow first chunk does not extend a private URL.
func (read *videoRead) getCacheControl() string {
	caching := read.server.caching.Load()
	directives := caching.directives
	if read.request.IsPrivate {
		maxAge := max(0, min(time.Until(read.expiresAt), caching.maxAge))
		directives = fmt.Sprintf("public, max-age=%d, must-revalidate", maxAge/time.Second)
	}
	if read.hasRequestID() { // A shared cache would replay the ID and the timing to other viewers.
		return "private" + strings.TrimPrefix(directives, "public")
	}
	return directives
}

// describeError keeps even the label of the video out of a private response.
func (read *videoRead) describeError(err error) string {
	if !read.request.IsPrivate {
		return err.Error()
	}
	return strings.ReplaceAll(err.Error(), read.id.GetLabel(), "private")
}

// authenticatePath returns the video that a path reads, in whole, in part or as a manifest.
func (server *Server) authenticatePath(path string) (id videoid.ID, isValid bool) {
	if name, isPrivate := strings.CutPrefix(path, readurl.PathPrefix); isPrivate {
		grant, err := server.authenticateToken([]byte(name))
		return grant.ID, err == nil
	}
	name, isVideoPath := strings.CutPrefix(path, videoPathPrefix)
	id, err := server.authenticateID([]byte(strings.TrimSuffix(name, manifestSuffix)))
	return id, isVideoPath && err == nil
}
