// Package problem encodes HTTP errors as RFC 9457 problem details. An error is never cacheable.
package problem

import (
	"encoding/json"
	"net/http"
	"strconv"
)

// ContentType is the media type of an encoded problem.
const ContentType = "application/problem+json"

// Details is the body of an error response. Its type is the default, "about:blank".
type Details struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

// Encode returns the body of an error response and passes each of its header fields to setHeader.
// A 401 gets the challenge that RFC 9110 requires, and a 503 gets Retry-After.
func Encode(status int, detail string, setHeader func(name, value string)) []byte {
	// Marshal cannot fail on strings and integers.
	body, _ := json.Marshal(Details{Title: http.StatusText(status), Status: status, Detail: detail})
	body = append(body, '\n')
	setHeader("Content-Type", ContentType)
	setHeader("Content-Length", strconv.Itoa(len(body)))
	setHeader("Cache-Control", "no-store")
	setHeader("X-Content-Type-Options", "nosniff")
	switch status {
	case http.StatusUnauthorized:
		setHeader("Www-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		setHeader("Retry-After", "1")
	}
	return body
}

// Write sends an error response whose detail names the cause.
func Write(writer http.ResponseWriter, status int, detail string) {
	body := Encode(status, detail, writer.Header().Set)
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A write error means that the client has disconnected.
}
