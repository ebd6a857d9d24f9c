package videoid

import "encoding/binary"

const (
	// PrefixBits is the length of a Prefix.
	PrefixBits = 35
	// BucketPrefixBits are the bits of a Prefix that follow those of the bucket.
	BucketPrefixBits = PrefixBits - 6
)

// Prefix is the first PrefixBits bits of a video's key. A store keeps it in memory for every record. It is not unique:
// among 300,000 videos of a group, about one in 100,000 shares its Prefix.
type Prefix uint64

// GetPrefix returns the Prefix of the key.
func (id ID) GetPrefix() Prefix {
	return Prefix(binary.BigEndian.Uint64(id[keyOffset:]) >> (64 - PrefixBits))
}

// GetStart returns a value that sorts before every ID of group with the prefix, and after those with lower prefixes.
func (prefix Prefix) GetStart(group uint32) ID {
	id := GetBucketStart(group, 0)
	binary.BigEndian.PutUint64(id[keyOffset:], uint64(prefix)<<(64-PrefixBits))
	return id
}
