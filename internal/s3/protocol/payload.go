package protocol

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"golang.org/x/net/http/httpguts"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// verifyPayload adds to body the digests that the library ignores, at least in a form or a presigned URL.
func verifyPayload(ctx context.Context, body io.Reader) (io.Reader, error) {
	request := getRequest(ctx)
	for _, fieldName := range []string{"Content-Digest", "Repr-Digest"} {
		var err error
		body, err = verifyDigestField(&request.Request.Header, fieldName, body)
		if err != nil {
			return nil, err
		}
	}
	if fields := getFormFields(ctx); fields["content-md5"] != "" {
		return utils.NewHashReader(body, fields["content-md5"], utils.HashTypeContentMD5)
	}
	if !request.QueryArgs().Has("X-Amz-Signature") {
		return body, nil
	}
	digest := ""
	for name, value := range listOptions(ctx, nil) {
		isPayloadHash := name == "x-amz-content-sha256"
		switch {
		case name == "x-amz-trailer", isPayloadHash && utils.IsStreamingPayload(value),
			name == "content-encoding" && utils.HasAwsChunkedEncoding(value):
			// The library would pass the chunk framing and the trailer on as content.
			return nil, newNotImplementedError("An aws-chunked body with a presigned URL")
		case isPayloadHash && !utils.IsSpecialPayload(value):
			digest = cmp.Or(digest, value) // The query comes first, and is always signed.
		}
	}
	if digest == "" {
		return body, nil
	}
	return utils.NewHashReader(body, digest, utils.HashTypeSha256Hex)
}

// verifyDigestField adds to body the digests in a field of RFC 9530.
func verifyDigestField(header *fasthttp.RequestHeader, fieldName string, body io.Reader) (io.Reader, error) {
	if httpguts.HeaderValuesContainsToken([]string{string(header.Peek("Trailer"))}, fieldName) {
		return nil, newNotImplementedError(fieldName + " in a trailer")
	}
	var values []string
	for _, value := range header.PeekAll(fieldName) {
		values = append(values, string(value))
	}
	digests, err := httputil.ParseDigests(fieldName, values)
	if err != nil {
		return nil, newError(http.StatusBadRequest, "InvalidDigest", "%v.", err)
	}
	for _, digest := range digests {
		body = &digestReader{body, fieldName, digest, httputil.NewDigestHash(digest.Algorithm)}
	}
	return body, nil
}

// digestReader returns BadDigest instead of io.EOF unless body has the expected digest.
type digestReader struct {
	body      io.Reader
	fieldName string
	expected  httputil.Digest
	hash      hash.Hash
}

func (r *digestReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.body.Read(buffer)
	r.hash.Write(buffer[:byteCount])
	if errors.Is(err, io.EOF) && !bytes.Equal(r.hash.Sum(nil), r.expected.Value) {
		err = newError(http.StatusBadRequest, "BadDigest",
			"The body does not have the %s digest in %s.", r.expected.Algorithm, r.fieldName)
	}
	return byteCount, err
}

// validateContentRange refuses one chunk of a resumable upload, which would replace the whole object.
func validateContentRange(ctx context.Context, contentLength *int64) error {
	sizeBytes := aws.ToInt64(contentLength)
	contentRange := string(getRequest(ctx).Request.Header.Peek("Content-Range"))
	if contentRange != "" && contentRange != fmt.Sprintf("bytes 0-%d/%d", sizeBytes-1, sizeBytes) {
		return newNotImplementedError("An upload with a partial Content-Range, unlike a multipart upload,")
	}
	return nil
}
