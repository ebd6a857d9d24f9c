// Package endpointurl parses the address of a node as a user gives it to the client or the CLI.
package endpointurl

import (
	"fmt"
	"net/netip"
	"net/url"
	"strings"
)

// Parse returns address as a URL without a trailing slash. A missing scheme means https, because a
// plain request exposes its token before a node can refuse it. Only a loopback host defaults
// to http, and only if the caller has no CA of its own.
func Parse(address string, hasCA bool) (string, error) {
	text, hasScheme := address, strings.Contains(address, "://")
	if !hasScheme {
		text = "https://" + address
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.User != nil || strings.ContainsAny(text, "?#") {
		return "", fmt.Errorf("invalid endpoint %q: expected http://HOST:PORT or https://HOST:PORT", address)
	}
	if !hasScheme && !hasCA && isLoopback(parsed.Hostname()) {
		parsed.Scheme = "http"
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}
