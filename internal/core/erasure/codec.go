package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// vectorBytes is the widest SIMD register. The library codes any remainder byte by byte, which
	// costs more than the rest of a small shard, so shards are padded to a multiple while in memory.
	vectorBytes = 64
	// maxPatternCount bounds the library's cache of inverted matrices, which never evicts.
	maxPatternCount = 256
)

// Codec encodes and decodes the stripes of one width. It is safe for concurrent use.
type Codec struct {
	dataCount     int
	fragmentCount int
	workspaces    sync.Pool

	mutex    sync.Mutex
	encoder  reedsolomon.Encoder
	patterns map[uint64]struct{} // The sets of present fragments that encoder has decoded from.
}

// workspace holds one padded shard per fragment.
type workspace struct {
	buffer []byte
	shards [][]byte
}

// NewCodec returns the codec for width fragments per region. It panics on a width that no valid
// cluster map has.
func NewCodec(width int) *Codec {
	codec := newLayout(width)
	codec.resetEncoder()
	codec.workspaces.New = func() any {
		maxShardBytes := padToVector(codec.getShardBytes(videoid.ChunkBytes))
		return &workspace{buffer: make([]byte, codec.fragmentCount*maxShardBytes), shards: make([][]byte, codec.fragmentCount)}
	}
	return codec
}

// newLayout returns a codec that computes sizes and offsets only.
func newLayout(width int) *Codec { return &Codec{dataCount: 2*width - 3, fragmentCount: 3 * width} }

func (codec *Codec) resetEncoder() {
	encoder, err := reedsolomon.New(codec.dataCount, codec.fragmentCount-codec.dataCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("create codec: dataCount=%d fragmentCount=%d: %v", codec.dataCount, codec.fragmentCount, err))
	}
	codec.encoder, codec.patterns = encoder, map[uint64]struct{}{}
}

// getEncoder returns an encoder for decoding from the fragments in pattern.
func (codec *Codec) getEncoder(pattern uint64) reedsolomon.Encoder {
	codec.mutex.Lock()
	defer codec.mutex.Unlock()
	if len(codec.patterns) >= maxPatternCount {
		codec.resetEncoder()
	}
	codec.patterns[pattern] = struct{}{}
	return codec.encoder
}

// acquireWorkspace returns shards of shardBytes plus padding, with arbitrary content. The code works on each
// byte position alone, so the padding never affects the other bytes.
func (codec *Codec) acquireWorkspace(shardBytes int) *workspace {
	space := codec.workspaces.Get().(*workspace)
	paddedBytes := padToVector(shardBytes)
	for index := range space.shards {
		space.shards[index] = space.buffer[index*paddedBytes : (index+1)*paddedBytes : (index+1)*paddedBytes]
	}
	return space
}

// encodeChunk returns a workspace with every shard of chunk. A data shard is a part of chunk, with the start of the
// next one as its padding, unless chunk ends before that.
func (codec *Codec) encodeChunk(chunk []byte) (*workspace, error) {
	shardBytes := codec.getShardBytes(len(chunk))
	space := codec.acquireWorkspace(shardBytes)
	for index, shard := range space.shards[:codec.dataCount] {
		if len(chunk) >= len(shard) {
			space.shards[index] = chunk[:len(shard)]
		} else {
			clear(shard[copy(shard, chunk):])
		}
		chunk = chunk[min(shardBytes, len(chunk)):]
	}
	if err := codec.getEncoder(0).Encode(space.shards); err != nil {
		return nil, fmt.Errorf("encode chunk: shardBytes=%d: %w", shardBytes, err)
	}
	return space, nil
}

func padToVector(sizeBytes int) int { return (sizeBytes + vectorBytes - 1) / vectorBytes * vectorBytes }
