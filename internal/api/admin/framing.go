package admin

import (
	"net/http"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// closeAmbiguousConnections ends the connection after each request that may have had ambiguous framing,
// as RFC 9112, section 6.1 requires. A handler cannot tell which ones did: net/http discards the
// Content-Length of a chunked request, and the Transfer-Encoding of an HTTP/1.0 request.
func closeAmbiguousConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if len(request.TransferEncoding) > 0 || !request.ProtoAtLeast(1, 1) {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	})
}

// requireWholeBody refuses a request that declares its body to be a part or an encoding of a video.
func requireWholeBody(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if problem := httputil.FindBodyProblem(request, request.ContentLength); problem != nil {
			httputil.WriteProblem(writer, problem.Status, problem.Detail)
			return
		}
		next(writer, request)
	}
}
