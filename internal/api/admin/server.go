package admin

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	// anonymousTimeout bounds the reading of a request, and the writing of its response. A valid token lifts it.
	anonymousTimeout = 10 * time.Second
	idleTimeout      = time.Minute
	maxHeaderBytes   = 16 << 10
)

// NewServer returns the server of the admin listener, which must come from WrapListener.
func NewServer(options Options) *http.Server {
	return &http.Server{
		Handler:     limitHeaderSize(NewHandler(options)),
		ReadTimeout: anonymousTimeout, WriteTimeout: anonymousTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		DisableGeneralOptionsHandler: true, // "OPTIONS *" would bypass closeAmbiguousConnections.
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
}

// limitHeaderSize refuses the headers that net/http accepts up to 8 KiB beyond http.Server.MaxHeaderBytes.
func limitHeaderSize(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sizeBytes := len(request.Method) + len(request.RequestURI) + len(request.Proto) + len(request.Host) + len("  \r\nHost: \r\n\r\n")
		for name, values := range request.Header {
			for _, value := range values {
				sizeBytes += len(name) + len(value) + len(": \r\n")
			}
		}
		if sizeBytes > maxHeaderBytes {
			status := http.StatusRequestHeaderFieldsTooLarge
			if len(request.RequestURI) > maxHeaderBytes {
				status = http.StatusRequestURITooLong
			}
			writer.Header().Set("Connection", "close")
			httputil.WriteProblem(writer, status,
				fmt.Sprintf("request line and header are too large: sizeBytes=%d maxBytes=%d", sizeBytes, maxHeaderBytes))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
