package access

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ReadPathPrefix starts a signed read path:
//
//	/_read/EXPIRES.PREFIX_BYTES.SIGNATURE/BUCKET/KEY
//
// The signature precedes the key, so it also covers the relative paths in a playlist.
const ReadPathPrefix = "/_read/"

// ReadPath permits reads of the keys in Bucket that start with Prefix.
type ReadPath struct {
	Bucket string
	Key    string
	// Prefix is a prefix of Key that ends with a slash, or all of Key.
	Prefix    string
	ExpiresAt time.Time

	signature string
}

// GenerateReadKeys returns the read keys of a new bucket, or of a rotation.
func GenerateReadKeys() [][]byte { return [][]byte{[]byte(rand.Text() + rand.Text())} }

// SignReadPath returns the escaped path of a URL.
func SignReadPath(readKey []byte, p ReadPath) (string, error) {
	if err := p.validatePrefix(); err != nil {
		return "", err
	}
	object := url.URL{Path: p.Bucket + "/" + p.Key}
	token := fmt.Sprintf("%d.%d.%s", p.ExpiresAt.Unix(), len(p.Prefix), p.computeSignature(readKey))
	return ReadPathPrefix + token + "/" + object.EscapedPath(), nil
}

// ParseReadPath decodes an escaped path, which it never normalizes. It checks neither the signature nor the expiry.
func ParseReadPath(escapedPath string) (ReadPath, error) {
	path, unescapeErr := url.PathUnescape(strings.TrimPrefix(escapedPath, ReadPathPrefix))
	segments := strings.SplitN(path, "/", 3)
	fields := strings.Split(segments[0], ".")
	if unescapeErr != nil || len(segments) != 3 || len(fields) != 3 {
		return ReadPath{}, errors.New("expected " + ReadPathPrefix + "EXPIRES.PREFIX_BYTES.SIGNATURE/BUCKET/KEY")
	}
	p := ReadPath{Bucket: segments[1], Key: segments[2], signature: fields[2]}
	expiresSeconds, expiresErr := strconv.ParseUint(fields[0], 10, 36)
	prefixBytes, prefixErr := strconv.ParseUint(fields[1], 10, 16)
	if expiresErr != nil || prefixErr != nil || int(prefixBytes) > len(p.Key) {
		return ReadPath{}, errors.New(
			"EXPIRES must be a Unix time in seconds, and PREFIX_BYTES at most the length of the key",
		)
	}
	p.ExpiresAt = time.Unix(int64(expiresSeconds), 0)
	p.Prefix = p.Key[:prefixBytes]
	return p, p.validatePrefix()
}

// validatePrefix keeps a signature of "v/4" from covering "v/42".
func (p ReadPath) validatePrefix() error {
	isDirectory := strings.HasSuffix(p.Prefix, "/") && strings.HasPrefix(p.Key, p.Prefix)
	if p.Key == "" || p.Prefix != p.Key && !isDirectory {
		return fmt.Errorf("prefix=%q must be key=%q, or a prefix of it that ends with a slash", p.Prefix, p.Key)
	}
	return nil
}

// IsSignedByAny reports whether a parsed path has the signature of one of readKeys.
func (p ReadPath) IsSignedByAny(readKeys [][]byte) bool {
	return slices.ContainsFunc(readKeys, func(readKey []byte) bool {
		return hmac.Equal([]byte(p.signature), []byte(p.computeSignature(readKey)))
	})
}

func (p ReadPath) computeSignature(readKey []byte) string {
	mac := hmac.New(sha256.New, readKey)
	fmt.Fprintf(mac, "coralreel read v1\n%d\n%s\n%s", p.ExpiresAt.Unix(), p.Bucket, p.Prefix)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}
