package erasure

import (
	"bytes"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestRegionDecodesFirstChunkWithoutAnyOneHolder(t *testing.T) {
	id, video := videotest.GenerateVideo(1, 0, minStartShardVideoBytes)
	for _, width := range []int{4, 5, 9, 21} {
		codec := NewCodec(width)
		stripe, manifest := encodeVideo(t, codec, id, video)
		trailerOffset, trailerBytes := codec.GetTrailerRange(id)
		for lostFragment := range codec.fragmentCount {
			firstFragment := lostFragment / width * width
			holders := slices.DeleteFunc(listIndexes(firstFragment, firstFragment+width), func(fragment int) bool { return fragment == lostFragment })
			shards := selectShards(codec, stripe, id, 0, 1, holders)
			for _, fragment := range holders {
				trailer := slices.Concat(codec.GetTrailerParts(id, fragment, stripe.StartShards[fragment])...)
				record := slices.Concat(stripe.Fragments[fragment], trailer)
				if source, exists := codec.FindStartShard(id, fragment); exists {
					if holder, _ := codec.FindStartShardHolder(id, source); holder != fragment || int64(len(record)) != trailerOffset+trailerBytes {
						t.Fatalf("width=%d fragment=%d: holder=%d recordBytes=%d", width, fragment, holder, len(record))
					}
					shards[source], _ = ParseTrailer(record[trailerOffset:])
				}
			}
			if chunks, _, err := decodeRange(codec, id, manifest, 0, 1, shards); err != nil || !bytes.Equal(chunks[0], video[:videoid.ChunkBytes]) {
				t.Errorf("width=%d lostFragment=%d: %v", width, lostFragment, err)
			}
		}
	}
}

func TestStartShardCountDependsOnWidthAndSize(t *testing.T) {
	for _, testCase := range []struct{ width, sizeBytes, expectedCount int }{{9, 1_999_999, 0}, {9, 2_000_000, 24}, {4, 2_000_000, 9}, {3, 2_000_000, 0}} {
		id, video := videotest.GenerateVideo(1, 0, testCase.sizeBytes)
		stripe, _ := encodeVideo(t, NewCodec(testCase.width), id, video)
		if actualCount := len(slices.DeleteFunc(stripe.StartShards, func(shard []byte) bool { return shard == nil })); actualCount != testCase.expectedCount {
			t.Errorf("%+v: actualCount=%d", testCase, actualCount)
		}
	}
}

func TestTrailerRejectsWrongLengthAndUnknownVersion(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, minStartShardVideoBytes)
	if parts := NewCodec(9).GetTrailerParts(id, 0, []byte("short")); parts != nil {
		t.Errorf("parts=%q", parts)
	}
	for _, trailer := range [][]byte{nil, {trailerVersion + 1, 0}} {
		if _, isValid := ParseTrailer(trailer); isValid {
			t.Errorf("trailer=%v is valid", trailer)
		}
	}
}
