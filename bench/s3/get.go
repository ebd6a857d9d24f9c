package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/coralreel/coralreel/internal/s3/access"
)

const (
	region          = "us-east-1"
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// requestSigner authorizes request, which reads key.
type requestSigner func(request *http.Request, key string) error

func (b *benchmark) getPresigned(ctx context.Context, m *measurement) error {
	signer := v4.NewSigner()
	return b.getObjects(ctx, m, func(request *http.Request, _ string) error {
		request.URL.RawQuery = "X-Amz-Expires=3600"
		signedURL, _, err := signer.PresignHTTP(ctx, b.keys, request, unsignedPayload, "s3", region, time.Now())
		if err == nil {
			request.URL, err = url.Parse(signedURL)
		}
		return err
	})
}

func (b *benchmark) getWithSignedHeader(ctx context.Context, m *measurement) error {
	signer := v4.NewSigner()
	return b.getObjects(ctx, m, func(request *http.Request, _ string) error {
		request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
		return signer.SignHTTP(ctx, b.keys, request, unsignedPayload, "s3", region, time.Now())
	})
}

func (b *benchmark) getWithReadPath(ctx context.Context, m *measurement) error {
	return b.getObjects(ctx, m, func(request *http.Request, key string) (err error) {
		path := access.ReadPath{Bucket: b.bucket, Key: key, Prefix: key, ExpiresAt: time.Now().Add(time.Hour)}
		request.URL.Path, err = access.SignReadPath([]byte(b.readKey), path)
		return err
	})
}

func (b *benchmark) getObjects(ctx context.Context, m *measurement, signRequest requestSigner) error {
	deadline := time.Now().Add(b.duration)
	return b.runTasks(ctx, b.connectionCount, func(ctx context.Context, _ int) error {
		buffer := make([]byte, 256<<10)
		for time.Now().Before(deadline) {
			index := b.library.drawIndex()
			key := formatKey(index)
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.endpoint+"/"+b.bucket+"/"+key, nil)
			if err != nil {
				return err
			}
			if err := signRequest(request, key); err != nil {
				return err
			}
			expected := b.library.getContent(index)
			startedAt := time.Now()
			if err := b.checkDownload(request, expected, buffer); err != nil {
				return fmt.Errorf("key=%s: %w", key, err)
			}
			m.recordOperation(startedAt, 1, len(expected))
		}
		return nil
	})
}

func (b *benchmark) checkDownload(request *http.Request, expected, buffer []byte) error {
	response, err := b.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength != int64(len(expected)) {
		return fmt.Errorf("status=%d contentLength=%d expectedBytes=%d",
			response.StatusCode, response.ContentLength, len(expected))
	}
	for len(expected) > 0 {
		byteCount, err := io.ReadFull(response.Body, buffer[:min(len(buffer), len(expected))])
		if err != nil {
			return err
		}
		if !bytes.Equal(buffer[:byteCount], expected[:byteCount]) {
			return errors.New("the body differs from the upload")
		}
		expected = expected[byteCount:]
	}
	return nil
}
