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
		signatureParameter: {computeURLSignature(key, expiresAt.Unix(), maxBytes)},
	}.Encode()
}

func computeURLSignature(key []byte, expiresSeconds, maxBytes int64) string {
	mac := hmac.New(sha256.New, key)
	mac.Write(fmt.Appendf(nil, "coralreel upload URL v1\n%d\n%d", expiresSeconds, maxBytes))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// verifyUploadURL returns the size limit of a valid URL.
func verifyUploadURL(key []byte, query url.Values, now time.Time) (int64, error) {
	expiresSeconds, expiresErr := strconv.ParseInt(query.Get(expiresParameter), 10, 64)
	maxBytes, maxBytesErr := strconv.ParseInt(query.Get(maxBytesParameter), 10, 64)
	expectedSignature := computeURLSignature(key, expiresSeconds, maxBytes)
	if len(key) == 0 || expiresErr != nil || maxBytesErr != nil ||
		!hmac.Equal([]byte(query.Get(signatureParameter)), []byte(expectedSignature)) {
		return 0, newRequestError(http.StatusUnauthorized, "upload URL has a wrong signature")
	}
	if expiresAt := time.Unix(expiresSeconds, 0); now.After(expiresAt) {
		return 0, newRequestError(http.StatusUnauthorized, "upload URL has expired: expiresAt=%s", expiresAt.UTC().Format(time.RFC3339))
	}
	return maxBytes, nil
}

type uploadURLRequest struct {
	ExpiresInSeconds int64 `json:"expires_in_seconds"`
	MaxBytes         int64 `json:"max_bytes"`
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
	return newJSONResponse(http.StatusCreated, map[string]any{
		"url":        SignUploadURL(server.options.UploadURLKey, expiresAt, parameters.MaxBytes),
		"expires_at": expiresAt.UTC().Format(time.RFC3339),
		"max_bytes":  parameters.MaxBytes,
	})
}

// parseUploadURLRequest accepts an empty body, which selects the defaults.
func parseUploadURLRequest(body io.Reader, maxUploadBytes int64) (uploadURLRequest, error) {
	parameters := uploadURLRequest{ExpiresInSeconds: defaultURLLifetimeSeconds, MaxBytes: maxUploadBytes}
	if err := decodeURLRequest(body, &parameters, "empty or a JSON object with expires_in_seconds and max_bytes"); err != nil {
		return parameters, err
	}
	if err := validateURLLifetime(parameters.ExpiresInSeconds); err != nil {
		return parameters, err
	}
	if parameters.MaxBytes < 1 || parameters.MaxBytes > maxUploadBytes {
		return parameters, newRequestError(http.StatusBadRequest, "max_bytes=%d is outside 1 to %d", parameters.MaxBytes, maxUploadBytes)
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
