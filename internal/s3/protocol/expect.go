package protocol

import (
	"errors"
	"net/http"

	"github.com/valyala/fasthttp"
)

// bodyProbe is the body of a request's trial run. To the handler it is that of a client that has disconnected.
type bodyProbe struct{ wasRead bool }

type bodyProbeKey struct{}

var errTrialRun = errors.New("a trial run has no body")

func (probe *bodyProbe) Read([]byte) (int, error) {
	probe.wasRead = true
	return 0, errTrialRun
}

// getBodyProbe returns nil outside a trial run.
func getBodyProbe(request *fasthttp.RequestCtx) *bodyProbe {
	probe, _ := request.UserValue(bodyProbeKey{}).(*bodyProbe)
	return probe
}

// answerExpectation answers "Expect: 100-continue" with 100 only if the request's handler would read the body.
//
// fasthttp sends 100 before it calls the handler, so a copy of the request runs first, until it reads. If it ends without
// reading, its response is final. A body of up to drainedBytes costs less than that run.
func (s *Server) answerExpectation(request *fasthttp.RequestCtx) (status int) {
	declaredBytes := request.Request.Header.ContentLength()
	if !request.IsPut() || declaredBytes != chunkedContentLength && declaredBytes <= drainedBytes {
		return http.StatusContinue
	}
	var trial fasthttp.RequestCtx
	trial.Init2(request.Conn(), request.Logger(), true)
	request.Request.CopyTo(&trial.Request)
	probe := &bodyProbe{}
	trial.SetUserValue(bodyProbeKey{}, probe)
	s.router.Load().serveRequest(&trial)
	if probe.wasRead {
		return http.StatusContinue
	}
	trial.Response.CopyTo(&request.Response)
	return trial.Response.StatusCode()
}
