package videoid

import (
	"fmt"
	"strconv"
	"strings"
)

// Part is one of Count disjoint parts of a library: the placement groups whose number modulo Count is Index.
// A video never changes its part. The zero value is the whole library.
type Part struct {
	Index, Count uint16
}

// Contains reports whether id is in the part.
func (part Part) Contains(id ID) bool {
	return part.FindGroupFrom(int(id.GetGroup())) == int(id.GetGroup())
}

// Overlaps reports whether some group number is in both parts.
func (part Part) Overlaps(other Part) bool {
	group := part.FindGroupFrom(0)
	// The remainders of the part's groups repeat after at most other.Count of them.
	for range max(other.Count, 1) {
		if other.FindGroupFrom(group) == group {
			return true
		}
		group = part.FindGroupFrom(group + 1)
	}
	return false
}

// FindGroupFrom returns the part's first group that is not below minGroup.
func (part Part) FindGroupFrom(minGroup int) int {
	count := max(int(part.Count), 1)
	return minGroup + (int(part.Index)+count-minGroup%count)%count
}

// String returns INDEX/COUNT.
func (part Part) String() string { return fmt.Sprintf("%d/%d", part.Index, max(part.Count, 1)) }

// MarshalText implements encoding.TextMarshaler.
func (part Part) MarshalText() ([]byte, error) { return []byte(part.String()), nil }

// UnmarshalText parses INDEX/COUNT. It gives the zero value for 0/1.
func (part *Part) UnmarshalText(text []byte) error {
	indexText, countText, _ := strings.Cut(string(text), "/")
	index, indexErr := strconv.ParseUint(strings.TrimSpace(indexText), 10, 16)
	count, countErr := strconv.ParseUint(strings.TrimSpace(countText), 10, 16)
	switch {
	case indexErr != nil || countErr != nil || index >= count:
		return fmt.Errorf("part=%.20q must be INDEX/COUNT, with an INDEX from 0 to COUNT-1 and a COUNT of at most 65535", text)
	case count == 1:
		*part = Part{}
	default:
		*part = Part{Index: uint16(index), Count: uint16(count)}
	}
	return nil
}
