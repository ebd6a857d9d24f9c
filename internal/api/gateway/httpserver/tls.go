package httpserver

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	// recordBytes is the payload of a full TLS record.
	recordBytes = 16 << 10
	// maxRecordOverheadBytes covers the header, the nonce, the MAC and the padding of any cipher suite.
	maxRecordOverheadBytes = 128
	// maxBatchBytes bounds the payload that shares a system call, and so the backlog of a stalled client.
	maxBatchBytes = 256 << 10
	// batchBudgetBytes bounds the batches and backlogs of all connections together, beyond one record each.
	batchBudgetBytes = 128 << 20
	// batchGrowthDivisor limits a batch to this fraction of what the client has accepted since it last stalled.
	batchGrowthDivisor = 8
	// maxBacklogBytes exceeds every batch. Only TLS messages that the client triggers while it reads nothing can reach it.
	maxBacklogBytes = 1 << 20
)

var errBacklogFull = errors.New("the client triggers TLS messages, but reads none")

// tlsSender is the sender of a TLS connection. It encrypts several records for each system call.
type tlsSender struct {
	server          *Server
	stream          *tls.Conn
	records         recordConn
	bytesSinceStall int
	reservedBytes   int64 // of Server.batchBudget, until the batch and its backlog are sent
}

func newTLSSender(server *Server, records recordConn) *tlsSender {
	sender := &tlsSender{server: server, records: records}
	sender.stream = tls.Server(&sender.records, server.options.TLSConfig)
	return sender
}

func (sender *tlsSender) send(text []byte, chunk cache.Chunk, start, end int) (textBytes, chunkBytes int, err error) {
	data, startedAt := chunk.Data[start:end], time.Now()
	for err = sender.flushBacklog(); err == nil && textBytes+chunkBytes < len(text)+len(data); {
		if chunkBytes > 0 && time.Since(startedAt) > sender.server.options.Timeouts.Stall {
			return textBytes, chunkBytes, ErrStalled
		}
		recordCount := 1 + sender.bytesSinceStall/batchGrowthDivisor/recordBytes
		batch := data[chunkBytes:][:min(len(data)-chunkBytes, recordCount*recordBytes, maxBatchBytes)]
		batch = batch[:sender.reserveBatch(len(batch))]
		if err = sender.sendBatch(text[textBytes:], batch); err == nil {
			sender.releaseBudget()
		}
		textBytes, chunkBytes = len(text), chunkBytes+len(batch)
		sender.bytesSinceStall += len(batch)
	}
	return textBytes, chunkBytes, err
}

// reserveBatch returns sizeBytes, or the size of one record if the budget is exhausted.
func (sender *tlsSender) reserveBatch(sizeBytes int) int {
	if sizeBytes <= recordBytes || !sender.server.batchBudget.TryAcquire(int64(sizeBytes)) {
		return min(sizeBytes, recordBytes)
	}
	sender.reservedBytes = int64(sizeBytes)
	return sizeBytes
}

func (sender *tlsSender) releaseBudget() {
	if sender.reservedBytes > 0 {
		sender.server.batchBudget.Release(sender.reservedBytes)
		sender.reservedBytes = 0
	}
}

func (sender *tlsSender) flushBacklog() error {
	err := sender.records.flushBacklog()
	if err == nil {
		sender.releaseBudget()
	}
	return err
}

// sendBatch accepts all of text and data. After ErrStalled, their rest is in the backlog.
func (sender *tlsSender) sendBatch(text, data []byte) (err error) {
	sizeBytes := len(text) + len(data)
	storage := sender.server.buffers.Get(sizeBytes + (2+sizeBytes/recordBytes)*maxRecordOverheadBytes)
	defer storage.Release()
	sender.records.batch = storage.Bytes()[:0]
	if len(text) > 0 {
		_, err = sender.stream.Write(text)
	}
	if len(data) > 0 && err == nil {
		_, err = sender.stream.Write(data)
	}
	encrypted := sender.records.batch
	if sender.records.batch = nil; err != nil {
		return err
	}
	return sender.records.sendRecords(encrypted)
}

func (sender *tlsSender) waitWritable() error {
	sender.bytesSinceStall = 0
	for {
		if err := sender.records.output.waitWritable(); err != nil {
			return err
		}
		if err := sender.flushBacklog(); !errors.Is(err, ErrStalled) {
			return err
		}
	}
}

// recordConn is the connection below TLS. It keeps the records that a stalled client has not accepted,
// and reports them as written, because a TLS connection is unusable after a write timeout.
type recordConn struct {
	net.Conn   // only for deadlines and addresses
	input      io.Reader
	output     sender
	beforeRead func()
	batch      []byte // collects the records of a sendBatch, and is nil outside one
	backlog    []byte
}

func (records *recordConn) Read(buffer []byte) (int, error) {
	records.beforeRead()
	return records.input.Read(buffer)
}

func (records *recordConn) Write(data []byte) (int, error) {
	switch {
	case records.batch != nil:
		records.batch = append(records.batch, data...)
	case len(records.backlog) > maxBacklogBytes:
		return 0, errBacklogFull
	case len(records.backlog) > 0:
		records.backlog = append(records.backlog, data...)
	default:
		if err := records.sendRecords(data); err != nil && !errors.Is(err, ErrStalled) {
			return 0, err
		}
	}
	return len(data), nil
}

// sendRecords needs an empty backlog.
func (records *recordConn) sendRecords(data []byte) error {
	byteCount, _, err := records.output.send(data, cache.Chunk{}, 0, 0)
	records.backlog = append(records.backlog, data[byteCount:]...)
	return err
}

func (records *recordConn) flushBacklog() error {
	if len(records.backlog) == 0 {
		return nil
	}
	byteCount, _, err := records.output.send(records.backlog, cache.Chunk{}, 0, 0)
	if records.backlog = records.backlog[byteCount:]; err == nil {
		records.backlog = nil
	}
	return err
}
