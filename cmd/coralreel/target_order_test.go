package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestAdminCommandsPreferTheGivenNodes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, `{"nodes": [{"region": "east", "admin_url": "east-0"}, {"region": "west", "admin_url": "west-0"},
			{"region": "west", "url": "http://%s", "admin_url": "west-1"}]}`, request.Host)
	}))
	defer server.Close()
	discovered, err := target{Token: "token", Endpoints: []string{server.URL}}.discoverNodes(t.Context())
	if expected := []string{"west-1", "west-0", "east-0"}; err != nil || !slices.Equal(discovered.AdminEndpoints, expected) {
		t.Errorf("adminEndpoints=%q expected=%q err=%v", discovered.AdminEndpoints, expected, err)
	}
}

func TestAdminCommandsPreferNodeBehindLoadBalancer(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"reported_by": "west-1", "nodes": [{"name": "east-0", "region": "east", "url": "a", "admin_url": "east-0"},
			{"name": "west-0", "region": "west", "url": "b", "admin_url": "west-0"}, {"name": "west-1", "region": "west", "url": "c", "admin_url": "west-1"}]}`)
	}))
	defer server.Close()
	discovered, err := target{Token: "token", Endpoints: []string{server.URL}}.discoverNodes(t.Context())
	if expected := []string{"west-1", "west-0", "east-0"}; err != nil || !slices.Equal(discovered.AdminEndpoints, expected) {
		t.Errorf("adminEndpoints=%q expected=%q err=%v", discovered.AdminEndpoints, expected, err)
	}
}
