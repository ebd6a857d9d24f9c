// Package sketch finds the difference of two sets from summaries whose size depends only on that difference.
//
// A Sketch is an invertible Bloom lookup table. Its cells form partCount equal parts, and each element is added to one
// cell of each part. Subtracting the sketch of another set cancels the common elements. A cell that is left with one
// element reveals it, and removing that element from its other cells reveals further ones.
//
// Format: per cell, two little-endian 64-bit integers, the wrapping sums of the elements and of their checksums. Nodes
// exchange sketches, so the hash functions are part of the protocol.
package sketch

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

const (
	partCount = 4
	// MaxCellCount is the size of the largest Sketch. Each part takes 16 bits of one hash.
	MaxCellCount = partCount << 16
	// CellBytes is the encoded size of one cell.
	CellBytes = 16
)

type cell struct{ sum, checksumSum uint64 }

// Sketch summarizes a multiset of integers.
type Sketch []cell

// GetCellCount returns the size with which a difference of differenceCount elements is decoded in over 99% of cases.
func GetCellCount(differenceCount int) int {
	return min(3*differenceCount/2+48, MaxCellCount)
}

// New returns the sketch of the empty set. cellCount is rounded up to a valid size, and limited to MaxCellCount.
func New(cellCount int) Sketch {
	cellCount = min(max(cellCount, 1), MaxCellCount)
	return make(Sketch, (cellCount+partCount-1)/partCount*partCount)
}

// computeChecksum is the SplitMix64 hash of element. It also selects the cells.
func computeChecksum(element uint64) (checksum uint64) {
	checksum = element + 0x9e3779b97f4a7c15
	checksum = (checksum ^ checksum>>30) * 0xbf58476d1ce4e5b9
	checksum = (checksum ^ checksum>>27) * 0x94d049bb133111eb
	return checksum ^ checksum>>31
}

// getCellIndex returns the cell of one part for an element.
func (sketch Sketch) getCellIndex(checksum uint64, part int) int {
	partCellCount := len(sketch) / partCount
	offset, _ := bits.Mul64(bits.RotateLeft64(checksum, 16*part), uint64(partCellCount))
	return part*partCellCount + int(offset)
}

// Add adds one occurrence of each of elements.
func Add[Element ~uint64](sketch Sketch, elements []Element) {
	for _, element := range elements {
		checksum := computeChecksum(uint64(element))
		for part := range partCount {
			target := &sketch[sketch.getCellIndex(checksum, part)]
			target.sum += uint64(element)
			target.checksumSum += checksum
		}
	}
}

// Decode returns the elements that only the set of left has, and those that only the set of right has. It reports false
// if the sketches are too small for the difference, or have different sizes, or if an element is twice in the difference.
func Decode[Element ~uint64](left, right Sketch) (leftOnly, rightOnly []Element, isComplete bool) {
	if len(left) != len(right) {
		return nil, nil, false
	}
	remainder := make(Sketch, len(left))
	pendingIndexes := make([]int, len(left))
	for index := range remainder {
		remainder[index] = cell{left[index].sum - right[index].sum, left[index].checksumSum - right[index].checksumSum}
		pendingIndexes[index] = index
	}
	// Each element empties a cell for good, so only a malformed sketch reaches the bound on their count.
	for len(pendingIndexes) > 0 && len(leftOnly)+len(rightOnly) < len(remainder) {
		found := remainder[pendingIndexes[len(pendingIndexes)-1]]
		pendingIndexes = pendingIndexes[:len(pendingIndexes)-1]
		var checksum uint64
		switch {
		case computeChecksum(found.sum) == found.checksumSum:
			checksum = found.checksumSum
			leftOnly = append(leftOnly, Element(found.sum))
		case computeChecksum(-found.sum) == -found.checksumSum:
			checksum = -found.checksumSum
			rightOnly = append(rightOnly, Element(-found.sum))
		default:
			continue
		}
		for part := range partCount {
			index := remainder.getCellIndex(checksum, part)
			remainder[index].sum -= found.sum
			remainder[index].checksumSum -= found.checksumSum
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	for _, remaining := range remainder {
		if remaining != (cell{}) {
			return nil, nil, false
		}
	}
	return leftOnly, rightOnly, true
}

// Encode returns the binary form.
func (sketch Sketch) Encode() []byte {
	encoded := make([]byte, 0, len(sketch)*CellBytes)
	for _, current := range sketch {
		encoded = binary.LittleEndian.AppendUint64(encoded, current.sum)
		encoded = binary.LittleEndian.AppendUint64(encoded, current.checksumSum)
	}
	return encoded
}

// Parse is the inverse of Encode.
func Parse(encoded []byte) (Sketch, error) {
	sketch := New(len(encoded) / CellBytes)
	if len(sketch)*CellBytes != len(encoded) {
		return nil, fmt.Errorf("parse sketch: encodedBytes=%d is not a valid size", len(encoded))
	}
	for index := range sketch {
		sketch[index].sum = binary.LittleEndian.Uint64(encoded[index*CellBytes:])
		sketch[index].checksumSum = binary.LittleEndian.Uint64(encoded[index*CellBytes+8:])
	}
	return sketch, nil
}
