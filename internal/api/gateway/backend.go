package gateway

import (
	"context"
	"io"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// Stream reads the chunks of one range of one video.
type Stream = cache.Stream

// Backend stores and reads videos. It is given only authenticated IDs and is safe for concurrent use.
// An error that wraps videoid.ErrDeleted becomes 410; any other becomes 503, with its text as the detail.
type Backend interface {
	// GetCachedChunk returns a chunk from memory and never blocks. It misses for a deleted video.
	GetCachedChunk(id videoid.ID, index int) (cache.Chunk, bool)
	// OpenStream is cheap, and is called at the first chunk that GetCachedChunk misses. Read-ahead ends at
	// lastChunk. isStarted says that the response's header is written, so the read must not be refused.
	OpenStream(id videoid.ID, lastChunk int, isStarted bool) Stream
	// AdmitRange fails if the chunks from firstChunk to lastChunk are refused, or are known to be out of reach. It is
	// called before the header, for each range of several chunks that no stream has admitted, and is cheap if they are cached.
	// Its caller has no open Stream, because it can wait for the memory that streams hold.
	AdmitRange(ctx context.Context, id videoid.ID, firstChunk, lastChunk int) error
	// IsHotVideo reports whether a request for the chunks from firstChunk to lastChunk would need no cold read. It may
	// ask this region's nodes, for less than half a second.
	IsHotVideo(ctx context.Context, id videoid.ID, firstChunk, lastChunk int) bool
	// GetManifest returns the verified manifest, which is empty for a one-chunk video.
	GetManifest(ctx context.Context, id videoid.ID) (videoid.Manifest, error)
	// GetManifestForStartedView is GetManifest, but must not be refused.
	GetManifestForStartedView(ctx context.Context, id videoid.ID) (videoid.Manifest, error)
	// CheckVideo returns nil if the video is readable. It serves responses that have no video bytes.
	CheckVideo(ctx context.Context, id videoid.ID) error
	// VerifyVideo is CheckVideo, and also fails unless the disks deliver every byte of the video.
	VerifyVideo(ctx context.Context, id videoid.ID) error
	// RecordRead is called with the offsets of the bytes that a viewer has read of a range, when that ends. It is cheap.
	RecordRead(id videoid.ID, start, end int64)
	// Upload reads body to io.EOF and returns once the video is durable.
	// Any other error of body publishes nothing and is returned wrapped.
	Upload(ctx context.Context, body io.Reader, mediaType videoid.MediaType) (videoid.ID, error)
	// Delete returns once the tombstone is durable.
	Delete(ctx context.Context, id videoid.ID) error
	// CheckHealth returns why a load balancer must not send requests to this node, or nil.
	CheckHealth() error
}
