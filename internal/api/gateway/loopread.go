package gateway

import (
	"context"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// serveReadOnLoop answers a GET of one short range of a cached chunk, or of a video's first chunk.
func (server *Server) serveReadOnLoop(
	loop *eventloop.Loop, request *httpserver.ReadRequest, writer *httpserver.ResponseWriter,
) httpserver.ReadOutcome {
	if request.IsHealthCheck {
		server.serveHealth(request, writer)
		return httpserver.ReadAnswered
	}
	read := videoRead{server: server, request: request, writer: writer}
	if request.IsHead || read.authenticateName() != nil {
		return httpserver.ReadDeclined
	}
	read.tag = read.id.ComputeEntityTag()
	var rangeStorage [1]byteRange
	status, ranges, err := planRead(rangeStorage[:0], request, &read.tag, read.id.GetSizeBytes())
	if isAnswered := read.redirectIfUncached(ranges) || read.refuseIfOverloaded(ranges); isAnswered {
		return httpserver.ReadAnswered
	}
	if err != nil || len(ranges) != 1 || ranges[0].end-ranges[0].start > httpserver.MaxLoopBodyBytes || read.mayLackMemory(ranges) {
		return httpserver.ReadDeclined
	}
	index, lastChunk := ranges[0].getChunkIndexes()
	if index != lastChunk {
		return httpserver.ReadDeclined
	}
	chunk, isCached := server.options.Backend.GetCachedChunk(read.id, index)
	if isCached {
		_ = read.sendBody(context.Background(), status, ranges, chunk, nil) // The writer keeps its error.
		return httpserver.ReadAnswered
	}
	if index > 0 || request.ContinuesView || request.IsBatch || server.options.StartRead == nil {
		return httpserver.ReadDeclined
	}
	server.options.StartRead(loop, read.id, &suspendedRead{videoRead: read, status: status, part: ranges[0]})
	return httpserver.ReadSuspended
}

// suspendedRead is a cache miss that waits without a goroutine.
type suspendedRead struct {
	videoRead
	status int
	part   byteRange
	traced tracedContext
}

// HandleChunk implements read.ChunkReceiver.
func (read *suspendedRead) HandleChunk(loop *eventloop.Loop, chunk cache.Chunk, trace *readtrace.Trace, err error) {
	read.hasMissed = true
	read.traced = tracedContext{Context: context.Background(), trace: *trace}
	read.timing.traced = &read.traced
	read.writer.ResumeRead(loop, func() {
		_ = read.sendBody(&read.traced, read.status, []byteRange{read.part}, chunk, err) // The writer keeps its error.
	})
}
