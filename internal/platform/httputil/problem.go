package httputil

import (
	"encoding/json"
	"net/http"
	"strconv"
)

// ProblemContentType is the media type of an encoded problem.
const ProblemContentType = "application/problem+json"

// OverloadDetailPrefix starts Problem.Detail in the 503 of an overload, but not in that of an unreachable or lost video.
const OverloadDetailPrefix = "the node is overloaded"

// Problem is the body of an error response (RFC 9457). Its type is the default, "about:blank".
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

// EncodeProblem returns the body of an error response and passes each of its header fields to setHeader.
// An error is never cacheable. A 401 gets the challenge that RFC 9110 requires, and a 503 gets Retry-After.
func EncodeProblem(status int, detail string, setHeader func(name, value string)) []byte {
	// Marshal cannot fail on strings and integers.
	body, _ := json.Marshal(Problem{Title: http.StatusText(status), Status: status, Detail: detail})
	body = append(body, '\n')
	setHeader("Content-Type", ProblemContentType)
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

// WriteProblem sends an error response whose detail names the cause.
func WriteProblem(writer http.ResponseWriter, status int, detail string) {
	body := EncodeProblem(status, detail, writer.Header().Set)
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A write error means that the client has disconnected.
}
