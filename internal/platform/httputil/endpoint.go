package httputil

import (
	"fmt"
	"net/url"
	"strings"
)

// ValidateEndpoint checks that a request path can be appended to endpoint, the value of field.
func ValidateEndpoint(field, endpoint string) error {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" ||
		parsed.User != nil || strings.ContainsAny(endpoint, "?#") {
		return fmt.Errorf("%s %q: expected http://HOST:PORT or https://HOST:PORT", field, endpoint)
	}
	return nil
}
