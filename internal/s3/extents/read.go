package extents

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index"
)

const (
	// readAheadBytes is the distance from the end of an extent at which the next one is opened.
	readAheadBytes = 1 << 20
	// firstChunkTimeout lets the client try a second node after one that stalls.
	firstChunkTimeout = 15 * time.Second
)

// Reader streams a range of an object. Every byte is verified against its extent's ID.
// It is not safe for concurrent use.
type Reader struct {
	store     *Store
	ctx       context.Context
	cancel    context.CancelFunc
	isCounted bool // in Store.downloads

	// The part of the range that is not opened yet starts at offset within extents.
	extents       []index.Extent
	offset        int64
	unopenedBytes int64

	current openedExtent
	next    chan openedExtent // nil unless the next extent is being opened
}

type openedExtent struct {
	body        io.ReadCloser // nil if err is set
	unreadBytes int64
	err         error
}

// OpenRange returns once the first chunk of the range is verified. The range must be within extents.
func (s *Store) OpenRange(extents []index.Extent, offset, length int64) (*Reader, error) {
	r := &Reader{
		store:         s,
		extents:       extents,
		offset:        offset,
		unopenedBytes: length,
		isCounted:     length > videoid.ChunkBytes,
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
	if err := r.advanceExtent(); err != nil {
		_ = r.Close() // Close never fails.
		return nil, err
	}
	return r, nil
}

// takeExtent removes the range's part within its first extent from the unopened range, and returns a function
// that opens that part on any goroutine.
func (r *Reader) takeExtent() func() openedExtent {
	for r.offset >= r.extents[0].SizeBytes {
		r.offset -= r.extents[0].SizeBytes
		r.extents = r.extents[1:]
	}
	extent := r.extents[0]
	offset := r.offset
	length := min(r.unopenedBytes, extent.SizeBytes-offset)
	r.offset += length
	r.unopenedBytes -= length
	return func() openedExtent {
		if extent.VideoID == "" {
			return openedExtent{
				body:        io.NopCloser(bytes.NewReader(extent.Inline[offset : offset+length])),
				unreadBytes: length,
			}
		}
		body, err := r.store.client.OpenRange(r.ctx, extent.VideoID, offset, length)
		if err != nil {
			return openedExtent{err: err}
		}
		return openedExtent{body: body, unreadBytes: length}
	}
}

// advanceExtent gives current unread bytes, or returns the error that ends the stream.
func (r *Reader) advanceExtent() error {
	if r.current.unreadBytes > 0 || r.current.err != nil {
		return r.current.err
	}
	r.current.closeBody()
	switch {
	case r.next != nil:
		r.current = <-r.next
		r.next = nil
	case r.unopenedBytes > 0:
		r.current = r.takeExtent()()
	default:
		r.current = openedExtent{err: io.EOF}
	}
	return r.current.err
}

// recordProgress counts bytes of the current extent as read, and opens the next extent once that is due.
func (r *Reader) recordProgress(byteCount int) {
	r.current.unreadBytes -= int64(byteCount)
	if r.current.unreadBytes <= readAheadBytes && r.next == nil && r.unopenedBytes > 0 {
		openExtent := r.takeExtent()
		next := make(chan openedExtent, 1)
		r.next = next
		go func() { next <- openExtent() }()
	}
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if err := r.advanceExtent(); err != nil {
		return 0, err
	}
	byteCount, err := r.current.body.Read(buffer) // Neither kind of body returns io.EOF together with bytes.
	r.recordProgress(byteCount)
	return byteCount, err
}

// WriteTo implements io.WriterTo, which saves a copy of every byte.
func (r *Reader) WriteTo(destination io.Writer) (totalBytes int64, err error) {
	for r.current.unreadBytes > 0 || r.next != nil || r.unopenedBytes > 0 {
		if err := r.advanceExtent(); err != nil {
			return totalBytes, err
		}
		byteCount, err := io.Copy(progressWriter{r, destination}, r.current.body)
		totalBytes += byteCount
		if err != nil {
			return totalBytes, err
		}
	}
	return totalBytes, nil
}

// SupportsBodyWriteTo makes fasthttp use WriteTo.
func (r *Reader) SupportsBodyWriteTo() bool { return true }

// Close stops the transfer. It is idempotent and always returns nil.
func (r *Reader) Close() error {
	r.current.closeBody()
	r.current = openedExtent{err: io.ErrClosedPipe}
	r.cancel()
	if r.next != nil {
		(<-r.next).closeBody()
		r.next = nil
	}
	if r.isCounted {
		r.store.downloads.Release(1)
		r.isCounted = false
	}
	return nil
}

func (e openedExtent) closeBody() {
	if e.body != nil {
		_ = e.body.Close() // Neither kind of body fails to close.
	}
}

type progressWriter struct {
	reader      *Reader
	destination io.Writer
}

func (w progressWriter) Write(chunk []byte) (int, error) {
	w.reader.recordProgress(len(chunk))
	return w.destination.Write(chunk)
}
