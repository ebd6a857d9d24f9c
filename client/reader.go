package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"

	"github.com/coralreel/coralreel/internal/core/videoid"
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
	transfer    *transfer    // nil between attempts; else its next chunk contains offset
	buffer      *chunkBuffer // backs unread
	unread      []byte       // verified, and not yet returned
	err         error        // returned once unread is empty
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
	parsedID, err := parseID(id)
	if err != nil {
		return nil, err
	}
	r := &Reader{client: c, id: parsedID, offset: offset, end: parsedID.GetSizeBytes()}
	if offset < 0 || offset >= r.end || length == 0 {
		return nil, r.wrapError(fmt.Errorf("%w: length=%d sizeBytes=%d", ErrInvalidRange, length, r.end))
	}
	if length > 0 {
		r.end = offset + min(length, r.end-offset)
	}
	route := c.findRoute(ctx, parsedID, offset == 0)
	if r.failover, err = c.newFailover(route); err != nil {
		return nil, r.wrapError(err)
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.getManifest = c.prefetchManifest(r.ctx, route, parsedID)
	if err := r.fillBuffer(); err != nil {
		_ = r.Close() // Close never fails.
		return nil, err
	}
	return r, nil
}

// prefetchManifest starts to fetch the manifest, so that it costs no round trip
// of its own. The returned function waits for it.
func (c *Client) prefetchManifest(ctx context.Context, route *endpointSet, id videoid.ID) func() (videoid.Manifest, error) {
	if id.GetManifestBytes() == 0 {
		return func() (videoid.Manifest, error) { return nil, nil }
	}
	getManifest := sync.OnceValues(func() (manifest videoid.Manifest, err error) {
		get := request{method: http.MethodGet, path: getVideoPath(id) + "/manifest", isHedged: true}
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
	r.stopTransfer()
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
			r.stopTransfer()
			if err = r.failover.prepareRetry(r.ctx, err); err != nil {
				r.err = r.wrapError(err)
			}
		}
	}
	return nil
}

// loadChunk receives and verifies the chunk that contains offset.
func (r *Reader) loadChunk() (err error) {
	index := int(r.offset / videoid.ChunkBytes)
	if r.transfer == nil {
		if r.transfer, err = startTransfer(r.ctx, r.failover, r.id, index, int((r.end-1)/videoid.ChunkBytes)); err != nil {
			return err
		}
	}
	if r.buffer, err = r.transfer.receiveChunk(); err != nil {
		return err
	}
	manifest, err := r.getManifest()
	if err != nil {
		return permanentError{fmt.Errorf("fetch manifest: %w", err)}
	}
	chunk, start := r.buffer[:r.id.GetChunkBytes(index)], int64(index)*videoid.ChunkBytes
	if err := r.id.VerifyChunk(manifest, index, chunk); err != nil {
		return wrapMismatch(r.transfer.attempt, err)
	}
	r.unread = chunk[r.offset-start : min(int64(len(chunk)), r.end-start)]
	r.offset += int64(len(r.unread))
	r.failover.recordProgress()
	return nil
}

func (r *Reader) stopTransfer() {
	if r.transfer != nil {
		r.transfer.stop()
		r.transfer = nil
	}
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
