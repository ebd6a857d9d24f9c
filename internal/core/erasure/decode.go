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

// ErrTooFewFragments reports that fewer fragments are present than the stripe has data fragments.
var ErrTooFewFragments = errors.New("too few fragments")

// BadCell names a cell that differs from the encoding of the verified chunk.
type BadCell struct {
	Fragment       int
	Chunk          int
	ExpectedDigest videoid.Digest
}

// Decode returns chunkCount verified chunks. cells[i] is the GetCellRange of fragment i, or nil.
// If the first data-count fragments do not verify, it searches the others, and reports the bad cells.
func (codec *Codec) Decode(id videoid.ID, manifest videoid.Manifest, firstChunk, chunkCount int, cells [][]byte) ([][]byte, []BadCell, error) {
	present := codec.listPresent(id, firstChunk, chunkCount, cells)
	if len(present) < codec.dataCount {
		return nil, nil, fmt.Errorf("decode: fragmentCount=%d requiredCount=%d: %w", len(present), codec.dataCount, ErrTooFewFragments)
	}
	chunks := make([][]byte, chunkCount)
	var badCells []BadCell
	for position := range chunks {
		chunkIndex := firstChunk + position
		chunk := make([]byte, id.GetChunkBytes(chunkIndex))
		offset := position * codec.getCellBytes(videoid.ChunkBytes)
		attemptCount, err := codec.searchSubsets(present, func(pattern uint64) error {
			if err := codec.decodeChunk(chunk, cells, offset, pattern); err != nil {
				return err
			}
			return id.VerifyChunk(manifest, chunkIndex, chunk)
		})
		if err != nil {
			return nil, nil, err
		}
		if attemptCount > 1 {
			badCells = append(badCells, codec.findBadCells(chunk, chunkIndex, cells, offset, present)...)
		}
		chunks[position] = chunk
	}
	return chunks, badCells, nil
}

// FindBadCells compares cells, as passed to Decode, with the encoding of the verified chunks from firstChunk.
func (codec *Codec) FindBadCells(id videoid.ID, firstChunk int, chunks, cells [][]byte) (badCells []BadCell) {
	present := codec.listPresent(id, firstChunk, len(chunks), cells)
	for position, chunk := range chunks {
		offset := position * codec.getCellBytes(videoid.ChunkBytes)
		badCells = append(badCells, codec.findBadCells(chunk, firstChunk+position, cells, offset, present)...)
	}
	return badCells
}

// listPresent returns the indexes of the cell ranges that have the length of chunkCount chunks.
func (codec *Codec) listPresent(id videoid.ID, firstChunk, chunkCount int, cells [][]byte) []int {
	_, rangeBytes := codec.GetCellRange(id, firstChunk, chunkCount)
	present := make([]int, 0, codec.fragmentCount)
	for index, cellRange := range cells {
		if int64(len(cellRange)) == rangeBytes {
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

func (codec *Codec) findBadCells(chunk []byte, chunkIndex int, cells [][]byte, offset int, present []int) []BadCell {
	space, err := codec.encodeChunk(chunk)
	if err != nil {
		return nil
	}
	defer codec.workspaces.Put(space)
	cellBytes := codec.getCellBytes(len(chunk))
	var badCells []BadCell
	for _, index := range present {
		if expectedCell := space.shards[index][:cellBytes]; !bytes.Equal(expectedCell, cells[index][offset:offset+cellBytes]) {
			badCells = append(badCells, BadCell{Fragment: index, Chunk: chunkIndex, ExpectedDigest: videoid.ComputeDigest(expectedCell)})
		}
	}
	return badCells
}
