package gateway

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const digestField = "Content-Digest"

// digestVerifier checks a body against the Content-Digest fields (RFC 9530) of its header and trailer.
type digestVerifier struct {
	hashes   map[string]hash.Hash
	expected []contentDigest
	// isTrailerAnnounced makes the trailer mandatory, because a proxy may forward its announcement and drop it.
	isTrailerAnnounced bool
}

type contentDigest struct {
	algorithm string
	value     []byte
}

// newHash returns nil for an unsupported algorithm.
func newHash(algorithm string) hash.Hash {
	switch algorithm {
	case "sha-256":
		return sha256.New()
	case "sha-512":
		return sha512.New()
	}
	return nil
}

func newDigestVerifier(request *http.Request) (*digestVerifier, error) {
	expected, err := parseContentDigests(request.Header.Values(digestField))
	verifier := &digestVerifier{hashes: map[string]hash.Hash{}, expected: expected}
	for _, digest := range expected {
		verifier.hashes[digest.algorithm] = newHash(digest.algorithm)
	}
	// net/http moves the announcement from Header to Trailer only for a chunked request.
	if _, isAnnounced := request.Trailer[digestField]; isAnnounced || httpguts.HeaderValuesContainsToken(request.Header["Trailer"], digestField) {
		verifier.hashes["sha-256"], verifier.isTrailerAnnounced = sha256.New(), true
	}
	return verifier, err
}

// parseContentDigests returns the digests of supported algorithms. A field without any is an error,
// because its sender would assume that the body was verified.
func parseContentDigests(fields []string) ([]contentDigest, error) {
	var digests []contentDigest
	for member := range strings.SplitSeq(strings.Join(fields, ","), ",") {
		algorithm, text, _ := strings.Cut(member, "=")
		algorithm = strings.ToLower(strings.TrimSpace(algorithm))
		digestHash := newHash(algorithm)
		if digestHash == nil {
			continue
		}
		text, _, _ = strings.Cut(text, ";")
		value, err := base64.RawStdEncoding.DecodeString(strings.Trim(text, " \t:="))
		if err != nil || len(value) != digestHash.Size() {
			return nil, newRequestError(http.StatusBadRequest,
				"malformed %s: expected %s=:BASE64: of %d bytes", digestField, algorithm, digestHash.Size())
		}
		digests = append(digests, contentDigest{algorithm, value})
	}
	if len(fields) > 0 && len(digests) == 0 {
		return nil, newRequestError(http.StatusBadRequest, "%s has no supported algorithm: use sha-256 or sha-512", digestField)
	}
	return digests, nil
}

func (verifier *digestVerifier) update(data []byte) {
	for _, digestHash := range verifier.hashes {
		digestHash.Write(data)
	}
}

func (verifier *digestVerifier) verify(trailer http.Header) error {
	trailerDigests, err := parseContentDigests(trailer.Values(digestField))
	if err != nil {
		return err
	}
	if verifier.isTrailerAnnounced && len(trailerDigests) == 0 {
		return newRequestError(http.StatusBadRequest,
			"the announced %s trailer did not arrive, and a proxy may have dropped it: send the field in the header", digestField)
	}
	for _, expected := range append(trailerDigests, verifier.expected...) {
		digestHash := verifier.hashes[expected.algorithm]
		if digestHash == nil {
			return newRequestError(http.StatusBadRequest,
				"a %[1]s trailer must use sha-256 and be announced by \"Trailer: %[1]s\"", digestField)
		}
		if actual := digestHash.Sum(nil); !bytes.Equal(actual, expected.value) {
			return newRequestError(http.StatusBadRequest, "%s mismatch: algorithm=%s expectedDigest=%s actualDigest=%s", digestField,
				expected.algorithm, base64.StdEncoding.EncodeToString(expected.value), base64.StdEncoding.EncodeToString(actual))
		}
	}
	return nil
}
