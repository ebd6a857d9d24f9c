// Package loadgentest is an in-memory mock of the HTTP API, for testing the load generator.
package loadgentest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// Token is the only token that a Cluster accepts.
const Token = "test-token"

// Cluster is a set of HTTP servers that share one set of videos.
type Cluster struct {
	Nodes []*Node

	uploadCount atomic.Uint64
	videos      sync.Map // ID text to []byte
	coldIDs     sync.Map // ID text to true
}

// Node serves both the video API and the admin API.
type Node struct {
	loadgen.Node
	Server *httptest.Server
	// ReadCount counts video reads. The node reports one CPU millisecond and one rebuild for each.
	ReadCount atomic.Int64

	interceptor atomic.Pointer[Interceptor]
}

// Interceptor replaces a node's handler, and may call it as next.
type Interceptor func(w http.ResponseWriter, request *http.Request, next http.Handler)

// NewCluster starts nodesPerRegion nodes in each region, until the end of the test.
func NewCluster(t testing.TB, nodesPerRegion int, regions ...string) *Cluster {
	cluster := &Cluster{}
	for _, region := range regions {
		for index := range nodesPerRegion {
			node := &Node{}
			handler := cluster.newHandler(node)
			node.Server = startServer(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if intercept := node.interceptor.Load(); intercept != nil {
					(*intercept)(w, request, handler)
					return
				}
				handler.ServeHTTP(w, request)
			}))
			t.Cleanup(node.Kill)
			node.Node = loadgen.Node{Name: fmt.Sprintf("%s-%d", region, index), Region: region, URL: node.Server.URL, AdminURL: node.Server.URL}
			cluster.Nodes = append(cluster.Nodes, node)
		}
	}
	return cluster
}

// startServer listens on a random loopback address, so that no other server gets the address of a killed node.
func startServer(t testing.TB, handler http.Handler) *httptest.Server {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254)))
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}

// GetTarget describes the cluster to the load generator.
func (cluster *Cluster) GetTarget() loadgen.Target {
	target := loadgen.Target{Token: Token}
	for _, node := range cluster.Nodes {
		target.Nodes = append(target.Nodes, node.Node)
	}
	return target
}

// GetBytes returns the stored bytes of a video. A test may change them while no read is running.
func (cluster *Cluster) GetBytes(id videoid.ID) []byte {
	data, _ := cluster.videos.Load(id.String())
	return data.([]byte)
}

// LoseVideo makes a video answer 404.
func (cluster *Cluster) LoseVideo(id videoid.ID) { cluster.videos.Delete(id.String()) }

// IsCold reports whether the video was demoted.
func (cluster *Cluster) IsCold(id videoid.ID) bool {
	_, isCold := cluster.coldIDs.Load(id.String())
	return isCold
}

// Intercept routes the node's later requests through intercept.
func (node *Node) Intercept(intercept Interceptor) { node.interceptor.Store(&intercept) }

// Pause makes the node accept requests and never answer.
func (node *Node) Pause() {
	node.Intercept(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body) // net/http detects a disconnect only after the body
		<-request.Context().Done()
	})
}

// Kill resets the node's connections and refuses new ones.
func (node *Node) Kill() {
	_ = node.Server.Config.Close()
	node.Server.Close()
}

func (cluster *Cluster) newHandler(node *Node) http.Handler {
	mux := http.NewServeMux()
	handleWithToken := func(pattern string, handler func(request *http.Request) (status int, body any)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			status, body := http.StatusUnauthorized, any(map[string]string{"detail": "wrong token"})
			if request.Header.Get("Authorization") == "Bearer "+Token {
				status, body = handler(request)
			}
			w.WriteHeader(status)
			_ = json.NewEncoder(w).Encode(body)
		})
	}
	handleWithToken("POST /v1/videos", cluster.storeVideo)
	handleWithToken("GET /v1/videos/{id}/placement", cluster.getPlacement)
	handleWithToken("POST /v1/videos/{id}/demote", func(request *http.Request) (int, any) {
		cluster.coldIDs.Store(request.PathValue("id"), true)
		return http.StatusOK, nil
	})
	handleWithToken("GET /v1/discovery", func(*http.Request) (int, any) {
		return http.StatusOK, map[string]any{"nodes": cluster.GetTarget().Nodes}
	})
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		readCount := node.ReadCount.Load()
		_, _ = fmt.Fprintf(w, "process_cpu_seconds_total %g\ncoralreel_rebuilds_total{cause=\"a\"} %d\ncoralreel_rebuilds_total{cause=\"b\"} %d\n",
			float64(readCount)/1000, readCount/2, readCount-readCount/2)
	})
	mux.HandleFunc("GET /v1/videos/{id}", func(w http.ResponseWriter, request *http.Request) {
		node.ReadCount.Add(1)
		data, ok := cluster.videos.Load(request.PathValue("id"))
		if !ok {
			http.NotFound(w, request)
			return
		}
		w.Header().Set("Content-Type", "video/mp4")
		http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(data.([]byte)))
	})
	return mux
}

func (cluster *Cluster) storeVideo(request *http.Request) (int, any) {
	data, err := io.ReadAll(request.Body)
	if err != nil {
		return http.StatusBadRequest, err.Error()
	}
	id, _ := videotest.GenerateVideo(cluster.uploadCount.Add(1), 0, 1)
	cluster.videos.Store(id.String(), data)
	return http.StatusCreated, map[string]any{"id": id.String(), "size_bytes": len(data)}
}

// getPlacement puts a replica of every video that is not cold on every node.
func (cluster *Cluster) getPlacement(request *http.Request) (int, any) {
	if _, isCold := cluster.coldIDs.Load(request.PathValue("id")); isCold {
		return http.StatusOK, map[string]any{"tier": "cold"}
	}
	var replicas []map[string]string
	for _, node := range cluster.Nodes {
		replicas = append(replicas, map[string]string{"node": node.Name})
	}
	return http.StatusOK, map[string]any{"tier": "hot", "replicas": replicas}
}
