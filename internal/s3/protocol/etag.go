package protocol

import (
	"crypto/md5"
	"hash"
	"sync"

	"github.com/versity/versitygw/backend"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// minConcurrentHashBytes is the size of a write from which MD5 takes much longer than the start of a goroutine.
const minConcurrentHashBytes = 64 << 10

// etagWriter computes MD5, which is half of the work per byte of an upload, while the caller reads the next bytes.
type etagWriter struct {
	digest  hash.Hash
	buffers *buffer.Pool
	hashing sync.WaitGroup
}

func newETagWriter(buffers *buffer.Pool) *etagWriter {
	return &etagWriter{digest: md5.New(), buffers: buffers}
}

func (w *etagWriter) Write(data []byte) (int, error) {
	if len(data) < minConcurrentHashBytes {
		w.hashing.Wait()
		return w.digest.Write(data)
	}
	pending := w.buffers.Get(len(data))
	copy(pending.Bytes(), data)
	w.hashing.Wait()
	w.hashing.Go(func() {
		w.digest.Write(pending.Bytes())
		pending.Release()
	})
	return len(data), nil
}

func (w *etagWriter) getETag() string {
	w.hashing.Wait()
	return backend.GenerateEtag(w.digest)
}
