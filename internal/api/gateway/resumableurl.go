package gateway

import (
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/api/resumable"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	nodeParameter      = "node"
	keyParameter       = "key"
	referenceParameter = "reference"
	maxReferenceBytes  = 512
)

// resumableGrant permits the creation of one upload.
type resumableGrant struct {
	uploadAddress
	reference string
	maxBytes  int64
	// expiresSeconds is a Unix time, or 0 without a signed URL.
	expiresSeconds int64
}

// encodeQuery returns the parameters in the order of their names.
func (grant resumableGrant) encodeQuery() string {
	query := url.Values{
		expiresParameter: {strconv.FormatInt(grant.expiresSeconds, 10)}, maxBytesParameter: {strconv.FormatInt(grant.maxBytes, 10)},
		nodeParameter: {grant.node}, keyParameter: {grant.key},
	}
	if grant.reference != "" {
		query.Set(referenceParameter, grant.reference)
	}
	return query.Encode()
}

func (grant resumableGrant) getSignedText() string {
	return "coralreel resumable upload URL v1\n" + grant.encodeQuery()
}

func (grant resumableGrant) signURL(key []byte) string {
	return httputil.UploadsPath + "?" + grant.encodeQuery() + "&" + signatureParameter + "=" + computeURLSignature(key, grant.getSignedText())
}

func verifyResumableURL(keys [][]byte, query url.Values, now time.Time) (resumableGrant, error) {
	if !query.Has(keyParameter) {
		return resumableGrant{}, newRequestError(http.StatusUnauthorized, `upload URL is not for a resumable upload: create it with "resumable": true`)
	}
	grant := resumableGrant{uploadAddress: uploadAddress{query.Get(nodeParameter), query.Get(keyParameter)}, reference: query.Get(referenceParameter)}
	grant.expiresSeconds, grant.maxBytes = parseURLLimits(query)
	return grant, verifyURLSignature(keys, query, grant.getSignedText(), now)
}

// createResumableURL chooses the node and the key of the one upload that the URL creates.
func (server *Server) createResumableURL(parameters uploadURLRequest, signingKey []byte, expiresAt time.Time) (string, error) {
	uploads := server.options.Uploads
	if uploads == nil {
		return "", newRequestError(http.StatusConflict, "this server has no resumable uploads")
	}
	node, isKnown := uploads.SelectNode(parameters.Region, false)
	if !isKnown {
		return "", newRequestError(http.StatusBadRequest, "unknown region=%.100q", parameters.Region)
	}
	if len(parameters.Reference) > maxReferenceBytes {
		return "", newRequestError(http.StatusBadRequest, "reference is too long: sizeBytes=%d maxBytes=%d", len(parameters.Reference), maxReferenceBytes)
	}
	if err := uploads.CheckCallbacks(); err != nil && parameters.Reference != "" {
		return "", newRequestError(http.StatusConflict, "%v", err)
	}
	grant := resumableGrant{uploadAddress{node, resumable.NewKey()}, parameters.Reference, parameters.MaxBytes, expiresAt.Unix()}
	return grant.signURL(signingKey), server.checkResumableUploads()
}
