package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func encodeVideo(t interface{ Fatal(...any) }, codec *Codec, id videoid.ID, video []byte) (*Stripe, videoid.Manifest) {
	manifest, _ := videoid.ComputeManifest(video)
	selection := uint64(1)<<codec.fragmentCount - 1
	stripe := codec.StartStripe(id, manifest, selection, bytes.Repeat([]byte{0xff}, codec.GetStripeBytes(id, selection)))
	for chunk := range slices.Chunk(video, videoid.ChunkBytes) {
		if err := stripe.AppendChunk(chunk); err != nil {
			t.Fatal(err)
		}
	}
	return stripe, manifest
}

func selectShards(codec *Codec, stripe *Stripe, id videoid.ID, firstChunk, chunkCount int, fragments []int) [][]byte {
	offset, length := codec.GetShardRange(id, firstChunk, chunkCount)
	shards := make([][]byte, codec.fragmentCount)
	for _, fragment := range fragments {
		shards[fragment] = bytes.Clone(stripe.Fragments[fragment][offset : offset+length])
	}
	return shards
}

func decodeRange(codec *Codec, id videoid.ID, manifest videoid.Manifest, first, count int, shards [][]byte) ([][]byte, []BadShard, error) {
	var chunks [][]byte
	for index := first; index < first+count; index++ {
		chunks = append(chunks, bytes.Repeat([]byte{0xff}, id.GetChunkBytes(index)))
	}
	badShards, err := codec.Decode(id, manifest, first, chunks, shards)
	return chunks, badShards, err
}

func listIndexes(first, end int) (indexes []int) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestAnyDataCountFragmentsDecodeAnyRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codec := NewCodec(rapid.SampledFrom([]int{3, 4, 6, 9, 12, 21}).Draw(t, "width"))
		sizeBytes := rapid.IntRange(0, 2).Draw(t, "fullChunkCount")*videoid.ChunkBytes + rapid.IntRange(1, videoid.ChunkBytes).Draw(t, "lastChunkBytes")
		id, video := videotest.GenerateVideo(rapid.Uint64().Draw(t, "seed"), 0, sizeBytes)
		stripe, manifest := encodeVideo(t, codec, id, video)
		for index, fragment := range stripe.Fragments {
			if int64(len(fragment)) != codec.GetFragmentBytes(id) || ComputeChecksum(fragment) != stripe.Checksums[index] {
				t.Fatalf("fragment=%d: sizeBytes=%d expectedBytes=%d, or a wrong checksum", index, len(fragment), codec.GetFragmentBytes(id))
			}
		}
		firstChunk := rapid.IntRange(0, id.GetChunkCount()-1).Draw(t, "firstChunk")
		chunkCount := rapid.IntRange(1, id.GetChunkCount()-firstChunk).Draw(t, "chunkCount")
		fragments := rapid.Permutation(listIndexes(0, codec.fragmentCount)).Draw(t, "fragments")[:codec.dataCount]
		chunks, badShards, err := decodeRange(codec, id, manifest, firstChunk, chunkCount, selectShards(codec, stripe, id, firstChunk, chunkCount, fragments))
		expected := video[firstChunk*videoid.ChunkBytes : min(len(video), (firstChunk+chunkCount)*videoid.ChunkBytes)]
		if err != nil || len(badShards) != 0 || !bytes.Equal(bytes.Join(chunks, nil), expected) {
			t.Fatalf("decode: err=%v badShards=%v, or wrong bytes", err, badShards)
		}
		if _, _, err := decodeRange(codec, id, manifest, firstChunk, chunkCount, selectShards(codec, stripe, id, firstChunk, chunkCount, fragments[1:])); !errors.Is(err, ErrTooFewFragments) {
			t.Fatalf("decode with one fragment too few: err=%v", err)
		}
	})
}

