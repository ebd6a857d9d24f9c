package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"net/http"

	"golang.org/x/net/http/httpguts"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const digestField = "Content-Digest"

// digestVerifier checks a body against the Content-Digest fields (RFC 9530) of its header and trailer.
type digestVerifier struct {
	hashes   map[string]hash.Hash
	expected []httputil.Digest
	// isTrailerAnnounced makes the trailer mandatory, because a proxy may forward its announcement and drop it.
	isTrailerAnnounced bool
}

func newDigestVerifier(request *http.Request) (*digestVerifier, error) {
	expected, err := parseContentDigests(request.Header.Values(digestField))
	verifier := &digestVerifier{hashes: map[string]hash.Hash{}, expected: expected}
	for _, digest := range expected {
		verifier.hashes[digest.Algorithm] = httputil.NewDigestHash(digest.Algorithm)
	}
	// net/http moves the announcement from Header to Trailer only for a chunked request.
	if _, isAnnounced := request.Trailer[digestField]; isAnnounced || httpguts.HeaderValuesContainsToken(request.Header["Trailer"], digestField) {
		verifier.hashes["sha-256"], verifier.isTrailerAnnounced = sha256.New(), true
	}
	return verifier, err
}

func parseContentDigests(fields []string) ([]httputil.Digest, error) {
	digests, err := httputil.ParseDigests(digestField, fields)
	if err != nil {
		return nil, newRequestError(http.StatusBadRequest, "%v", err)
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
		digestHash := verifier.hashes[expected.Algorithm]
		if digestHash == nil {
			return newRequestError(http.StatusBadRequest,
				"a %[1]s trailer must use sha-256 and be announced by \"Trailer: %[1]s\"", digestField)
		}
		if actual := digestHash.Sum(nil); !bytes.Equal(actual, expected.Value) {
			return newRequestError(http.StatusBadRequest, "%s mismatch: algorithm=%s expectedDigest=%s actualDigest=%s", digestField,
				expected.Algorithm, base64.StdEncoding.EncodeToString(expected.Value), base64.StdEncoding.EncodeToString(actual))
		}
	}
	return nil
}
