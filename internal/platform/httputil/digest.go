package httputil

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"hash"
	"strings"
)

// Digest is a member of a Content-Digest or Repr-Digest field (RFC 9530).
type Digest struct {
	Algorithm string
	Value     []byte
}

// NewDigestHash returns nil for an unsupported algorithm.
func NewDigestHash(algorithm string) hash.Hash {
	switch algorithm {
	case "sha-256":
		return sha256.New()
	case "sha-512":
		return sha512.New()
	}
	return nil
}

// ParseDigests returns the digests of supported algorithms in the values of fieldName. A field without any is an error,
// because its sender would assume that the body was verified.
func ParseDigests(fieldName string, values []string) ([]Digest, error) {
	var digests []Digest
	for member := range strings.SplitSeq(strings.Join(values, ","), ",") {
		algorithm, text, _ := strings.Cut(member, "=")
		algorithm = strings.ToLower(strings.TrimSpace(algorithm))
		digestHash := NewDigestHash(algorithm)
		if digestHash == nil {
			continue
		}
		text, _, _ = strings.Cut(text, ";")
		value, err := base64.RawStdEncoding.DecodeString(strings.Trim(text, " \t:="))
		if err != nil || len(value) != digestHash.Size() {
			return nil, fmt.Errorf("malformed %s: expected %s=:BASE64: of %d bytes", fieldName, algorithm, digestHash.Size())
		}
		digests = append(digests, Digest{algorithm, value})
	}
	if len(values) > 0 && len(digests) == 0 {
		return nil, fmt.Errorf("%s has no supported algorithm: use sha-256 or sha-512", fieldName)
	}
	return digests, nil
}
