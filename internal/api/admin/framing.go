package admin

import (
	"fmt"
	"net/http"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// connectionKey is the context key of a request's net.Conn.
type connectionKey struct{}

// closeAmbiguousConnections refuses a request if its connection has received one with ambiguous framing (RFC 9112,
// section 6.1). It also ends the connection after a chunked or an HTTP/1.0 request.
func closeAmbiguousConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection, isScanned := request.Context().Value(connectionKey{}).(*framingConn); isScanned {
			if violation := connection.scanner.violation.Load(); violation != nil {
				writer.Header().Set("Connection", "close")
				httputil.WriteProblem(writer, http.StatusBadRequest, fmt.Sprintf("malformed request: %.200v", *violation))
				return
			}
		}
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
