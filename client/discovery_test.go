package client

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
)

func TestListDiscoversTheAdminURLsOfItsEndpointsEachTime(t *testing.T) {
	var adminHost string
	var listedHosts []string
	c := newTestClient(t, []string{"https://a.invalid"}, Options{Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == videosPath {
			listedHosts = append(listedHosts, request.URL.Host)
		}
		_, _ = fmt.Fprintf(writer, `{"nodes": [{"url": "https://a.invalid", "admin_url": "https://%s"},
			{"url": "https://other.invalid", "admin_url": "https://other.invalid:1"}]}`, adminHost)
	})})
	expectedHosts := []string{"a.invalid:1", "a.invalid:1", "a.invalid:2", "a.invalid:3"}
	for _, adminHost = range expectedHosts {
		for _, err := range c.List(t.Context()) {
			t.Fatal(err)
		}
	}
	if !slices.Equal(listedHosts, expectedHosts) {
		t.Errorf("listedHosts=%q expectedHosts=%q", listedHosts, expectedHosts)
	}
}

func TestListUsesEveryNodeIfOneEndpointIsALoadBalancer(t *testing.T) {
	c := newTestClient(t, []string{"https://balancer.invalid", "https://a.invalid"}, Options{Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Hostname() == "a.invalid" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprint(writer, `{"nodes": [{"url": "https://a.invalid", "admin_url": "https://a.invalid:1"},
			{"url": "https://other.invalid", "admin_url": "https://other.invalid:1"}]}`)
	})})
	for _, err := range c.List(t.Context()) {
		t.Fatal(err)
	}
}
