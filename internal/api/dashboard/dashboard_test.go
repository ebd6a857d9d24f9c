package dashboard

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestPolicyAllowsOnlyThePublicOrigin(t *testing.T) {
	for publicURL, expectedSources := range map[string]string{
		"https://Videos.example.com/prefix": "'self' https://videos.example.com",
		"http://127.0.0.1:7000":             "'self' http://127.0.0.1:7000",
		"http://[2001:db8::1]:7000":         "'self' http://*:7000",
		"http://a.example; script-src *":    "'self'",
		"javascript:alert(1)":               "'self'",
		"":                                  "'self'",
	} {
		if policy := buildPolicy(publicURL); !strings.Contains(policy, "; connect-src "+expectedSources+"; media-src "+expectedSources+";") {
			t.Errorf("publicURL=%q: policy=%q expectedSources=%q", publicURL, policy, expectedSources)
		}
	}
}

func TestHandlerServesOnlyTheStaticFiles(t *testing.T) {
	handler := NewHandler(func() string { return "http://127.0.0.1:7000" })
	for path, expectedType := range map[string]string{
		"": "text/html", "main.js": "text/javascript", "style.css": "text/css", "icon.svg": "image/svg+xml", "package.json": "text/plain",
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, Path+path, nil))
		header := recorder.Header()
		if (recorder.Code == http.StatusNotFound) != (path == "package.json") || !strings.HasPrefix(header.Get("Content-Type"), expectedType) ||
			!strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("path=%q: status=%d header=%v", path, recorder.Code, header)
		}
	}
}
