package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

var errNoCores = fmt.Errorf("%w: requests wait too long for a core", wire.ErrOverloaded)

// encodedRefusal is the response for errNoCores. It is encoded once, so that a refusal costs less than a hit.
type encodedRefusal struct {
	fields [][2]string
	body   []byte
}

func encodeRefusal() (refusal encodedRefusal) {
	refusal.body = httputil.EncodeProblem(http.StatusServiceUnavailable, errNoCores.Error(), func(name, value string) {
		refusal.fields = append(refusal.fields, [2]string{name, value})
	})
	return refusal
}

// jitterField returns the value of a field of the response to err. An overload refuses many clients at once, so it
// spreads their retries over 1 to 3 s.
func jitterField(name, value string, err error) string {
	if name == "Retry-After" && errors.Is(err, wire.ErrOverloaded) {
		return strconv.Itoa(1 + rand.IntN(3))
	}
	return value
}

// refuseIfOverloaded answers with 503 if the read starts a view that is not cached, and the node lacks the cores for it.
func (read *videoRead) refuseIfOverloaded(ranges []byteRange) (isRefused bool) {
	server, gate := read.server, read.server.options.Gate
	if !gate.IsRefusing(admission.ClassHot) || len(ranges) == 0 || ranges[0].start > 0 ||
		server.isCached(read.id, 0) || gate.AdmitRequest(admission.ClassHot, read.id.GetHash()) {
		return false
	}
	server.metrics.countRequest(kindRead, http.StatusServiceUnavailable)
	server.metrics.overloadedReads.Inc()
	read.timing.err = errNoCores
	read.writer.WriteStatus(http.StatusServiceUnavailable)
	read.writeTraceFields()
	for _, field := range server.refusal.fields {
		read.writer.WriteField(field[0], jitterField(field[0], field[1], errNoCores))
	}
	finishResponse(read.request, read.writer, server.refusal.body)
	return true
}

func (server *Server) admitUpload() error {
	if !server.options.Gate.AdmitRequest(admission.ClassUpload, rand.Uint64()) {
		return errNoCores
	}
	return nil
}
