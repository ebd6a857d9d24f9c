package config

import (
	"math"
	"strings"
	"time"
)

// ParseDuration reads a duration that is not negative, in the syntax of a node's settings.
func ParseDuration(text string) (time.Duration, error) {
	return newDurationParser(0)(strings.TrimSpace(text))
}

// ByteCount is a field of a TOML file that takes an integer, or a size with a unit as a node's settings do.
type ByteCount int64

// UnmarshalText reads a string. The decoder stores an integer itself, even a negative one.
func (count *ByteCount) UnmarshalText(text []byte) error {
	sizeBytes, err := newSizeParser(0, math.MaxInt64)(strings.TrimSpace(string(text)))
	*count = ByteCount(sizeBytes)
	return err
}
