package erasure

import (
	"bytes"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestStartShardsDecodeFirstChunkWithoutAnyOneHolder(t *testing.T) {
	id, video := videotest.GenerateVideo(1, 0, head.MinVideoBytes)
	for _, width := range []int{4, 5, 9, 21} {
		codec := NewCodec(width)
		stripe, manifest := encodeVideo(t, codec, id, video)
		for lostFragment := range codec.fragmentCount {
			firstFragment := lostFragment / width * width
			holders := slices.DeleteFunc(listIndexes(firstFragment, firstFragment+width), func(fragment int) bool { return fragment == lostFragment })
			shards := selectShards(codec, stripe, id, 0, 1, holders)
			for _, fragment := range holders {
				if source, exists := codec.FindStartShard(id, fragment); exists {
					if holder, _ := codec.FindStartShardHolder(id, source); holder != fragment {
						t.Fatalf("width=%d fragment=%d: holder=%d", width, fragment, holder)
					}
					shards[source] = stripe.Fragments[source][len(manifest):][:codec.GetStartShardBytes()]
				}
			}
			if chunks, _, err := decodeRange(codec, id, manifest, 0, 1, shards); err != nil || !bytes.Equal(chunks[0], video[:videoid.ChunkBytes]) {
				t.Errorf("width=%d lostFragment=%d: %v", width, lostFragment, err)
			}
		}
	}
}

func TestStripeHasTheHeadsOfItsLayout(t *testing.T) {
	codec := NewCodec(4)
	for _, sizeBytes := range []int{head.MinVideoBytes - 1, head.MinVideoBytes, 5 << 20} {
		id, video := videotest.GenerateVideo(uint64(sizeBytes), 0, sizeBytes)
		manifest, _ := videoid.ComputeManifest(video)
		for _, layout := range []head.Layout{{}, {SizeBytes: 1 << 20, RegionCount: 1}, {SizeBytes: 4 << 20}} {
			const selection = 1<<12 - 1
			stripe := codec.StartStripe(id, manifest, selection, make([]byte, codec.GetStripeBytes(id, selection)))
			stripe.KeepHeads(layout, manifest)
			for chunk := range slices.Chunk(video, videoid.ChunkBytes) {
				if err := stripe.AppendChunk(chunk); err != nil {
					t.Fatal(err)
				}
			}
			var totalBytes int64
			for fragment, actual := range stripe.Heads {
				var expected []byte
				chunkCount := layout.GetSlotChunkCount(id, 4, fragment)
				if chunkCount > 0 {
					expected = slices.Concat(manifest, video[:min(chunkCount*videoid.ChunkBytes, sizeBytes)])
				}
				if totalBytes += codec.GetRecordBytes(id, chunkCount); !bytes.Equal(actual, expected) {
					t.Errorf("sizeBytes=%d layout=%+v fragment=%d: headBytes=%d expectedBytes=%d", sizeBytes, layout, fragment, len(actual), len(expected))
				}
			}
			if actualBytes := codec.ComputeStripeBytes(int64(sizeBytes), layout, func(size int64) int64 { return size }); actualBytes != totalBytes {
				t.Errorf("sizeBytes=%d layout=%+v: stripeBytes=%d expectedBytes=%d", sizeBytes, layout, actualBytes, totalBytes)
			}
		}
	}
}

func TestTrailerOfAnotherVersionHasNoContent(t *testing.T) {
	for _, trailer := range [][]byte{nil, {1, 7}, {3, 7}} {
		if _, isValid := TrailerHead.ParseContent(trailer); isValid {
			t.Errorf("trailer=%v is a head", trailer)
		}
	}
	if content, isValid := TrailerHead.ParseContent([]byte{2, 7}); !isValid || !bytes.Equal(content, []byte{7}) {
		t.Errorf("content=%v isValid=%t", content, isValid)
	}
}
