package loadgen

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// SizeClass selects the range of video sizes.
type SizeClass uint8

// The size classes share one distribution and differ by a factor of 1,000.
const (
	SizeSmall SizeClass = iota // 2 to 60 KB, mean 8.3 KB
	SizeReal                   // 2 to 60 MB, mean 8.3 MB
)

const (
	minSizeUnits = 2.0
	maxSizeUnits = 60.0
	// sizeExponent gives a Pareto distribution bounded to [minSizeUnits, maxSizeUnits] a mean of 8.3.
	sizeExponent = 0.806
	goldenRatio  = 0x9e3779b97f4a7c15 // 2^64 / phi

	contentBlockBytes = 8 << 10
	contentPoolBytes  = 128 << 10 // both pools stay in the L2 cache
)

// ParseSizeClass accepts "small" and "real".
func ParseSizeClass(text string) (SizeClass, error) {
	for _, size := range []SizeClass{SizeSmall, SizeReal} {
		if strings.EqualFold(strings.TrimSpace(text), size.String()) {
			return size, nil
		}
	}
	return 0, fmt.Errorf("unknown size=%q: expected small or real", text)
}

func (size SizeClass) String() string {
	if size == SizeReal {
		return "real"
	}
	return "small"
}

// Content defines the size and the bytes of every video as a function of a seed and an index.
//
// Each 8 KiB block is the XOR of two windows into two random pools, at offsets hashed from the seed,
// the video index and the block index. That gives 2^34 distinct blocks, so the bytes neither compress
// nor deduplicate, and a block from another video or offset fails the comparison.
type Content struct {
	seed      uint64
	unitBytes float64
	pools     [2][contentPoolBytes + contentBlockBytes]byte
}

// NewContent returns the content for a seed.
func NewContent(seed uint64, size SizeClass) *Content {
	content := &Content{seed: mixBits(seed), unitBytes: 1e3}
	if size == SizeReal {
		content.unitBytes = 1e6
	}
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	random := rand.NewChaCha8(key)
	for poolIndex := range content.pools {
		_, _ = random.Read(content.pools[poolIndex][:]) // ChaCha8.Read never fails
	}
	return content
}

// GetSizeBytes returns the size of a video. Consecutive indexes take their quantiles from a
// low-discrepancy sequence, so even a small library has nearly the nominal mean.
func (content *Content) GetSizeBytes(videoIndex uint64) int64 {
	quantile := float64((content.seed+videoIndex*goldenRatio)>>11) / (1 << 53)
	tailMass := math.Pow(minSizeUnits/maxSizeUnits, sizeExponent)
	return int64(content.unitBytes * minSizeUnits * math.Pow(1-quantile*(1-tailMass), -1/sizeExponent))
}

// Fill writes the video's bytes from offset on into destination.
func (content *Content) Fill(destination []byte, videoIndex uint64, offset int64) {
	videoHash := mixBits(content.seed ^ videoIndex)
	for len(destination) > 0 {
		blockHash := mixBits(videoHash + uint64(offset/contentBlockBytes)*goldenRatio)
		blockOffset := uint64(offset % contentBlockBytes)
		length := min(len(destination), int(contentBlockBytes-blockOffset))
		first := content.pools[0][blockHash%contentPoolBytes+blockOffset:]
		second := content.pools[1][(blockHash>>32)%contentPoolBytes+blockOffset:]
		subtle.XORBytes(destination, first[:length], second[:length])
		destination = destination[length:]
		offset += int64(length)
	}
}

// isEqual reports whether actual equals the video's bytes from offset on. It overwrites scratch.
func (content *Content) isEqual(actual []byte, videoIndex uint64, offset int64, scratch []byte) bool {
	for len(actual) > 0 {
		expected := scratch[:min(len(actual), len(scratch))]
		content.Fill(expected, videoIndex, offset)
		if !bytes.Equal(actual[:len(expected)], expected) {
			return false
		}
		actual = actual[len(expected):]
		offset += int64(len(expected))
	}
	return true
}

// mixBits is the SplitMix64 finalizer, a bijection with full avalanche.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
