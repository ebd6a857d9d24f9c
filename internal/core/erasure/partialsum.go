package erasure

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/bits"

	"github.com/klauspost/reedsolomon"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A shard is a linear combination of any data-count others, so each of two regions can add up its own terms,
// and only a sum of the shard's size crosses between them.
//
// The sources are one fragment more than a decode needs, which gives two such combinations: the sum leaves out
// the highest source, and the control sum leaves out the lowest. The code is MDS, so their coefficients differ
// for every source, and an error in any one source or sum makes the two results differ.

// errInconsistentSums reports that a source or a partial sum is wrong. It does not tell which.
var errInconsistentSums = errors.New("the partial sums are inconsistent")

// SumRange selects the output of a partial sum: for each target in ascending order, its shards of the chunks.
// Release 0.6.0 appends start shards, so its sums for a video with heads fail CombineSums, and that video is decoded.
type SumRange struct {
	ID                     videoid.ID
	FirstChunk, ChunkCount int
	Sources, Targets       uint64 // Sets of fragments.
}

// PartialSum holds the terms of some sources in both combinations.
type PartialSum struct {
	Sum     []byte
	Control []byte
	// Manifest is the video's, for a range that starts at chunk 0.
	Manifest []byte
}

// DigestControl returns partial with the digest of its control sum in place of that sum.
func (partial PartialSum) DigestControl() PartialSum {
	digest := videoid.ComputeDigest(partial.Control)
	partial.Control = digest[:]
	return partial
}

// sumMatrix holds, for the sum and then for the control sum, the coefficients by fragment and source.
type sumMatrix [2][][]byte

// Summer computes partial sums, and keeps the coefficients of each set of sources. It is not safe for concurrent use.
type Summer struct {
	codec    *Codec
	field    reedsolomon.LowLevel
	matrices map[uint64]sumMatrix
}

// NewSummer returns a Summer for one batch of ranges.
func (codec *Codec) NewSummer() *Summer {
	return &Summer{codec: codec, matrices: map[uint64]sumMatrix{}}
}

// getSumBytes returns the length of each partial sum of sumRange.
func (codec *Codec) getSumBytes(sumRange SumRange) int {
	_, rangeBytes := codec.GetShardRange(sumRange.ID, sumRange.FirstChunk, sumRange.ChunkCount)
	return bits.OnesCount64(sumRange.Targets) * int(rangeBytes)
}

// visitSumOutputs calls visit with the part of a sum that belongs to each target.
func (codec *Codec) visitSumOutputs(sumRange SumRange, visit func(target, offset, length int)) {
	_, rangeBytes := codec.GetShardRange(sumRange.ID, sumRange.FirstChunk, sumRange.ChunkCount)
	offset := 0
	for targets := sumRange.Targets; targets != 0; targets &= targets - 1 {
		visit(bits.TrailingZeros64(targets), offset, int(rangeBytes))
		offset += int(rangeBytes)
	}
}

// AddTerms adds the terms of one source, whose shards of sumRange are given, to partial.
func (summer *Summer) AddTerms(partial *PartialSum, sumRange SumRange, source int, shards []byte) error {
	codec := summer.codec
	_, rangeBytes := codec.GetShardRange(sumRange.ID, sumRange.FirstChunk, sumRange.ChunkCount)
	if int64(len(shards)) != rangeBytes || sumRange.Sources&(1<<source) == 0 || (sumRange.Sources|sumRange.Targets)>>codec.fragmentCount != 0 {
		return fmt.Errorf("add terms: source=%d sources=%b targets=%b shardBytes=%d expectedShardBytes=%d",
			source, sumRange.Sources, sumRange.Targets, len(shards), rangeBytes)
	}
	matrix, err := summer.getMatrix(sumRange.Sources)
	if err != nil {
		return err
	}
	if partial.Sum == nil {
		sizeBytes := codec.getSumBytes(sumRange)
		partial.Sum, partial.Control = make([]byte, sizeBytes), make([]byte, sizeBytes)
	}
	codec.visitSumOutputs(sumRange, func(fragment, offset, length int) {
		summer.field.GalMulSliceXor(matrix[0][fragment][source], shards, partial.Sum[offset:offset+length])
		summer.field.GalMulSliceXor(matrix[1][fragment][source], shards, partial.Control[offset:offset+length])
	})
	return nil
}

// getMatrix derives the coefficients by reconstructing a stripe whose sources are unit vectors.
func (summer *Summer) getMatrix(sources uint64) (sumMatrix, error) {
	codec := summer.codec
	matrix, isKnown := summer.matrices[sources]
	if isKnown {
		return matrix, nil
	}
	if bits.OnesCount64(sources) != codec.dataCount+1 {
		return matrix, fmt.Errorf("derive coefficients: sources=%b expectedSourceCount=%d", sources, codec.dataCount+1)
	}
	for index, pattern := range [...]uint64{sources &^ (1 << (bits.Len64(sources) - 1)), sources & (sources - 1)} {
		rows := make([][]byte, codec.fragmentCount)
		for source := range rows {
			if pattern&(1<<source) != 0 {
				rows[source] = make([]byte, vectorBytes)
				rows[source][source] = 1
			}
		}
		if err := codec.getEncoder(pattern).Reconstruct(rows); err != nil {
			return matrix, fmt.Errorf("derive coefficients: pattern=%b: %w", pattern, err)
		}
		matrix[index] = rows
	}
	summer.matrices[sources] = matrix
	return matrix, nil
}

// SummedFragments holds the payloads of the targets' fragments, by index.
type SummedFragments map[int][]byte

// NewSummedFragments allocates the fragments that CombineSums fills.
func (codec *Codec) NewSummedFragments(id videoid.ID, targets uint64) SummedFragments {
	fragments := SummedFragments{}
	for ; targets != 0; targets &= targets - 1 {
		fragments[bits.TrailingZeros64(targets)] = make([]byte, codec.GetFragmentBytes(id))
	}
	return fragments
}

// CombineSums adds the partial sums of two halves of the sources, verifies the result, and copies it into fragments.
// remote is a result of DigestControl: if both combinations agree, the sum and local.Control determine its control sum.
// CombineSums overwrites local. Calls for different ranges may run concurrently.
func (codec *Codec) CombineSums(fragments SummedFragments, sumRange SumRange, local, remote PartialSum) error {
	id := sumRange.ID
	sizeBytes := codec.getSumBytes(sumRange)
	if len(local.Sum) != sizeBytes || len(local.Control) != sizeBytes || len(remote.Sum) != sizeBytes {
		return fmt.Errorf("localBytes=%d remoteBytes=%d expectedBytes=%d: %w", len(local.Sum), len(remote.Sum), sizeBytes, errInconsistentSums)
	}
	subtle.XORBytes(local.Sum, local.Sum, remote.Sum)
	subtle.XORBytes(local.Control, local.Control, local.Sum)
	if !bytes.Equal(local.DigestControl().Control, remote.Control) || sumRange.FirstChunk == 0 && id.VerifyManifest(local.Manifest) != nil {
		return fmt.Errorf("video=%s firstChunk=%d sources=%b: %w", id.GetLabel(), sumRange.FirstChunk, sumRange.Sources, errInconsistentSums)
	}
	payloadOffset, _ := codec.GetShardRange(id, sumRange.FirstChunk, sumRange.ChunkCount)
	codec.visitSumOutputs(sumRange, func(target, offset, length int) {
		copy(fragments[target][payloadOffset:], local.Sum[offset:offset+length])
		if sumRange.FirstChunk == 0 {
			copy(fragments[target][:payloadOffset], local.Manifest)
		}
	})
	return nil
}
