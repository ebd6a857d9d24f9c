package httpserver

import (
	"github.com/coralreel/coralreel/internal/core/prefetch"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// typicalHeaderBytes covers the header of a response with video bytes.
const typicalHeaderBytes = 448

// PrepareBatch implements eventloop.BatchHandler. It buffers the input of idle connections, and loads the memory that
// their responses will need. Each step is a loop of its own, so that the cache misses of all connections overlap.
func (connection *connection) PrepareBatch(handlers []eventloop.SocketHandler) {
	connection.server.prepareBatch(handlers)
}

func (server *Server) prepareBatch(handlers []eventloop.SocketHandler) {
	batch := make([]*connection, 0, eventloop.MaxBatchLength)
	for _, handler := range handlers {
		if member, isConnection := handler.(*connection); isConnection && !member.isBusy {
			prefetch.LoadValue(member)
			batch = append(batch, member)
		}
	}
	for _, member := range batch {
		prefetch.LoadValue(member.reader)
		prefetch.LoadBytes(member.writer.text[:min(cap(member.writer.text), typicalHeaderBytes)])
	}
	hashes := make([]uint64, 0, eventloop.MaxBatchLength)
	for _, member := range batch {
		if hash, isRead := member.peekVideoHash(); isRead {
			hashes = append(hashes, hash)
		}
	}
	if server.options.Cache != nil {
		server.options.Cache.PrefetchFirstChunks(hashes)
	}
}

// peekVideoHash consumes no input. It ignores an error, because the next read of the connection fails too.
func (connection *connection) peekVideoHash() (hash uint64, isRead bool) {
	connection.socket.isOnLoop = true
	_, _ = connection.reader.Peek(1)
	buffered, _ := connection.reader.Peek(connection.reader.Buffered())
	path, _ := cutPrefix(buffered, "GET ")
	name, _ := cutPrefix(path, connection.server.options.ReadPrefix)
	return videoid.PeekHash(name)
}
