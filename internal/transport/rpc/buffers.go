package rpc

import "sync"

const (
	smallBufferBytes = 32 << 10
	// largeBufferBytes holds a full batch with its TLS overhead.
	largeBufferBytes = 384 << 10
)

// bufferPool supplies buffers to connections while they move bytes, so that idle ones hold none.
type bufferPool struct{ small, large sync.Pool }

func (pool *bufferPool) getSmall() []byte {
	if buffer, ok := pool.small.Get().(*[smallBufferBytes]byte); ok {
		return buffer[:0]
	}
	return make([]byte, 0, smallBufferBytes)
}

func (pool *bufferPool) getLarge() []byte {
	if buffer, ok := pool.large.Get().(*[largeBufferBytes]byte); ok {
		return buffer[:0]
	}
	return make([]byte, 0, largeBufferBytes)
}

// put takes back a buffer, unless append has replaced it with one of another size.
func (pool *bufferPool) put(buffer []byte) {
	switch cap(buffer) {
	case smallBufferBytes:
		pool.small.Put((*[smallBufferBytes]byte)(buffer[:smallBufferBytes]))
	case largeBufferBytes:
		pool.large.Put((*[largeBufferBytes]byte)(buffer[:largeBufferBytes]))
	}
}
