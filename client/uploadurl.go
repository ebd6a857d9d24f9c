package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// UploadURLOptions are the optional parameters of CreateUploadURL.
type UploadURLOptions struct {
	// Lifetime is rounded down to seconds, and must be from 1 s to a week. Default 15 min.
	Lifetime time.Duration `json:"-"`
	// MaxBytes defaults to the cluster's upload.max_bytes.
	MaxBytes int64 `json:"max_bytes,omitzero"`
	// IsResumable makes the URL create one resumable upload, instead of accepting any number of plain ones.
	IsResumable bool `json:"resumable,omitzero"`
	// Reference is posted to upload.callback_url with the ID of that upload.
	Reference string `json:"reference,omitzero"`
	// Region keeps that upload until it is complete. The default is the region of the node that is asked.
	Region string `json:"region,omitzero"`
}

// UploadURL lets its holder upload without a token until it expires.
type UploadURL struct {
	// Path is relative to any node, or to their proxy.
	Path      string    `json:"url"`
	ExpiresAt time.Time `json:"expires_at"`
	MaxBytes  int64     `json:"max_bytes"`
}

// CreateUploadURL needs the upload token.
func (c *Client) CreateUploadURL(ctx context.Context, options UploadURLOptions) (UploadURL, error) {
	parameters := struct {
		UploadURLOptions
		ExpiresInSeconds *int64 `json:"expires_in_seconds,omitzero"`
	}{UploadURLOptions: options}
	if options.Lifetime != 0 {
		parameters.ExpiresInSeconds = new(int64(options.Lifetime / time.Second))
	}
	document, _ := json.Marshal(parameters) // It has only strings, integers and a boolean.
	creation := request{method: http.MethodPost, path: "/v1/upload-urls", header: c.newAuthorizedHeader(), document: string(document)}
	creation.header.Set("Content-Type", "application/json")
	var created UploadURL
	if err := c.executeRequest(ctx, c.endpoints, creation, func(a *attempt) error { return a.decodeJSON(&created) }); err != nil {
		return UploadURL{}, fmt.Errorf("create upload URL: %w", err)
	}
	return created, nil
}
