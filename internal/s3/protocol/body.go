package protocol

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const (
	// maxBodyBytes is S3's limit of one PutObject or UploadPart.
	maxBodyBytes        = 5 << 30
	payloadHashOption   = "x-amz-content-sha256"
	decodedLengthOption = "x-amz-decoded-content-length"
	// chunkedContentLength is fasthttp's length of a body with Transfer-Encoding: chunked.
	chunkedContentLength = -1
	// framedPayloadPrefix starts each value of payloadHashOption that announces aws-chunked framing.
	framedPayloadPrefix = "STREAMING-"
)

var errIncompleteBody = s3err.GetAPIError(s3err.ErrIncompleteBody)

// rawBody is the HTTP body of a PUT or POST, below all of the library's readers. Unlike fasthttp's stream, it returns
// io.EOF only after the last byte that HTTP has announced, and otherwise an S3 error.
type rawBody struct {
	stream io.Reader
	// unreadBytes is negative for Transfer-Encoding: chunked.
	unreadBytes int64
	// isFramed replaces io.EOF with an error. The library's decoder of signed chunks passes that value on,
	// so its own io.EOF would not prove that it has verified the final chunk and the trailer.
	isFramed bool
	end      error
	// formPrefix has the bytes that were read so far, while isRecording.
	formPrefix  []byte
	isRecording bool
}

type rawBodyKey struct{}

// wrapRawBody makes the library read the body of request through a rawBody.
func wrapRawBody(request *fasthttp.RequestCtx) {
	if !request.IsPut() && !request.IsPost() {
		return
	}
	header := &request.Request.Header
	// The library's wrapper of the stream remains below, because it drains what a handler has not read.
	stream, _ := request.Value(string(utils.ContextKeyBodyStream)).(io.Reader)
	if probe := getBodyProbe(request); probe != nil {
		stream = probe
	}
	body := &rawBody{
		stream:      cmp.Or[io.Reader](stream, http.NoBody),
		unreadBytes: int64(header.ContentLength()),
		isFramed:    request.IsPut() && strings.HasPrefix(string(header.Peek(payloadHashOption)), framedPayloadPrefix),
		isRecording: findFormBoundary(request) != "",
	}
	request.SetUserValue(rawBodyKey{}, body)
	request.RemoveUserValue(string(utils.ContextKeyBodyStream))
	request.Request.SetBodyStream(body, header.ContentLength())
}

func getRawBody(ctx context.Context) *rawBody {
	body, _ := ctx.Value(rawBodyKey{}).(*rawBody)
	return body
}

func (body *rawBody) Read(buffer []byte) (byteCount int, err error) {
	if body.end == nil {
		byteCount, err = body.stream.Read(buffer)
		body.unreadBytes -= int64(byteCount)
		if body.isRecording {
			body.formPrefix = append(body.formPrefix, buffer[:byteCount]...)
		}
		switch {
		case err == nil || err == io.EOF && body.unreadBytes <= 0:
			body.end = err
		case errors.Is(err, os.ErrDeadlineExceeded):
			body.end = errRequestTimeout
		default:
			body.end = errIncompleteBody
		}
	}
	switch {
	case !body.isFramed || !errors.Is(body.end, io.EOF):
		return byteCount, body.end
	case byteCount > 0:
		return byteCount, nil
	default:
		return 0, errIncompleteBody
	}
}

// discardRest reads what follows the content, such as the epilogue of a form. It fails unless the body is complete.
func (body *rawBody) discardRest() error {
	body.isFramed = false
	_, err := io.Copy(io.Discard, body)
	return err
}

// reportStalledBody answers a body that has timed out with RequestTimeout, which clients retry.
// The library's parsers report it as malformed.
func reportStalledBody(request *fasthttp.RequestCtx) {
	body := getRawBody(request)
	if body != nil && errors.Is(body.end, errRequestTimeout) && request.Response.StatusCode() == http.StatusBadRequest {
		writeError(request, errRequestTimeout)
	}
}

