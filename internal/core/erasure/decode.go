package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// maxSubsetCount bounds the search for fragments that decode correctly. With a region and one more
// fragment missing and one fragment wrong, one subset in nine is correct.
const maxSubsetCount = 256

// minInPlaceShardBytes is the size from which a copy costs more than coding a shard without its padding.
const minInPlaceShardBytes = 8 << 10

// ErrTooFewFragments reports that fewer fragments are present than the stripe has data fragments.
var ErrTooFewFragments = errors.New("too few fragments")

// BadShard names a shard that differs from the encoding of the verified chunk.
type BadShard struct {
	Fragment       int
	Chunk          int
	ExpectedDigest videoid.Digest
}

// Decode fills chunks, which have the lengths of those from firstChunk on, and verifies them. shards[i] is the
// GetShardRange of fragment i, or nil. If the first data-count fragments do not verify, it searches the others,
// and reports the bad shards.
func (codec *Codec) Decode(id videoid.ID, manifest videoid.Manifest, firstChunk int, chunks, shards [][]byte) ([]BadShard, error) {
	present := codec.listPresent(id, firstChunk, len(chunks), shards)
	if len(present) < codec.dataCount {
		return nil, fmt.Errorf("decode: fragmentCount=%d requiredCount=%d: %w", len(present), codec.dataCount, ErrTooFewFragments)
	}
	var badShards []BadShard
	for position, chunk := range chunks {
		chunkIndex := firstChunk + position
		offset := position * codec.getShardBytes(videoid.ChunkBytes)
		attemptCount, err := codec.searchSubsets(present, func(pattern uint64) error {
			if err := codec.decodeChunk(chunk, shards, offset, pattern); err != nil {
				return err
			}
			return id.VerifyChunk(manifest, chunkIndex, chunk)
		})
		if err != nil {
			return nil, err
		}
		if attemptCount > 1 {
			badShards = append(badShards, codec.findBadShards(chunk, chunkIndex, shards, offset, present)...)
		}
	}
	return badShards, nil
}

// decodeChunk fills chunk from the shards in pattern. The shard of fragment i starts at shards[i][offset].
// Large shards are read where they are, and the missing ones are computed straight into chunk.
func (codec *Codec) decodeChunk(chunk []byte, shards [][]byte, offset int, pattern uint64) error {
	shardBytes := codec.getShardBytes(len(chunk))
	space, isInPlace := codec.acquireWorkspace(shardBytes), shardBytes >= minInPlaceShardBytes
	defer codec.workspaces.Put(space)
	var placed uint64 // The data shards that lie in chunk.
	for index := range space.shards {
		switch start, isPresent := index*shardBytes, pattern&(1<<index) != 0; {
		case isPresent && isInPlace:
			space.shards[index] = shards[index][offset : offset+shardBytes]
		case isPresent:
			copy(space.shards[index], shards[index][offset:offset+shardBytes])
		case isInPlace && start+shardBytes <= len(chunk):
			space.shards[index], placed = chunk[start:start:start+shardBytes], placed|1<<index
		default:
			space.shards[index] = space.shards[index][:0]
		}
	}
	if err := codec.getEncoder(pattern).ReconstructData(space.shards); err != nil {
		return fmt.Errorf("decode chunk: pattern=%b: %w", pattern, err)
	}
	for index := 0; index*shardBytes < len(chunk); index++ {
		if placed&(1<<index) == 0 {
			copy(chunk[index*shardBytes:], space.shards[index][:shardBytes])
		}
	}
	return nil
}

// FindBadShards compares shards, as passed to Decode, with the encoding of the verified chunks from firstChunk.
func (codec *Codec) FindBadShards(id videoid.ID, firstChunk int, chunks, shards [][]byte) (badShards []BadShard) {
	present := codec.listPresent(id, firstChunk, len(chunks), shards)
	for position, chunk := range chunks {
		offset := position * codec.getShardBytes(videoid.ChunkBytes)
		badShards = append(badShards, codec.findBadShards(chunk, firstChunk+position, shards, offset, present)...)
	}
	return badShards
}

// listPresent returns the indexes of the shard ranges that have the length of chunkCount chunks.
func (codec *Codec) listPresent(id videoid.ID, firstChunk, chunkCount int, shards [][]byte) []int {
	_, rangeBytes := codec.GetShardRange(id, firstChunk, chunkCount)
	present := make([]int, 0, codec.fragmentCount)
	for index, shardRange := range shards {
		if int64(len(shardRange)) == rangeBytes {
			present = append(present, index)
		}
	}
	return present
}

// searchSubsets permutes present until decode accepts its first data-count fragments.
func (codec *Codec) searchSubsets(present []int, decode func(pattern uint64) error) (attemptCount int, err error) {
	for attemptCount = 1; ; attemptCount++ {
		var pattern uint64
		for _, index := range present[:codec.dataCount] {
			pattern |= 1 << index
		}
		if err = decode(pattern); err == nil || len(present) == codec.dataCount || attemptCount == maxSubsetCount {
			return attemptCount, err
		}
		rand.New(rand.NewPCG(pattern, uint64(attemptCount))).Shuffle(len(present), func(left, right int) {
			present[left], present[right] = present[right], present[left]
		})
	}
}

func (codec *Codec) findBadShards(chunk []byte, chunkIndex int, shards [][]byte, offset int, present []int) []BadShard {
	space, err := codec.encodeChunk(chunk)
	if err != nil {
		return nil
	}
	defer codec.workspaces.Put(space)
	shardBytes := codec.getShardBytes(len(chunk))
	var badShards []BadShard
	for _, index := range present {
		if expectedShard := space.shards[index][:shardBytes]; !bytes.Equal(expectedShard, shards[index][offset:offset+shardBytes]) {
			badShards = append(badShards, BadShard{Fragment: index, Chunk: chunkIndex, ExpectedDigest: videoid.ComputeDigest(expectedShard)})
		}
	}
	return badShards
}
