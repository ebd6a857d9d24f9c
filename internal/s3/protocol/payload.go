package protocol

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/s3api/utils"
)

// verifyPayload adds to body the digests that the library verifies only without a form or a presigned URL.
func verifyPayload(ctx context.Context, body io.Reader) (io.Reader, error) {
	request := getRequest(ctx)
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

// validateContentRange refuses one chunk of a resumable upload, which would replace the whole object.
func validateContentRange(ctx context.Context, contentLength *int64) error {
	sizeBytes := aws.ToInt64(contentLength)
	contentRange := string(getRequest(ctx).Request.Header.Peek("Content-Range"))
	if contentRange != "" && contentRange != fmt.Sprintf("bytes 0-%d/%d", sizeBytes-1, sizeBytes) {
		return newNotImplementedError("An upload with a partial Content-Range, unlike a multipart upload,")
	}
	return nil
}
