package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestDiscoveryDoesNotWaitForSilentEndpoint(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silent.Close()
	working := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"nodes": [{"name": "east-0"}]}`)
	}))
	defer working.Close()
	ctx, cancel := context.WithTimeout(t.Context(), discoveryTimeout-100*time.Millisecond)
	defer cancel()
	discovered, err := target{Token: "token", Endpoints: []string{silent.URL, working.URL}}.discoverNodes(ctx)
	if err != nil || len(discovered.Nodes) != 1 {
		t.Errorf("nodes=%v err=%v, expected one node", discovered.Nodes, err)
	}
}
