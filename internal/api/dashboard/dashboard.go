// Package dashboard serves the operator's web page: static files with no build step.
//
// The files hold no data, so they need no token. The page asks for the admin token, keeps it in the
// tab's sessionStorage, and sends it only in the Authorization header. There is no cookie, so another
// site cannot forge a request, and no URL holds the token, so no log does. The page builds its
// elements from text nodes, and its Content-Security-Policy makes the browser refuse markup strings.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
)

// Path is where the handler must be mounted.
const Path = "/dashboard/"

//go:embed static
var embeddedFiles embed.FS

// NewHandler returns the handler of Path. The page plays and uploads videos through the node's
// public URL, as any client does, and may reach no other origin.
func NewHandler(getPublicURL func() string) http.Handler {
	staticFiles, _ := fs.Sub(embeddedFiles, "static") // It fails only for an invalid name.
	fileServer := http.StripPrefix(Path, http.FileServerFS(staticFiles))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", buildPolicy(getPublicURL()))
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}

func buildPolicy(publicURL string) string {
	sources := "'self'" + formatOrigin(publicURL)
	return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src " + sources + "; media-src " + sources +
		"; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
}

// formatOrigin returns a space and the source expression for publicURL, or nothing if it is invalid.
func formatOrigin(publicURL string) string {
	parsed, err := url.Parse(publicURL)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return ""
	}
	host := strings.ToLower(parsed.Hostname())
	if strings.Trim(host, "abcdefghijklmnopqrstuvwxyz0123456789-.") != "" {
		host = "*" // The policy's grammar has no IPv6 addresses and no underscores.
	}
	if port := parsed.Port(); port != "" {
		host += ":" + port
	}
	return " " + parsed.Scheme + "://" + host
}
