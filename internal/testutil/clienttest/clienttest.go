// Package clienttest is an in-memory mock of a cluster's HTTP APIs, for tests of
// the client and of the commands that use it.
package clienttest

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	// Token is the only token that the mock accepts.
	Token = "test-token"
	// MaxUploadBytes is the mock's upload.max_bytes.
	MaxUploadBytes = 16 << 20

	pageSize = 3
)

// Fault handles a request in place of a node; next is the correct behavior.
type Fault func(writer http.ResponseWriter, request *http.Request, next http.Handler)

type storedVideo struct {
	content  []byte
	manifest videoid.Manifest
}

// Cluster is a set of nodes that share their videos. Each node serves both the
// public and the admin API.
type Cluster struct {
	Endpoints []string

	mutex   sync.Mutex
	videos  map[string]storedVideo
	deleted map[string]bool
	fault   Fault
}

// Start returns a cluster that stops when the test ends.
func Start(t testing.TB, nodeCount int) *Cluster {
	cluster := &Cluster{videos: make(map[string]storedVideo), deleted: make(map[string]bool)}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/videos/{id}", cluster.handleRead)
	routes.HandleFunc("GET /v1/videos/{id}/manifest", cluster.handleManifest)
	routes.HandleFunc("GET /v1/videos/{id}/verification", requireToken(cluster.handleVerification))
	routes.HandleFunc("POST /v1/videos/{id}/confirmation", requireToken(cluster.handleVerification))
	routes.Handle("POST /v1/videos", requireToken(cluster.handleUpload))
	routes.Handle("DELETE /v1/videos/{id}", requireToken(cluster.handleDelete))
	routes.Handle("GET /v1/videos", requireToken(cluster.handleList))
	routes.Handle("GET /v1/discovery", requireToken(cluster.handleDiscovery))
	for range nodeCount {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			cluster.getFault()(writer, request, routes)
		}))
		t.Cleanup(server.Close)
		cluster.Endpoints = append(cluster.Endpoints, server.URL)
	}
	return cluster
}

// SetFault applies fault to all later requests on every node; nil removes it.
func (c *Cluster) SetFault(fault Fault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fault = fault
}

func (c *Cluster) getFault() Fault {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fault != nil {
		return c.fault
	}
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(writer, request)
	}
}

// AddVideo stores content and returns its new ID.
func (c *Cluster) AddVideo(content []byte, contentType string) string {
	fields := videoid.Fields{SizeBytes: int64(len(content)), CreatedAt: time.Now(), MediaType: videoid.FindMediaType(contentType)}
	_, _ = rand.Read(fields.Key[:]) // It never fails.
	video := storedVideo{content: content}
	video.manifest, fields.RootDigest = videoid.ComputeManifest(content)
	id := videotest.NewSigner().Issue(fields).String()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.videos[id] = video
	return id
}

// GetContent returns the bytes of a video, or nil if it is not stored.
func (c *Cluster) GetContent(id string) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.videos[id].content
}

// ListIDs returns the IDs of the stored videos in ascending order.
func (c *Cluster) ListIDs() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.videos))
}

func requireToken(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer "+Token {
			httputil.WriteProblem(writer, http.StatusUnauthorized, "wrong token")
			return
		}
		next(writer, request)
	}
}

// findVideo answers the request itself if it returns false.
func (c *Cluster) findVideo(writer http.ResponseWriter, request *http.Request) (storedVideo, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	video, isStored := c.videos[request.PathValue("id")]
	if c.deleted[request.PathValue("id")] {
		httputil.WriteProblem(writer, http.StatusGone, "video is deleted")
	} else if !isStored {
		httputil.WriteProblem(writer, http.StatusNotFound, "this cluster never issued the ID")
	}
	return video, isStored
}

func (c *Cluster) handleRead(writer http.ResponseWriter, request *http.Request) {
	if video, ok := c.findVideo(writer, request); ok {
		writer.Header().Set("Content-Type", "video/mp4")
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(video.content))
	}
}

func (c *Cluster) handleManifest(writer http.ResponseWriter, request *http.Request) {
	if video, ok := c.findVideo(writer, request); ok {
		_, _ = writer.Write(video.manifest)
	}
}

func (c *Cluster) handleVerification(writer http.ResponseWriter, request *http.Request) {
	if _, ok := c.findVideo(writer, request); ok {
		writer.Header().Set(httputil.VerificationField, httputil.DeviceVerification)
		writer.WriteHeader(http.StatusNoContent)
	}
}

func (c *Cluster) handleUpload(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength > MaxUploadBytes {
		httputil.WriteProblem(writer, http.StatusRequestEntityTooLarge, "upload exceeds upload.max_bytes")
		return
	}
	content, err := io.ReadAll(request.Body)
	if err != nil || len(content) == 0 {
		httputil.WriteProblem(writer, http.StatusBadRequest, "upload is empty or truncated")
		return
	}
	id := c.AddVideo(content, request.Header.Get("Content-Type"))
	writer.WriteHeader(http.StatusCreated)
	_ = json.NewEncoder(writer).Encode(map[string]any{"id": id, "size_bytes": len(content)})
}

func (c *Cluster) handleDelete(writer http.ResponseWriter, request *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := request.PathValue("id")
	if _, isStored := c.videos[id]; !isStored && !c.deleted[id] {
		httputil.WriteProblem(writer, http.StatusNotFound, "this cluster never issued the ID")
		return
	}
	delete(c.videos, id)
	c.deleted[id] = true
	writer.WriteHeader(http.StatusNoContent)
}

func (c *Cluster) handleList(writer http.ResponseWriter, request *http.Request) {
	ids, nextCursor := c.ListIDs(), ""
	start, _ := slices.BinarySearch(ids, request.URL.Query().Get("cursor"))
	if ids = ids[start:]; len(ids) > pageSize {
		ids, nextCursor = ids[:pageSize], ids[pageSize]
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"ids": ids, "next_cursor": nextCursor})
}

func (c *Cluster) handleDiscovery(writer http.ResponseWriter, _ *http.Request) {
	var nodes []map[string]string
	for _, endpoint := range c.Endpoints {
		nodes = append(nodes, map[string]string{"url": endpoint, "admin_url": endpoint})
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"nodes": nodes})
}

// RewriteBody returns a Fault that sends the correct headers, then whatever
// rewrite makes of the correct body. A shorter body aborts the connection.
func RewriteBody(rewrite func(body []byte) []byte) Fault {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, request)
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(rewrite(recorder.Body.Bytes()))
		_ = http.NewResponseController(writer).Flush()
	}
}
