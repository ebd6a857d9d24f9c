package protocol

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// verifyContentDigests adds to the bytes of an object or a part the digests that the library ignores.
// storeBody verifies the x-amz-checksum-* of the header or the form.
func verifyContentDigests(ctx context.Context, content io.Reader) (_ io.Reader, err error) {
	request, fields := getRequest(ctx), getFormFields(ctx)
	for _, fieldName := range []string{"Content-Digest", "Repr-Digest"} {
		if content, err = verifyDigestField(&request.Request.Header, fieldName, content); err != nil {
			return nil, err
		}
	}
	content = verifyPayloadHash(content, fields[payloadHashOption])
	content = verifyHash(content, fields["content-md5"], utils.HashTypeContentMD5)
	content = verifyPayloadHash(content, findQueryOption(request, payloadHashOption))
	if request.QueryArgs().Has("X-Amz-Signature") {
		content = verifyPayloadHash(content, string(request.Request.Header.Peek(payloadHashOption)))
	}
	for _, checksum := range listQueryChecksums(ctx) {
		content = verifyHash(content, checksum.Value, getHashType(checksum.Algorithm))
	}
	return content, nil
}

// verifyHeaderDigests adds to the whole body of a form or a document the digests in its header. The library verifies
// those only in some operations and forms of authentication.
func verifyHeaderDigests(request *fasthttp.RequestCtx, body io.Reader) io.Reader {
	header := &request.Request.Header
	body = verifyPayloadHash(body, string(header.Peek(payloadHashOption)))
	return verifyHash(body, string(header.Peek("Content-MD5")), utils.HashTypeContentMD5)
}

func verifyPayloadHash(body io.Reader, payloadHash string) io.Reader {
	if utils.IsSpecialPayload(payloadHash) {
		return body
	}
	return verifyHash(body, payloadHash, utils.HashTypeSha256Hex)
}

// verifyHash returns an S3 error instead of io.EOF unless body has the expected value, or that is empty.
func verifyHash(body io.Reader, expected string, hashType utils.HashType) io.Reader {
	if expected == "" {
		return body
	}
	verifier, _ := utils.NewHashReader(body, expected, hashType) // It fails only for an unknown type.
	return verifier
}

// verifyDigestField adds to body the digests in a field of RFC 9530.
func verifyDigestField(header *fasthttp.RequestHeader, fieldName string, body io.Reader) (io.Reader, error) {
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
