// Package endpointurl parses the address of a node as a user gives it.
package endpointurl

import (
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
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
	parsed, isValid := parseURL(text)
	if !isValid {
		return "", newInvalidError("invalid endpoint", address)
	}
	if !hasScheme && !hasCA && isLoopback(parsed.Hostname()) {
		parsed.Scheme = "http"
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

// Validate checks that a request path can be appended to endpoint, the value of field.
func Validate(field, endpoint string) error {
	if _, isValid := parseURL(endpoint); !isValid {
		return newInvalidError(field, endpoint)
	}
	return nil
}

func parseURL(text string) (parsed *url.URL, isValid bool) {
	parsed, err := url.Parse(text)
	return parsed, err == nil && parsed.Hostname() != "" && (parsed.Scheme == "http" || parsed.Scheme == "https") &&
		parsed.User == nil && !strings.ContainsAny(text, "?#")
}

// secretPattern matches the credentials and the parameter values of a URL, even of a malformed one.
var secretPattern = regexp.MustCompile(`(?s)^(\w+://)?.*(@)|([?#][^=]*=).+`)

func newInvalidError(field, value string) error {
	value = secretPattern.ReplaceAllString(value, "${1}${3}***${2}")
	return fmt.Errorf("%s %q: expected http://HOST:PORT or https://HOST:PORT", field, value)
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}
