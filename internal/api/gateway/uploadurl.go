package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

const (
	expiresParameter   = "expires"
	maxBytesParameter  = "max_bytes"
	signatureParameter = "signature"

	defaultURLLifetimeSeconds = 15 * 60
	maxURLLifetimeSeconds     = 7 * 24 * 60 * 60
	maxURLRequestBytes        = 4 << 10
)

// SignUploadURL returns the path and query to which any client may POST videos of up to maxBytes,
// on any node, until expiresAt. The signature is the unpadded base64url HMAC-SHA256, under key, of
// "coralreel upload URL v1\n" + expires (Unix seconds) + "\n" + maxBytes, both in decimal.
func SignUploadURL(key []byte, expiresAt time.Time, maxBytes int64) string {
	return videosPath + "?" + url.Values{
		expiresParameter:   {strconv.FormatInt(expiresAt.Unix(), 10)},
		maxBytesParameter:  {strconv.FormatInt(maxBytes, 10)},
		signatureParameter: {computeURLSignature(key, getSignedText(expiresAt.Unix(), maxBytes))},
	}.Encode()
}

func getSignedText(expiresSeconds, maxBytes int64) string {
	return fmt.Sprintf("coralreel upload URL v1\n%d\n%d", expiresSeconds, maxBytes)
}

func computeURLSignature(key []byte, signedText string) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(signedText))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// parseURLLimits returns values that no URL is signed with if the parameters are malformed.
func parseURLLimits(query url.Values) (expiresSeconds, maxBytes int64) {
	expiresSeconds, expiresErr := strconv.ParseInt(query.Get(expiresParameter), 10, 64)
	maxBytes, maxBytesErr := strconv.ParseInt(query.Get(maxBytesParameter), 10, 64)
	if expiresErr != nil || maxBytesErr != nil {
		return 0, 0
	}
	return expiresSeconds, maxBytes
}

// verifyURLSignature fails unless one of keys has signed signedText, and the URL has not expired.
func verifyURLSignature(keys [][]byte, query url.Values, signedText string, now time.Time) error {
	if !slices.ContainsFunc(keys, func(key []byte) bool {
		return hmac.Equal([]byte(query.Get(signatureParameter)), []byte(computeURLSignature(key, signedText)))
	}) {
		return newRequestError(http.StatusUnauthorized, "upload URL has a wrong signature")
	}
	expiresSeconds, _ := parseURLLimits(query)
	if expiresAt := time.Unix(expiresSeconds, 0); now.After(expiresAt) {
		return newRequestError(http.StatusUnauthorized, "upload URL has expired: expiresAt=%s", expiresAt.UTC().Format(time.RFC3339))
	}
	return nil
}

// verifyUploadURL returns the size limit of a valid URL.
func verifyUploadURL(keys [][]byte, query url.Values, now time.Time) (int64, error) {
	expiresSeconds, maxBytes := parseURLLimits(query)
	return maxBytes, verifyURLSignature(keys, query, getSignedText(expiresSeconds, maxBytes), now)
}

type uploadURLRequest struct {
	ExpiresInSeconds int64  `json:"expires_in_seconds"`
	MaxBytes         int64  `json:"max_bytes"`
	IsResumable      bool   `json:"resumable"`
	Reference        string `json:"reference"`
	Region           string `json:"region"`
}

func (server *Server) handleUploadURL(request *http.Request) (response, error) {
	if err := checkToken(request, server.options.IsUploadToken, "upload"); err != nil {
		return response{}, err
	}
	parameters, err := parseUploadURLRequest(request.Body, server.maxUploadBytes.Load())
	if err != nil {
		return response{}, err
	}
	expiresAt := time.Now().Add(time.Duration(parameters.ExpiresInSeconds) * time.Second)
	signingKey := server.options.GetUploadURLKeys()[0]
	signedURL := SignUploadURL(signingKey, expiresAt, parameters.MaxBytes)
	if parameters.IsResumable {
		if signedURL, err = server.createResumableURL(parameters, signingKey, expiresAt); err != nil {
			return response{}, err
		}
	}
	return newJSONResponse(http.StatusCreated, map[string]any{
		"url":        signedURL,
		"expires_at": expiresAt.UTC().Format(time.RFC3339),
		"max_bytes":  parameters.MaxBytes,
	})
}

// parseUploadURLRequest accepts an empty body, which selects the defaults.
func parseUploadURLRequest(body io.Reader, maxUploadBytes int64) (uploadURLRequest, error) {
	parameters := uploadURLRequest{ExpiresInSeconds: defaultURLLifetimeSeconds, MaxBytes: maxUploadBytes}
	if err := decodeURLRequest(body, &parameters, "empty or a JSON object with expires_in_seconds and max_bytes, or also resumable, reference and region"); err != nil {
		return parameters, err
	}
	if err := validateURLLifetime(parameters.ExpiresInSeconds); err != nil {
		return parameters, err
	}
	if parameters.MaxBytes < 1 || parameters.MaxBytes > maxUploadBytes {
		return parameters, newRequestError(http.StatusBadRequest, "max_bytes=%d is outside 1 to %d", parameters.MaxBytes, maxUploadBytes)
	}
	if !parameters.IsResumable && (parameters.Reference != "" || parameters.Region != "") {
		return parameters, newRequestError(http.StatusBadRequest, `reference and region need "resumable": true`)
	}
	return parameters, nil
}

// decodeURLRequest leaves parameters unchanged if body is empty.
func decodeURLRequest(body io.Reader, parameters any, expectedForm string) error {
	text, err := io.ReadAll(io.LimitReader(body, maxURLRequestBytes))
	if err != nil {
		return newRequestError(http.StatusBadRequest, "read body: %v", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(parameters); err != nil && !errors.Is(err, io.EOF) {
		return newRequestError(http.StatusBadRequest, "body must be %s: %v", expectedForm, err)
	}
	return nil
}

func validateURLLifetime(seconds int64) error {
	if seconds < 1 || seconds > maxURLLifetimeSeconds {
		return newRequestError(http.StatusBadRequest, "expires_in_seconds=%d is outside 1 to %d", seconds, maxURLLifetimeSeconds)
	}
	return nil
}
