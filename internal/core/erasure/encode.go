package erasure

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// maxFragmentCount is the number of bits in a selection.
const maxFragmentCount = 64

// Stripe accumulates selected fragments of one video, chunk by chunk.
type Stripe struct {
	// Fragments holds the payload of each selected fragment, and nil for the others.
	Fragments [][]byte
	// Checksums holds the CRC32C of the payload of every fragment, selected or not.
	Checksums []uint32
	// Heads holds the head of each selected fragment that has one after KeepHeads, and nil for the others.
	Heads [][]byte

	codec            *Codec
	id               videoid.ID
	needsStartShards bool
}

// ComputeChecksum returns the checksum that Stripe.Checksums holds for a fragment's payload.
func ComputeChecksum(payload []byte) uint32 { return updateChecksum(0, payload) }

func updateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), data)
}

// GetStripeBytes returns the memory that StartStripe needs for the fragments in selection.
func (codec *Codec) GetStripeBytes(id videoid.ID, selection uint64) int {
	return bits.OnesCount64(selection&(1<<codec.fragmentCount-1)) * int(codec.GetFragmentBytes(id))
}

// StartStripe returns an empty stripe that keeps the fragments whose bits are set in selection. They overwrite
// memory, which has GetStripeBytes.
func (codec *Codec) StartStripe(id videoid.ID, manifest videoid.Manifest, selection uint64, memory []byte) *Stripe {
	stripe := &Stripe{
		Fragments: make([][]byte, codec.fragmentCount),
		Checksums: make([]uint32, codec.fragmentCount),
		Heads:     make([][]byte, codec.fragmentCount),
		codec:     codec,
		id:        id,
	}
	manifestChecksum, fragmentBytes := ComputeChecksum(manifest), int(codec.GetFragmentBytes(id))
	for index := range stripe.Fragments {
		if stripe.Checksums[index] = manifestChecksum; selection&(1<<index) == 0 {
			continue
		}
		stripe.Fragments[index] = append(memory[:0:fragmentBytes], manifest...)
		memory = memory[fragmentBytes:]
	}
	return stripe
}

// AppendChunk encodes the next chunk, and proves the parity by decoding the chunk from it.
func (stripe *Stripe) AppendChunk(chunk []byte) error {
	codec := stripe.codec
	space, err := codec.encodeChunk(chunk)
	if err != nil {
		return err
	}
	defer codec.workspaces.Put(space)
	shardBytes := codec.getShardBytes(len(chunk))
	stripe.appendToHeads(chunk, space.shards)
	// The checksums precede the proof, so that no memory error can fall between the two unnoticed.
	for index, shard := range space.shards {
		stripe.Checksums[index] = updateChecksum(stripe.Checksums[index], shard[:shardBytes])
		if stripe.Fragments[index] != nil {
			stripe.Fragments[index] = append(stripe.Fragments[index], shard[:shardBytes]...)
		}
	}
	// A narrow stripe has more parity shards than one decode uses.
	for end := codec.fragmentCount; end > codec.dataCount; end -= codec.dataCount {
		if err := codec.proveShards(chunk, space, uint64(1)<<end-uint64(1)<<(end-codec.dataCount)); err != nil {
			return err
		}
	}
	return nil
}

// proveShards checks that the shards of encoded that are in pattern decode to chunk. It copies none of them.
func (codec *Codec) proveShards(chunk []byte, encoded *workspace, pattern uint64) error {
	shardBytes := codec.getShardBytes(len(chunk))
	decoded := codec.acquireWorkspace(shardBytes)
	defer codec.workspaces.Put(decoded)
	for index, shard := range decoded.shards {
		if decoded.shards[index] = shard[:0]; pattern&(1<<index) != 0 {
			decoded.shards[index] = encoded.shards[index]
		}
	}
	if err := codec.getEncoder(pattern).ReconstructData(decoded.shards); err != nil {
		return fmt.Errorf("prove parity: pattern=%b: %w", pattern, err)
	}
	for _, shard := range decoded.shards[:codec.dataCount] {
		length := min(shardBytes, len(chunk))
		if !bytes.Equal(shard[:length], chunk[:length]) {
			return fmt.Errorf("prove parity: pattern=%b: %w", pattern, videoid.ErrDigestMismatch)
		}
		chunk = chunk[length:]
	}
	return nil
}

// GetFingerprint returns a value that covers every fragment of the stripe.
func (stripe *Stripe) GetFingerprint() uint64 {
	checksums := make([]byte, 0, crc32.Size*maxFragmentCount)
	for _, checksum := range stripe.Checksums {
		checksums = binary.BigEndian.AppendUint32(checksums, checksum)
	}
	digest := videoid.ComputeDigest(checksums)
	return binary.BigEndian.Uint64(digest[:])
}
