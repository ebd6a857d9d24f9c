// Package readurl defines the token of a private URL, which reads one video until it expires, and hides its ID.
//
// Format version 1, 108 bytes, integers big-endian:
//
//	offset size
//	     0    5  the ID's format version and placement group, so that a proxy routes a token like its ID
//	     5   16  HMAC-SHA256 of the plaintext, truncated; also the initial counter block
//	    21   87  AES-256-CTR of the plaintext: the ID (78), the expiry in Unix milliseconds (8), a media type (1)
//
// A token expires at the start of the second that contains its expiry.
//
// The keys of AES and of the HMAC are the two halves of SHA-512("coralreel read URL v1\n" + key), so another version
// differs in that label. The text form is unpadded base64url. Equal grants have equal tokens, which a CDN can cache.
package readurl

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// PathPrefix is followed by a token, and optionally by an extension.
const PathPrefix = "/v1/private/"

const (
	routeBytes      = 5
	routeBitMask    = 0b1100_0000
	expiryOffset    = videoid.EncodedBytes
	mediaTypeOffset = expiryOffset + 8
	plaintextBytes  = mediaTypeOffset + 1
	tokenBytes      = routeBytes + aes.BlockSize + plaintextBytes
)

// ErrInvalid reports a token that none of the keys has encrypted.
var ErrInvalid = errors.New("read URL is malformed, or its key is not in read-url.keys")

// Grant is the content of a token.
type Grant struct {
	ID        videoid.ID
	ExpiresAt time.Time
	// MediaType is served instead of that of the ID.
	MediaType videoid.MediaType
}

// EncodeToken returns the text form of grant, whose expiry is rounded down to a second.
//
// A proxy routes by 7 characters, which end with two bits of the HMAC. The token has the first millisecond of that second
// at which those equal the bits of the ID, so that it reaches the node which caches the video.
func EncodeToken(key string, grant Grant) string {
	keys, plaintext := deriveKeys(key), make([]byte, plaintextBytes)
	copy(plaintext, grant.ID[:])
	plaintext[mediaTypeOffset] = byte(grant.MediaType)
	for expiryMillis := grant.ExpiresAt.Truncate(time.Second).UnixMilli(); ; expiryMillis++ {
		binary.BigEndian.PutUint64(plaintext[expiryOffset:], uint64(expiryMillis))
		if mac := keys.computeMAC(plaintext); (mac[0]^grant.ID[routeBytes])&routeBitMask == 0 {
			return base64.RawURLEncoding.EncodeToString(slices.Concat(plaintext[:routeBytes], mac, keys.applyKeyStream(mac, plaintext)))
		}
	}
}

// DecodeToken returns the grant of a token under any of keys. It checks neither the expiry nor the MAC of the ID.
func DecodeToken(keys []string, text []byte) (Grant, error) {
	token, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || len(token) != tokenBytes || len(text) != base64.RawURLEncoding.EncodedLen(tokenBytes) {
		return Grant{}, ErrInvalid
	}
	mac := token[routeBytes:][:aes.BlockSize]
	for _, key := range keys {
		derived := deriveKeys(key)
		plaintext := derived.applyKeyStream(mac, token[routeBytes+aes.BlockSize:])
		if hmac.Equal(mac, derived.computeMAC(plaintext)) && bytes.HasPrefix(plaintext, token[:routeBytes]) {
			return Grant{
				ID:        videoid.ID(plaintext),
				ExpiresAt: time.UnixMilli(int64(binary.BigEndian.Uint64(plaintext[expiryOffset:]))).Truncate(time.Second),
				MediaType: videoid.MediaType(plaintext[mediaTypeOffset]),
			}, nil
		}
	}
	return Grant{}, ErrInvalid
}

type derivedKeys struct {
	encryptionKey []byte
	mac           hash.Hash
}

func deriveKeys(key string) derivedKeys {
	digest := sha512.Sum512([]byte("coralreel read URL v1\n" + key))
	return derivedKeys{encryptionKey: digest[:32], mac: hmac.New(sha256.New, digest[32:])}
}

func (keys derivedKeys) computeMAC(plaintext []byte) []byte {
	keys.mac.Reset()
	keys.mac.Write(plaintext)
	return keys.mac.Sum(nil)[:aes.BlockSize]
}

func (keys derivedKeys) applyKeyStream(counterBlock, input []byte) []byte {
	block, _ := aes.NewCipher(keys.encryptionKey) // It fails only for a wrong key size.
	output := make([]byte, len(input))
	cipher.NewCTR(block, counterBlock).XORKeyStream(output, input)
	return output
}
