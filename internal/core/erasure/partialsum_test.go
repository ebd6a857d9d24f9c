package erasure

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestPartialSumsRebuildFragmentsOrDetectAnyWrongByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codec := NewCodec(rapid.SampledFrom([]int{3, 4, 9, 21}).Draw(t, "width"))
		sizeBytes := rapid.SampledFrom([]int{0, videoid.ChunkBytes, 2_000_000}).Draw(t, "baseBytes") +
			rapid.IntRange(1, 9999).Draw(t, "extraBytes")
		id, video := videotest.GenerateVideo(1, 0, sizeBytes)
		stripe, manifest := encodeVideo(t, codec, id, video)
		order := rapid.Permutation(listIndexes(0, codec.fragmentCount)).Draw(t, "order")
		sources, targets := order[:codec.dataCount+1], order[codec.dataCount+1:][:rapid.IntRange(1, 3).Draw(t, "targetCount")]
		sumRange := SumRange{ID: id, ChunkCount: id.GetChunkCount()}
		for _, source := range sources {
			sumRange.Sources |= 1 << source
		}
		for _, target := range targets {
			sumRange.Targets |= 1 << target
		}
		// rebuildFragments passes every input to corrupt, and the input with wrongIndex gets a wrong byte.
		rebuildFragments := func(wrongIndex int) (fragments SummedFragments, inputCount int, err error) {
			corrupt := func(input []byte) {
				if inputCount == wrongIndex && len(input) > 0 {
					input[rapid.IntRange(0, len(input)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "difference")
				}
				inputCount += min(1, len(input))
			}
			summer, shards := codec.NewSummer(), selectShards(codec, stripe, id, 0, id.GetChunkCount(), sources)
			halves := [2]PartialSum{{Manifest: bytes.Clone(manifest)}}
			for position, source := range sources {
				corrupt(shards[source])
				err = errors.Join(err, summer.AddTerms(&halves[position%2], sumRange, source, shards[source]))
			}
			local, remote := halves[0], halves[1].DigestControl()
			for _, input := range [][]byte{local.Sum, local.Control, remote.Sum, remote.Control, local.Manifest} {
				corrupt(input)
			}
			fragments = codec.NewSummedFragments(id, sumRange.Targets)
			return fragments, inputCount, errors.Join(err, codec.CombineSums(fragments, sumRange, local, remote))
		}
		fragments, inputCount, err := rebuildFragments(-1)
		for _, target := range targets {
			if actual := fragments[target]; err != nil || !bytes.Equal(actual, stripe.Fragments[target]) {
				t.Fatalf("target=%d differs from the encoder's fragment: err=%v", target, err)
			}
		}
		if _, _, err := rebuildFragments(rapid.IntRange(0, inputCount-1).Draw(t, "wrongIndex")); err == nil {
			t.Fatal("a wrong byte was accepted")
		}
	})
}
