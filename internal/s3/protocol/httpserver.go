package protocol

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"reflect"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/platform/congestion"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/s3/access"
)

// writeBufferBytes lets one system call send the header and the body of a small object.
const writeBufferBytes = 32 << 10

// getApp returns the router of api. The library has no option for the timeouts, buffers and error handler of its HTTP
// server, and no accessor. If a release renames the field, NewServer panics in every test.
func getApp(api *s3api.S3ApiServer) *fiber.App {
	field := reflect.ValueOf(api).Elem().FieldByName("app")
	return reflect.NewAt(field.Type().Elem(), field.UnsafePointer()).Interface().(*fiber.App)
}

func (s *Server) configureHTTP(server *fasthttp.Server) {
	s.http = server
	s.http.WriteBufferSize = writeBufferBytes
	s.http.CloseOnShutdown = true
	s.http.Concurrency = math.MaxInt32 // limitingListener applies MaxConnections.
	s.connections = semaphore.NewWeighted(int64(s.backend.MaxConnections))
	s.http.Handler = func(request *fasthttp.RequestCtx) {
		// ReadTimeout bounds the header and the body's first 8 KiB. The rest has only the idle timeout.
		getConnection(request).hasReadDeadline.Store(false)
		s.router.Load().serveRequest(request)
		if s.isDraining.Load() {
			request.SetConnectionClose()
		}
	}
	s.http.ExpectHandler = s.answerExpectation
	s.http.ConnState = func(connection net.Conn, state fasthttp.ConnState) {
		switch state {
		case fasthttp.StateActive:
			unwrapConnection(connection).isUsed = true
		case fasthttp.StateIdle: // The connection is kept, so its last body was read to the end.
			unwrapConnection(connection).shouldLinger.Store(false)
		case fasthttp.StateClosed, fasthttp.StateHijacked:
			s.connections.Release(1)
		}
	}
	reportError := s.http.ErrorHandler
	s.http.ErrorHandler = func(request *fasthttp.RequestCtx, err error) {
		timeout, hasTimeout := errors.AsType[timeoutError](err)
		_, isNetworkError := errors.AsType[*net.OpError](err)
		switch {
		case hasTimeout && timeout.Timeout() && getConnection(request).isUsed:
			writeError(request, errRequestTimeout)
		case isNetworkError: // An unused connection needs no response, and a load balancer's check no log line.
			_ = getConnection(request).Conn.Close()
		case errors.Is(err, io.ErrUnexpectedEOF):
			writeError(request, s3err.GetAPIError(s3err.ErrIncompleteBody))
		default:
			reportError(request, err)
		}
		if request.Response.StatusCode() == http.StatusInternalServerError {
			writeError(request, s3err.GetAPIError(s3err.ErrCannotParseHTTPRequest))
		}
	}
}

type timeoutError interface {
	error
	Timeout() bool
}

// writeError answers a request that could not be read.
func writeError(request *fasthttp.RequestCtx, err error) {
	s3Error, _ := errors.AsType[s3err.S3Error](err)
	request.SetStatusCode(s3Error.StatusCode())
	request.SetContentType(fiber.MIMEApplicationXML)
	request.SetBody(s3Error.XMLBody(utils.NewS3RequestID(), utils.NewS3HostID()))
}

// Serve serves the connections of listener until Shutdown.
func (s *Server) Serve(listener net.Listener) error {
	s.http.ReadTimeout = s.idleTimeout
	stalled := &s.backend.stalled
	listener = timeoutListener{httputil.RetryAccepts(congestion.WrapListener(listener), s.backend.Logger), s.idleTimeout, stalled}
	if s.backend.TLSConfig != nil {
		listener = tlsListener{listener, s.backend.TLSConfig, &s.backend.buffers}
	}
	return s.http.Serve(limitingListener{listener, s.connections, semaphore.NewWeighted(maxRefusalCount), stalled})
}

// StartDrain fails the health check, and closes each connection after its next response. Requests still succeed.
func (s *Server) StartDrain() { s.isDraining.Store(true) }

// SetStoreReachable with false fails the health check.
func (s *Server) SetStoreReachable(isReachable bool) { s.isStoreUnreachable.Store(!isReachable) }

// Shutdown closes the listener and the stalled connections, and waits for the other requests for at most timeout.
func (s *Server) Shutdown(timeout time.Duration) error {
	s.backend.stalled.EvictAll()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	// fasthttp closes the idle connections one by one without checking ctx, and each close of TLS can block.
	results := make(chan error, 1)
	go func() { results <- s.http.ShutdownWithContext(ctx) }()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkHealth answers OPTIONS at once, whatever the state of the database.
func (s *Server) checkHealth(c fiber.Ctx) error {
	if s.isDraining.Load() {
		return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The gateway is shutting down.")
	}
	if c.Method() == http.MethodOptions {
		return nil
	}
	if s.isStoreUnreachable.Load() {
		return access.NewUnavailableError("video store")
	}
	return s.backend.Index.CheckReadiness(indexContext)
}