func TestDecodeIdentifiesWrongFragment(t *testing.T) {
	codec := NewCodec(9)
	id, video := videotest.GenerateVideo(1, 0, 8300)
	stripe, _ := encodeVideo(t, codec, id, video)
	for wrongFragment := 10; wrongFragment < 25; wrongFragment++ {
		shards := selectShards(codec, stripe, id, 0, 1, listIndexes(10, 27))
		shards[wrongFragment][3] ^= 1
		chunks, badShards, err := decodeRange(codec, id, nil, 0, 1, shards)
		expectedShards := []BadShard{{Fragment: wrongFragment, ExpectedDigest: videoid.ComputeDigest(stripe.Fragments[wrongFragment])}}
		if err != nil || !bytes.Equal(chunks[0], video) || !slices.Equal(badShards, expectedShards) {
			t.Fatalf("wrongFragment=%d: err=%v badShards=%v", wrongFragment, err, badShards)
		}
		shards[25], shards[26] = nil, nil
		if _, _, err := decodeRange(codec, id, nil, 0, 1, shards); !errors.Is(err, videoid.ErrDigestMismatch) {
			t.Fatalf("wrongFragment=%d with no spare fragment: err=%v", wrongFragment, err)
		}
	}
}

// Stored fragments depend on this value: a library upgrade that changes it needs a new Profile.
func TestEncodingMatchesGoldenFingerprint(t *testing.T) {
	codec := NewCodec(9)
	id, video := videotest.GenerateVideo(7, 0, videoid.ChunkBytes+12345)
	stripe, _ := encodeVideo(t, codec, id, video)
	const expected = "01010f1b 33191ed45ba3db57"
	if actual := fmt.Sprintf("%08x %016x", codec.GetProfile(), stripe.GetFingerprint()); actual != expected {
		t.Fatalf("actual=%q expected=%q", actual, expected)
	}
}

func TestInversionCacheIsBounded(t *testing.T) {
	codec := NewCodec(9)
	firstEncoder := codec.getEncoder(0)
	for pattern := range uint64(3 * maxPatternCount) {
		codec.getEncoder(pattern)
	}
	if len(codec.patterns) > maxPatternCount || codec.getEncoder(0) == firstEncoder {
		t.Fatalf("patternCount=%d, or the first encoder is still in use", len(codec.patterns))
	}
}

func BenchmarkCodec(b *testing.B) {
	for _, width := range []int{9, 12, 15} {
		b.Run(fmt.Sprint("width=", width), func(b *testing.B) { benchmarkWidth(b, width) })
	}
}

// benchmarkWidth encodes the first region's fragments, and decodes as a resolver in the second region does.
func benchmarkWidth(b *testing.B, width int) {
	b.Helper()
	codec := NewCodec(width)
	for _, sizeBytes := range []int{8300, 16 * videoid.ChunkBytes} {
		id, video := videotest.GenerateVideo(1, 0, sizeBytes)
		stripe, manifest := encodeVideo(b, codec, id, video)
		b.Run(fmt.Sprint("encode/", sizeBytes), func(b *testing.B) {
			b.SetBytes(int64(sizeBytes))
			memory := make([]byte, codec.GetStripeBytes(id, 1<<width-1))
			for b.Loop() {
				regionStripe := codec.StartStripe(id, manifest, 1<<width-1, memory)
				for chunk := range slices.Chunk(video, videoid.ChunkBytes) {
					if err := regionStripe.AppendChunk(chunk); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
		shards := selectShards(codec, stripe, id, 0, id.GetChunkCount(), listIndexes(width, 3*width-3))
		chunks := slices.Collect(slices.Chunk(make([]byte, sizeBytes), videoid.ChunkBytes))
		b.Run(fmt.Sprint("decode/", sizeBytes), func(b *testing.B) {
			b.SetBytes(int64(sizeBytes))
			for b.Loop() {
				if _, err := codec.Decode(id, manifest, 0, chunks, shards); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
