package protocol

import (
	"cmp"
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

const (
	// maxBatchBytes is the plaintext that one system call sends. crypto/tls would make one per record of 16 KiB.
	maxBatchBytes = 256 << 10
	// batchOverheadBytes suffices for the headers and tags of a batch's records.
	batchOverheadBytes = 2 << 10
)

// tlsListener encrypts the connections of a timeoutListener.
type tlsListener struct {
	net.Listener
	config  *tls.Config
	buffers *buffer.Pool
}

func (l tlsListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	records := &recordBatcher{Conn: connection}
	return &tlsConnection{Conn: tls.Server(records, l.config), records: records, buffers: l.buffers}, nil
}

// tlsConnection sends the records of a write in batches. Only one goroutine may call Write.
type tlsConnection struct {
	*tls.Conn
	records *recordBatcher
	buffers *buffer.Pool
}

func (c *tlsConnection) Write(data []byte) (totalBytes int, err error) {
	// The handshake waits for the answers to its records, so they cannot be part of a batch.
	if err := c.Handshake(); err != nil {
		return 0, err
	}
	batch := c.buffers.Get(min(len(data), maxBatchBytes) + batchOverheadBytes)
	defer batch.Release()
	for plaintext := range slices.Chunk(data, maxBatchBytes) {
		c.records.startBatch(batch.Bytes()[:0])
		_, err := c.Conn.Write(plaintext)
		if err := cmp.Or(err, c.records.sendBatch()); err != nil {
			return totalBytes, err
		}
		totalBytes += len(plaintext)
	}
	return totalBytes, nil
}

// recordBatcher is the transport of a tlsConnection, whose Close may write an alert from another goroutine.
type recordBatcher struct {
	net.Conn
	mutex sync.Mutex
	batch []byte // nil except between startBatch and sendBatch
	// err is set while a batch is being sent, and after it has failed, because a record would then break the stream.
	err error
}

func (b *recordBatcher) Write(record []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.err != nil:
		return 0, b.err
	case b.batch == nil:
		return b.Conn.Write(record)
	default:
		b.batch = append(b.batch, record...)
		return len(record), nil
	}
}

func (b *recordBatcher) startBatch(emptyBatch []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batch = emptyBatch
}

// sendBatch holds no lock while it waits for the client, so that Close does not wait.
func (b *recordBatcher) sendBatch() error {
	b.mutex.Lock()
	batch, err := b.batch, b.err
	b.batch, b.err = nil, net.ErrClosed
	b.mutex.Unlock()
	if err == nil {
		_, err = b.Conn.Write(batch)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.err = err
	return err
}
