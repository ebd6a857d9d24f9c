package gateway

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// maxRangeCount bounds the parts of one response. A Range with more is ignored, as RFC 9110 allows.
const maxRangeCount = 16

// byteRange is the non-empty interval [start, end) of a video.
type byteRange struct{ start, end int64 }

// parseRanges appends the satisfiable ranges of a Range header (RFC 9110 section 14) to the empty
// slice ranges. They are disjoint. No range and no error means that the header is ignored.
func parseRanges(ranges []byteRange, header string, sizeBytes int64) ([]byteRange, error) {
	unit, specifiers, _ := strings.Cut(header, "=")
	if !strings.EqualFold(trimSpace(unit), "bytes") {
		return nil, nil
	}
	for specifiers != "" {
		var specifier string
		specifier, specifiers, _ = strings.Cut(specifiers, ",")
		if specifier = trimSpace(specifier); specifier == "" {
			continue
		}
		parsed, ok := parseRange(specifier, sizeBytes)
		if !ok {
			return nil, newRequestError(http.StatusRequestedRangeNotSatisfiable,
				"malformed range %.80q: expected FIRST-LAST, FIRST- or -LENGTH", specifier)
		}
		if parsed.start >= parsed.end {
			continue
		}
		if len(ranges) == maxRangeCount {
			return nil, nil
		}
		ranges = append(ranges, parsed)
	}
	if len(ranges) == 0 {
		return nil, newRequestError(http.StatusRequestedRangeNotSatisfiable,
			"range %.80q selects no byte of the video: sizeBytes=%d", header, sizeBytes)
	}
	return mergeOverlaps(ranges), nil
}

// parseRange returns start >= end for a well-formed range that is unsatisfiable.
func parseRange(specifier string, sizeBytes int64) (byteRange, bool) {
	firstText, lastText, hasDash := strings.Cut(specifier, "-")
	first, isFirstValid := parsePosition(firstText)
	last, isLastValid := parsePosition(lastText)
	switch {
	case firstText == "":
		return byteRange{max(0, sizeBytes-last), sizeBytes}, isLastValid
	case lastText == "":
		return byteRange{first, sizeBytes}, hasDash && isFirstValid
	default:
		return byteRange{first, min(last, sizeBytes-1) + 1}, isFirstValid && isLastValid && first <= last
	}
}

// parsePosition parses a decimal number of any length, and saturates at the largest int64.
func parsePosition(text string) (int64, bool) {
	if text == "" || strings.ContainsFunc(text, func(digit rune) bool { return digit < '0' || digit > '9' }) {
		return 0, false
	}
	position, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return math.MaxInt64, true
	}
	return position, true
}

// mergeOverlaps keeps disjoint ranges in their requested order. Otherwise it sorts and merges them,
// so that no request gets a byte twice.
func mergeOverlaps(ranges []byteRange) []byteRange {
	if len(ranges) == 1 {
		return ranges
	}
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(left, right byteRange) int { return cmp.Compare(left.start, right.start) })
	merged := sorted[:1]
	for _, next := range sorted[1:] {
		if previous := &merged[len(merged)-1]; next.start < previous.end {
			previous.end = max(previous.end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	if len(merged) == len(ranges) {
		return ranges
	}
	return merged
}

func appendContentRange(text []byte, part byteRange, sizeBytes int64) []byte {
	text = strconv.AppendInt(append(text, "bytes "...), part.start, 10)
	text = strconv.AppendInt(append(text, '-'), part.end-1, 10)
	return strconv.AppendInt(append(text, '/'), sizeBytes, 10)
}

func trimSpace(text string) string { return strings.Trim(text, " \t") }
