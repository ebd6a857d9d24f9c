package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// Reader streams a range of a video. Every byte that it returns is verified, and
// it returns io.EOF only at the end of the range. It is not safe for concurrent
// use; to interrupt a Read, cancel the context of Open.
type Reader struct {
	client   *Client
	id       videoid.ID
	ctx      context.Context
	cancel   context.CancelFunc
	failover *failover
	// getManifest waits for the verified manifest.
	getManifest func() (videoid.Manifest, error)

	// The range [offset, end) of the video has not been loaded yet.
	offset, end int64
	transfers   transferSet // the next chunk of each contains offset
	hasStalled  bool
	// continuesView says that a refusal would truncate what the caller has received.
	continuesView bool
	buffer        *chunkBuffer // backs unread
	unread        []byte       // verified, and not yet returned
	err           error        // returned once unread is empty
}

// Download writes a whole video to destination and returns the number of bytes
// written. After an error, those bytes are a verified prefix of the video.
func (c *Client) Download(ctx context.Context, id string, destination io.Writer) (int64, error) {
	reader, err := c.Open(ctx, id)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return reader.WriteTo(destination)
}

// Open is OpenRange for the whole video.
func (c *Client) Open(ctx context.Context, id string) (*Reader, error) {
	return c.OpenRange(ctx, id, 0, -1)
}

// OpenRange returns a reader of at most length bytes from offset; a negative
// length reads to the end. It returns once the first chunk is verified. The
// context covers all reads, and the caller must close the reader.
//
// Verification needs whole chunks, so the transfer is rounded outward to
// multiples of 256 KiB.
func (c *Client) OpenRange(ctx context.Context, id string, offset, length int64) (*Reader, error) {
	return c.openReader(ctx, id, nil, offset, length, false)
}

// ContinueRange is OpenRange for a caller that has already passed earlier bytes of the same view on, from another
// video or from a cache. An overloaded node, which refuses new views, delays this range instead.
func (c *Client) ContinueRange(ctx context.Context, id string, offset, length int64) (*Reader, error) {
	return c.openReader(ctx, id, nil, offset, length, true)
}

