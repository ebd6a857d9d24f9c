package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

var (
	errNoCores  = fmt.Errorf("%w: requests wait too long for a core", wire.ErrOverloaded)
	errNoMemory = fmt.Errorf("%w: the requests in progress use the node's memory allowance", wire.ErrOverloaded)
)

// encodedRefusal is the response for errNoCores. It is encoded once, so that a refusal costs less than a hit.
type encodedRefusal struct {
	fields [][2]string
	body   []byte
}

// refusalCauseField tells a proxy not to repeat the read in another region.
var refusalCauseField = [2]string{"Refusal-Cause", "cores"}

// emptyRefusal is for a proxy that writes the problem document itself.
var emptyRefusal = encodedRefusal{
	fields: [][2]string{refusalCauseField, {"Content-Length", "0"}, {"Cache-Control", "no-store"}, {"Retry-After", "1"}},
}

func encodeRefusal() (refusal encodedRefusal) {
	refusal.fields = [][2]string{refusalCauseField}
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

func getTransferClass(isCached bool) workclass.Class {
	if isCached {
		return workclass.Hot
	}
	return workclass.Started
}

// paceTransfer precedes each chunk of a response but the first.
func (read *videoRead) paceTransfer(ctx context.Context, remaining byteRange) {
	if read.servedBytes >= read.pacedBytes {
		class := getTransferClass(!read.hasMissed)
		if read.request.IsBatch {
			class = workclass.Batch
		}
		read.pacedBytes = read.servedBytes + read.server.options.Gate.PaceRead(ctx, class, remaining.end-remaining.start)
	}
}

// admitView reports whether the cores have room for a view that starts with part.
func (read *videoRead) admitView(part byteRange) bool {
	gate, isLarge := read.server.options.Gate, part.end > videoid.ChunkBytes
	if read.request.IsBatch {
		return gate.AdmitBatchRead(read.id.GetHash())
	}
	mayBeRefusedAsCold := gate.IsLimitingColdViews() && read.id.GetSizeBytes() <= videoid.SmallBytes
	if !mayBeRefusedAsCold && !gate.IsRefusing(workclass.Hot) && (!isLarge || !gate.IsLimitingLargeViews()) {
		return true
	}
	_, lastChunk := part.getChunkIndexes()
	isCached := read.server.isCached(read.id, lastChunk)
	if !isCached && (mayBeRefusedAsCold && !gate.AdmitSmallMiss(read.id.GetHash()) || !gate.AdmitRequest(workclass.Hot, read.id.GetHash())) {
		return false
	}
	return !isLarge || gate.AdmitLargeView(getTransferClass(isCached), part.end)
}

// countClientRead precedes each stream of a response. Its result has workclass.Started if another client causes an overload.
func (read *videoRead) countClientRead(ctx context.Context) context.Context {
	if read.isCountedForClient || read.request.IsBatch {
		return ctx
	}
	read.isCountedForClient = true
	if isAdmitted := read.server.options.Gate.BeginUncachedRead(read.request.ClientAddress); isAdmitted {
		return workclass.WithClass(ctx, workclass.Started)
	}
	return ctx
}

func (read *videoRead) endClientRead() {
	if read.isCountedForClient {
		read.server.options.Gate.EndUncachedRead(read.request.ClientAddress)
	}
}

// isCacheMiss looks only at the first and the last chunk of part.
func (read *videoRead) isCacheMiss(part byteRange) bool {
	firstChunk, lastChunk := part.getChunkIndexes()
	return !read.server.isCached(read.id, firstChunk) || !read.server.isCached(read.id, lastChunk)
}

// isViewStart reports whether the request may be refused. Its first range decides.
func (read *videoRead) isViewStart(ranges []byteRange) bool {
	if len(ranges) == 0 || read.request.ContinuesView {
		return false
	}
	firstChunk, lastChunk := ranges[0].getChunkIndexes()
	return admission.IsViewStart(firstChunk, lastChunk, read.id.GetChunkCount())
}

// mayLackMemory reports whether the request is an uncached start during a shortage.
func (read *videoRead) mayLackMemory(ranges []byteRange) bool {
	return read.server.options.Gate.HasMemoryShortage() && read.isViewStart(ranges) && slices.ContainsFunc(ranges, read.isCacheMiss)
}

// refuseIfShortOfMemory answers an uncached start with 503 if its video is cold, or if no memory is left. It may block.
func (read *videoRead) refuseIfShortOfMemory(ctx context.Context, ranges []byteRange) (isRefused bool) {
	if !read.mayLackMemory(ranges) {
		return false
	}
	options := &read.server.options
	firstChunk, lastChunk := ranges[0].getChunkIndexes()
	if !options.Gate.IsMemoryExhausted() && options.Backend.IsHotVideo(ctx, read.id, firstChunk, lastChunk) {
		return false
	}
	read.writeProblem(errNoMemory)
	return true
}

// refuseIfOverloaded answers the start of a view with 503 if the node lacks the cores.
func (read *videoRead) refuseIfOverloaded(ranges []byteRange) (isRefused bool) {
	if len(ranges) == 0 || ranges[0].start > 0 || read.request.ContinuesView || read.request.IsAdmitted || read.admitView(ranges[0]) {
		read.request.IsAdmitted = true
		return false
	}
	server := read.server
	server.metrics.countRequest(kindRead, http.StatusServiceUnavailable)
	server.metrics.overloadedReads.Inc()
	read.timing.err = errNoCores
	read.writer.WriteStatus(http.StatusServiceUnavailable)
	read.writeTraceFields()
	refusal := &server.refusal
	if read.request.NeedsEmptyRefusal {
		refusal = &emptyRefusal
	}
	for _, field := range refusal.fields {
		read.writer.WriteField(field[0], jitterField(field[0], field[1], errNoCores))
	}
	finishResponse(read.request, read.writer, refusal.body)
	return true
}

func (server *Server) admitUpload(sizeBytes int64) error {
	if server.options.Gate.HasMemoryShortage() {
		return errNoMemory
	}
	if !server.options.Gate.AdmitUpload(sizeBytes) {
		return errNoCores
	}
	return nil
}
