package rpc

import (
	"sync"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

const (
	smallBufferBytes = 32 << 10
	// largeBufferBytes holds a full batch with its TLS overhead.
	largeBufferBytes = 384 << 10
	// burstBufferBytes holds the responses that one batch of small rebuilds completes in one turn.
	burstBufferBytes = 1 << 20
)

// bufferPool supplies buffers to connections while they move bytes, so that idle ones hold none.
type bufferPool struct {
	small, large, burst, vectors sync.Pool
	bodies                       buffer.Pool
}

func (pool *bufferPool) getVector() *buffer.Vector {
	if vector, ok := pool.vectors.Get().(*buffer.Vector); ok {
		return vector
	}
	return &buffer.Vector{}
}

func (pool *bufferPool) putVector(vector *buffer.Vector) {
	if vector.Reset(); cap(vector.Fields) <= smallBufferBytes {
		pool.vectors.Put(vector)
	}
}

func (pool *bufferPool) getSmall() []byte {
	if storage, ok := pool.small.Get().(*[smallBufferBytes]byte); ok {
		return storage[:0]
	}
	return make([]byte, 0, smallBufferBytes)
}

func (pool *bufferPool) getLarge() []byte {
	if storage, ok := pool.large.Get().(*[largeBufferBytes]byte); ok {
		return storage[:0]
	}
	return make([]byte, 0, largeBufferBytes)
}

// growBuffer returns the bytes of storage in a buffer with room for byteCount more, and takes storage back if it is replaced.
func (pool *bufferPool) growBuffer(storage []byte, byteCount int) []byte {
	var grown []byte
	switch sizeBytes := len(storage) + byteCount; {
	case sizeBytes <= cap(storage):
		return storage
	case sizeBytes <= smallBufferBytes:
		grown = pool.getSmall()
	case sizeBytes <= largeBufferBytes:
		grown = pool.getLarge()
	case sizeBytes <= burstBufferBytes:
		grown = pool.getBurst()
	default:
		grown = make([]byte, 0, sizeBytes+sizeBytes/4)
	}
	grown = append(grown, storage...)
	pool.put(storage)
	return grown
}

func (pool *bufferPool) getBurst() []byte {
	if storage, ok := pool.burst.Get().(*[burstBufferBytes]byte); ok {
		return storage[:0]
	}
	return make([]byte, 0, burstBufferBytes)
}

// put takes back a buffer, unless append has replaced it with one of another size.
func (pool *bufferPool) put(storage []byte) {
	switch cap(storage) {
	case smallBufferBytes:
		pool.small.Put((*[smallBufferBytes]byte)(storage[:smallBufferBytes]))
	case burstBufferBytes:
		pool.burst.Put((*[burstBufferBytes]byte)(storage[:burstBufferBytes]))
	case largeBufferBytes:
		pool.large.Put((*[largeBufferBytes]byte)(storage[:largeBufferBytes]))
	}
}
