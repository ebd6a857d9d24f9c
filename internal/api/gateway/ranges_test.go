package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// TestParseRangesSelectsRequestedBytes compares parseRanges with a bitmap of the requested bytes.
func TestParseRangesSelectsRequestedBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizeBytes, position := rapid.IntRange(1, 40).Draw(t, "sizeBytes"), rapid.IntRange(0, 50)
		expected := make([]int, sizeBytes)
		var specifiers []string
		for range rapid.IntRange(1, 5).Draw(t, "rangeCount") {
			first, length := position.Draw(t, "first"), position.Draw(t, "length")
			specifier, last := fmt.Sprintf("%d-%d", first, first+length), first+length
			switch rapid.IntRange(0, 3).Draw(t, "form") {
			case 0:
				specifier, last = fmt.Sprintf("%d-", first), sizeBytes
			case 1:
				specifier, first, last = fmt.Sprintf("-%d", length), max(0, sizeBytes-length), sizeBytes
			}
			specifiers = append(specifiers, specifier)
			for offset := first; offset <= last && offset < sizeBytes; offset++ {
				expected[offset] = 1
			}
		}
		ranges, err := parseRanges(nil, "bytes="+strings.Join(specifiers, ", "), int64(sizeBytes))
		actual := make([]int, sizeBytes)
		for _, part := range ranges {
			for offset := part.start; offset < part.end; offset++ {
				actual[offset]++
			}
		}
		if !slices.Equal(actual, expected) || (err == nil) != slices.Contains(expected, 1) {
			t.Fatalf("specifiers=%q ranges=%v err=%v", specifiers, ranges, err)
		}
	})
}

func FuzzParseRanges(f *testing.F) {
	f.Add("bytes=0-1,-5,7-", uint32(10))
	f.Add("bytes=0-9223372036854775807,-99999999999999999999", uint32(0))
	f.Fuzz(func(t *testing.T, header string, lastOffset uint32) {
		sizeBytes, totalBytes := int64(lastOffset)+1, int64(0)
		ranges, _ := parseRanges(nil, header, sizeBytes)
		for _, part := range ranges {
			if totalBytes += part.end - part.start; part.start < 0 || part.start >= part.end || part.end > sizeBytes || totalBytes > sizeBytes {
				t.Fatalf("sizeBytes=%d ranges=%v", sizeBytes, ranges)
			}
		}
	})
}
