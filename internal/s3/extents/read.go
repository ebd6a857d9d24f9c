package extents

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	// firstChunkTimeout lets the client try a second node after one that stalls.
	firstChunkTimeout = 15 * time.Second
)

// Reader streams a range of an object. Every byte is verified against its extent's ID.
// It is not safe for concurrent use.
//
// A cached chunk pins a segment of 2 MiB, so a few hundred slow viewers could pin the whole cache. A Reader therefore
// copies the chunk before it waits for its consumer.
type Reader struct {
	// IsZeroCopy says that the destination of WriteTo calls UnpinChunk before it waits, and that it buffers less than
	// half a chunk. WriteTo then passes it cached chunks while its buffer is empty.
	IsZeroCopy bool

	store     *Store
	ctx       context.Context
	cancel    context.CancelFunc
	isCounted bool // in Store.downloads

	// The part of the range that is not opened yet starts at offset within extents.
	extents        []model.Extent
	offset         int64
	unopenedBytes  int64
	hasTakenExtent bool

	current   extentReader
	readAhead readAhead
}

// OpenRange returns once the first chunk of the range is verified. The range must be within extents.
func (s *Store) OpenRange(extents []model.Extent, offset, length int64) (*Reader, error) {
	r := &Reader{
		store:         s,
		extents:       extents,
		offset:        offset,
		unopenedBytes: length,
		isCounted:     length > videoid.ChunkBytes,
		readAhead:     readAhead{windowBytes: minWindowBytes},
	}
	if r.isCounted && !s.downloads.TryAcquire(1) {
		return nil, ErrBusy
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if length == 0 {
		return r, nil
	}
	timer := time.AfterFunc(firstChunkTimeout, r.cancel)
	defer timer.Stop()
	if err := r.fillBuffer(); err != nil {
		_ = r.Close() // Close never fails.
		return nil, err
	}
	return r, nil
}

// takeExtent removes the range's part within its first extent from the unopened range.
func (r *Reader) takeExtent() extentReader {
	for r.offset >= r.extents[0].SizeBytes {
		r.offset -= r.extents[0].SizeBytes
		r.extents = r.extents[1:]
	}
	length := min(r.unopenedBytes, r.extents[0].SizeBytes-r.offset)
	taken := extentReader{store: r.store, ctx: r.ctx, extent: r.extents[0], offset: r.offset, end: r.offset + length}
	taken.continuesView = r.hasTakenExtent
	r.hasTakenExtent = true
	r.offset += length
	r.unopenedBytes -= length
	return taken
}

// fillBuffer gives current unread bytes, or returns the error that ends the stream.
func (r *Reader) fillBuffer() error {
	if len(r.current.unread) > 0 || r.current.err != nil {
		return r.current.err
	}
	var startedAt time.Time
	mayGrowWindow := r.hasTakenExtent && r.unopenedBytes > 0
	if mayGrowWindow {
		startedAt = time.Now()
	}
	if r.current.offset < r.current.end {
		r.current.loadChunk()
	} else {
		r.advanceExtent()
	}
	if err := r.current.err; err != nil {
		if !errors.Is(err, io.EOF) && r.current.continuesView {
			r.store.truncationLog.Do(func() { r.store.logger.Warn("a download ends short of its range", "error", err) })
		}
		return err
	}
	if mayGrowWindow {
		r.readAhead.recordWait(time.Since(startedAt))
	}
	r.openExtentsAhead()
	return nil
}

func (r *Reader) advanceExtent() {
	r.current.releaseResources()
	switch {
	case len(r.readAhead.opened) > 0:
		r.current = r.takeOpenedExtent()
	case r.unopenedBytes > 0:
		r.current = r.takeExtent()
		r.current.loadFirstChunk()
	default:
		r.current = extentReader{err: io.EOF}
	}
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if err := r.fillBuffer(); err != nil {
		return 0, err
	}
	r.current.unpinChunk()
	byteCount := copy(buffer, r.current.unread)
	r.current.unread = r.current.unread[byteCount:]
	return byteCount, nil
}

// WriteTo implements io.WriterTo, which saves a copy of every byte.
func (r *Reader) WriteTo(destination io.Writer) (totalBytes int64, err error) {
	isFlushed := false
	for {
		if err := r.fillBuffer(); errors.Is(err, io.EOF) {
			return totalBytes, nil
		} else if err != nil {
			return totalBytes, err
		}
		if !r.IsZeroCopy || !isFlushed {
			r.current.unpinChunk()
		}
		byteCount, err := destination.Write(r.current.unread)
		isFlushed = byteCount == videoid.ChunkBytes
		r.current.unread = r.current.unread[byteCount:]
		totalBytes += int64(byteCount)
		if err != nil {
			return totalBytes, err
		}
	}
}

// FindChunk returns data as a chunk, if it is a suffix of a cached chunk that WriteTo is writing.
// The caller must not release it.
func (r *Reader) FindChunk(data []byte) (chunk cache.Chunk, isPinned bool) {
	chunk = r.current.chunk
	start := len(chunk.Data) - len(data)
	if !r.current.isPinned || len(data) == 0 || start < 0 || &chunk.Data[start] != &data[0] {
		return cache.Chunk{}, false
	}
	chunk.Data = data
	return chunk, true
}

// UnpinChunk invalidates the argument of the Write in progress, and returns a copy of its last byteCount bytes.
func (r *Reader) UnpinChunk(byteCount int) []byte {
	r.current.unpinChunk()
	return r.current.unread[len(r.current.unread)-byteCount:]
}

// SupportsBodyWriteTo makes fasthttp use WriteTo.
func (r *Reader) SupportsBodyWriteTo() bool { return true }

// Close stops the transfer. It is idempotent and always returns nil.
func (r *Reader) Close() error {
	r.current.releaseResources()
	r.current = extentReader{err: io.ErrClosedPipe}
	r.cancel()
	for len(r.readAhead.opened) > 0 {
		next := r.takeOpenedExtent()
		next.releaseResources()
	}
	if r.isCounted {
		r.store.downloads.Release(1)
		r.isCounted = false
	}
	return nil
}