// openContent returns the bytes of an object or a part, given the library's reader and length. The result returns
// io.EOF only if the HTTP body is complete, its framing and signatures are valid to their end, and it has the declared
// length and digests. That holds for every form of authentication.
func openContent(ctx context.Context, decoded io.Reader, declaredBytes int64) (io.Reader, error) {
	if err := validateFraming(ctx, decoded, declaredBytes); err != nil {
		return nil, err
	}
	content := &contentReader{decoded: decoded, raw: getRawBody(ctx), maxBytes: declaredBytes}
	if request := getRequest(ctx); !request.IsPost() { // For a form, declaredBytes is only an upper bound.
		content.minBytes, content.maxBytes = findLengthRange(request, declaredBytes)
	}
	if content.minBytes > maxBodyBytes {
		return nil, s3err.GetEntityTooLargeErr(content.minBytes, maxBodyBytes)
	}
	return verifyContentDigests(ctx, content)
}

// findLengthRange returns the permitted sizes of a PUT's content. declaredBytes is 0 for a plain body with
// Transfer-Encoding: chunked, which ends with its last chunk.
func findLengthRange(request *fasthttp.RequestCtx, declaredBytes int64) (minBytes, maxBytes int64) {
	header := &request.Request.Header
	if header.ContentLength() != chunkedContentLength {
		return declaredBytes, declaredBytes // Like S3, this ignores a larger decodedLengthOption beside Content-Length.
	}
	text := cmp.Or(string(header.Peek(decodedLengthOption)), findQueryOption(request, decodedLengthOption))
	if decodedBytes, err := strconv.ParseInt(text, 10, 64); err == nil {
		return decodedBytes, decodedBytes
	}
	return 0, math.MaxInt64
}

// validateFraming refuses a request that announces framing or a trailer which decoded would not verify and remove.
func validateFraming(ctx context.Context, decoded io.Reader, declaredBytes int64) error {
	header := &getRequest(ctx).Request.Header
	decoder, isDecoded := decoded.(middlewares.ChecksumReader)
	// With the digest of the body in a signed header, S3 takes aws-chunked for a coding of the object itself.
	payloadHash := string(header.Peek(payloadHashOption))
	isVerbatim := len(header.Peek("Authorization")) > 0 && payloadHash != "" && !utils.IsSpecialPayload(payloadHash)
	for name, value := range listOptions(ctx, getFormFields(ctx)) {
		isIgnored := false
		switch name {
		case "x-amz-trailer":
			isIgnored = !isDecoded || !strings.EqualFold(value, checksumPrefix+decoder.Algorithm())
		case "trailer":
			isIgnored = !isDecoded || strings.Contains(strings.ToLower(value), "digest")
		case payloadHashOption:
			isIgnored = !isDecoded && strings.HasPrefix(value, framedPayloadPrefix)
		case "content-encoding":
			isIgnored = !isDecoded && !isVerbatim && utils.HasAwsChunkedEncoding(value)
		case decodedLengthOption:
			decodedBytes, err := strconv.ParseInt(value, 10, 64)
			isIgnored = err != nil || decodedBytes < declaredBytes // The difference would be framing.
		}
		if isIgnored && value != "" {
			return newError(http.StatusNotImplemented, "NotImplemented",
				"This value of %s is not implemented. An aws-chunked body or its trailer needs the matching %s* value "+
					"in the header %s, and cannot be part of a form or use a presigned URL.",
				name, framedPayloadPrefix, payloadHashOption)
		}
	}
	return nil
}

// contentReader decides whether the io.EOF of decoded ends a whole body. It returns no other error but S3's.
type contentReader struct {
	decoded   io.Reader
	raw       *rawBody
	minBytes  int64
	maxBytes  int64
	readBytes int64
	end       error
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	if r.end != nil {
		return 0, r.end
	}
	byteCount, err := r.decoded.Read(buffer)
	r.readBytes += int64(byteCount)
	_, isS3Error := errors.AsType[s3err.S3Error](err)
	switch {
	case isS3Error:
		r.end = err
	case err != nil && err != io.EOF:
		r.end = errIncompleteBody
	case r.readBytes > r.maxBytes || err == io.EOF && r.readBytes < r.minBytes:
		r.end = s3err.GetAPIError(s3err.ErrContentLengthMismatch)
	case r.readBytes > maxBodyBytes:
		r.end = s3err.GetEntityTooLargeErr(r.readBytes, maxBodyBytes)
	case err == io.EOF:
		r.end = cmp.Or(r.raw.discardRest(), io.EOF)
	}
	return byteCount, r.end
}