// openReader finds the route if that is nil.
func (c *Client) openReader(ctx context.Context, id string, route *endpointSet, offset, length int64, continuesView bool) (*Reader, error) {
	parsedID, err := parseID(id)
	if err != nil {
		return nil, err
	}
	r := &Reader{client: c, id: parsedID, offset: offset, end: parsedID.GetSizeBytes(), continuesView: continuesView}
	if offset < 0 || offset >= r.end || length == 0 {
		return nil, r.wrapError(fmt.Errorf("%w: length=%d sizeBytes=%d", ErrInvalidRange, length, r.end))
	}
	if length > 0 {
		r.end = offset + min(length, r.end-offset)
	}
	if route == nil {
		route = c.findRoute(ctx, parsedID, offset == 0)
	}
	if r.failover, err = c.newFailover(route); err != nil {
		return nil, r.wrapError(err)
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.getManifest = c.prefetchManifest(r.ctx, route, parsedID, continuesView)
	if err := r.fillBuffer(); err != nil {
		_ = r.Close() // Close never fails.
		return nil, err
	}
	return r, nil
}

// prefetchManifest starts to fetch the manifest, so that it costs no round trip
// of its own. The returned function waits for it.
func (c *Client) prefetchManifest(ctx context.Context, route *endpointSet, id videoid.ID, continuesView bool) func() (videoid.Manifest, error) {
	if id.GetManifestBytes() == 0 {
		return func() (videoid.Manifest, error) { return nil, nil }
	}
	getManifest := sync.OnceValues(func() (manifest videoid.Manifest, err error) {
		get := request{method: http.MethodGet, path: getVideoPath(id) + "/manifest", isHedged: true}
		if continuesView {
			get.header = http.Header{httputil.ContinuesViewField: {"1"}}
			get.handlerTime = c.options.StallTimeout // It grows with each attempt that stalls on a full link.
		}
		err = c.executeRequest(ctx, route, get, func(a *attempt) (err error) {
			if manifest, err = io.ReadAll(io.LimitReader(a, int64(id.GetManifestBytes())+1)); err != nil {
				return a.wrapError(err)
			}
			return wrapMismatch(a, id.VerifyManifest(manifest))
		})
		return manifest, err
	})
	go getManifest() //nolint:errcheck // The result is cached for the reader's call.
	return getManifest
}

func wrapMismatch(a *attempt, mismatch error) error {
	if mismatch == nil {
		return nil
	}
	return a.wrapError(fmt.Errorf("%w: %w", ErrCorrupt, mismatch))
}

// GetVideo returns the description of the whole video.
func (r *Reader) GetVideo() Video { return describeVideo(r.id) }

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if err := r.fillBuffer(); err != nil {
		return 0, err
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

// WriteTo implements io.WriterTo, which saves io.Copy a copy of every byte.
func (r *Reader) WriteTo(destination io.Writer) (totalBytes int64, err error) {
	for {
		if err := r.fillBuffer(); errors.Is(err, io.EOF) {
			return totalBytes, nil
		} else if err != nil {
			return totalBytes, err
		}
		byteCount, err := destination.Write(r.unread)
		totalBytes += int64(byteCount)
		if r.unread = r.unread[byteCount:]; err == nil && len(r.unread) > 0 {
			err = io.ErrShortWrite
		}
		if err != nil {
			return totalBytes, err
		}
	}
}

// Close stops the transfer. It is idempotent and always returns nil.
func (r *Reader) Close() error {
	r.transfers.stopAll()
	r.cancel()
	r.releaseBuffer()
	r.err = r.wrapError(fs.ErrClosed)
	return nil
}

// fillBuffer makes unread non-empty, or returns the error that ends the stream.
func (r *Reader) fillBuffer() error {
	for len(r.unread) == 0 {
		r.releaseBuffer()
		if r.err != nil {
			return r.err
		}
		if r.offset == r.end {
			return io.EOF
		}
		if err := r.loadChunk(); err != nil {
			if err = r.prepareRetry(err); err != nil {
				r.transfers.stopAll()
				r.err = r.wrapError(err)
			}
		}
	}
	return nil
}

// prepareRetry returns an error if the read must end. A read that has used all its attempts
// goes on if one of its stalled transfers was only waiting for a full link.
func (r *Reader) prepareRetry(failure error) error {
	if r.failover.followRedirect(failure) {
		return nil
	}
	r.hasStalled = r.hasStalled || errors.Is(failure, errStalled)
	err := r.failover.prepareRetry(r.ctx, failure)
	if err != nil && isRetryable(failure) && r.transfers.waitForStalled(r.ctx, r.client) {
		return nil
	}
	return cmp.Or(r.ctx.Err(), err)
}

// loadChunk receives and verifies the chunk that contains offset.
func (r *Reader) loadChunk() (err error) {
	index, lastIndex := int(r.offset/videoid.ChunkBytes), int((r.end-1)/videoid.ChunkBytes)
	if r.transfers.current == nil {
		if r.transfers.current, err = r.startTransfer(index, lastIndex); err != nil {
			return err
		}
	}
	if r.buffer, err = r.transfers.receiveChunk(r.client.options.StallTimeout); err != nil {
		return err
	}
	r.failover.index = r.transfers.current.endpointIndex
	manifest, err := r.getManifest()
	if err != nil {
		return permanentError{fmt.Errorf("fetch manifest: %w", err)}
	}
	chunk, start := r.buffer[:r.id.GetChunkBytes(index)], int64(index)*videoid.ChunkBytes
	if err := r.id.VerifyChunk(manifest, index, chunk); err != nil {
		defer r.transfers.stopAll()
		return wrapMismatch(r.transfers.current.attempt, err)
	}
	r.unread = chunk[r.offset-start : min(int64(len(chunk)), r.end-start)]
	r.offset += int64(len(r.unread))
	r.continuesView = true
	r.failover.recordProgress()
	return nil
}

func (r *Reader) releaseBuffer() {
	if r.buffer != nil {
		r.client.chunkBuffers.Put(r.buffer)
	}
	r.buffer, r.unread = nil, nil
}

func (r *Reader) wrapError(err error) error {
	return fmt.Errorf("read video %s: offset=%d: %w", r.id.GetLabel(), r.offset, err)
}
