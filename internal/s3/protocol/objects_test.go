package protocol

import (
	"bufio"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

func TestSizesAtEveryBoundary(t *testing.T) {
	f := startFixture(t)
	for sizeBytes, expectedVideoCount := range map[int]int{
		0: 0, 1: 0, 4096: 0, 4097: 1, 1<<20 - 1: 1, 1 << 20: 1, 1<<20 + 1: 1,
		testExtentBytes: 1, testExtentBytes + 1: 2, 4*testExtentBytes + 1<<20: 5,
	} {
		previousCount := len(f.listExtentIDs())
		content := generateContent(sizeBytes)
		f.expectEqual("ETag", f.putObject(newPut("clip", content)), fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))))
		f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
		f.expectEqual(fmt.Sprint("videoCount at sizeBytes=", sizeBytes), len(f.listExtentIDs())-previousCount, expectedVideoCount)
	}
}

// uploadParts returns the request that completes the upload.
func (f *fixture) uploadParts(creation s3.CreateMultipartUploadInput, contents ...string) *s3.CompleteMultipartUploadInput {
	creation.Bucket = new(testBucket)
	upload, err := f.root.CreateMultipartUpload(f.Context(), &creation)
	f.requireSuccess(err)
	list := &types.CompletedMultipartUpload{}
	for partIndex, content := range contents {
		number := new(int32(2*partIndex + 1))
		output, err := f.root.UploadPart(f.Context(), &s3.UploadPartInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: number,
			Body: strings.NewReader(content), ChecksumAlgorithm: creation.ChecksumAlgorithm,
		})
		f.requireSuccess(err)
		part := types.CompletedPart{PartNumber: number, ETag: output.ETag}
		setChecksum(&part, cmp.Or(listChecksums(output)...))
		list.Parts = append(list.Parts, part)
	}
	return &s3.CompleteMultipartUploadInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: list}
}

func TestMultipartObject(t *testing.T) {
	f := startFixture(t)
	parts := []string{generateContent(5<<20 + 7), generateContent(100)}
	content := strings.Join(parts, "")
	completion := f.uploadParts(s3.CreateMultipartUploadInput{
		Key: new("clip"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeFullObject,
	}, parts...)
	completion.ChecksumCRC32 = new("AAAAAQ==")
	_, err := f.root.CompleteMultipartUpload(t.Context(), completion)
	f.expectCode(err, "BadDigest")
	completion.ChecksumCRC32 = nil
	first, err := f.root.CompleteMultipartUpload(t.Context(), completion)
	f.requireSuccess(err)

	f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
	for partIndex, part := range parts {
		f.expectContent(s3.GetObjectInput{Key: new("clip"), PartNumber: new(int32(partIndex + 1))}, part)
	}
	_, err = f.readObject(f.root, s3.GetObjectInput{Key: new("clip"), PartNumber: new(int32(3))})
	f.expectCode(err, "InvalidPartNumber")
	offsets := []int{0, 1, testExtentBytes - 1, testExtentBytes, 2*testExtentBytes + 1, len(parts[0]), len(parts[0]) + 1, len(content)}
	for startIndex, start := range offsets {
		for _, end := range offsets[startIndex+1:] {
			f.expectContent(s3.GetObjectInput{Key: new("clip"), Range: new(fmt.Sprintf("bytes=%d-%d", start, end-1))}, content[start:end])
		}
	}

	copied := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("suffix")})
	part, err := f.root.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: copied.Bucket, Key: copied.Key, UploadId: copied.UploadId, PartNumber: new(int32(1)),
		CopySource: new("videos/clip"), CopySourceRange: new("bytes=5-"),
	})
	f.requireSuccess(err)
	copied.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}
	_, err = f.root.CompleteMultipartUpload(t.Context(), copied)
	f.requireSuccess(err)
	f.expectContent(s3.GetObjectInput{Key: new("suffix")}, content[5:])

	f.putObject(newPut("clip", "newer"))
	retry, err := f.root.CompleteMultipartUpload(t.Context(), completion)
	f.requireSuccess(err)
	f.expectEqual("ETag of a retry", *retry.ETag, *first.ETag)
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, "newer")
}

func TestKeysAreNeverNormalized(t *testing.T) {
	f := startFixture(t)
	keys := []string{
		"a", "a/", "a//", "/a", "a//b", "a/b", "a/./b", "a/../b", "b", ".", `a\b`, "a%2Fb", "a b", "a+b", "a ", "A",
		"\u00e9", "e\u0301", "a\x00b", "a\nb", "\xff", "a?lifecycle", strings.Repeat("k", model.MaxKeyBytes),
	}
	for _, key := range keys {
		f.putObject(newPut(key, key))
	}
	for _, key := range keys {
		f.expectContent(s3.GetObjectInput{Key: &key}, key)
	}
	var listedKeys []string
	input := &s3.ListObjectsV2Input{Bucket: new(testBucket), MaxKeys: new(int32(2)), EncodingType: types.EncodingTypeUrl}
	for pages := s3.NewListObjectsV2Paginator(f.root, input); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		f.requireSuccess(err)
		for _, object := range page.Contents {
			key, _ := url.QueryUnescape(*object.Key)
			listedKeys = append(listedKeys, key)
		}
	}
	f.expectEqual("keys", listedKeys, slices.Sorted(slices.Values(keys)))
	_, err := f.root.PutObject(t.Context(), newPut(strings.Repeat("k", model.MaxKeyBytes+1), ""))
	f.expectCode(err, "KeyTooLongError")
}

func TestWrongChecksumStoresNothing(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	for _, sizeBytes := range []int{0, 5000, testExtentBytes, 2*testExtentBytes + 3<<19} {
		content := generateContent(sizeBytes)
		for _, field := range []string{
			"Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==", "x-amz-checksum-crc32: AAAAAQ==", "x-amz-content-sha256: " + strings.Repeat("0", 64),
		} {
			f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip", content, field), http.StatusBadRequest, "match")
		}
		f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip?x-amz-checksum-crc32=AAAAAQ==", content), http.StatusBadRequest, "BadDigest")
	}
	f.expectNothingStored()
}

// sendRawUpload sends text, and returns the answer to a half-close or, with shouldStall, to silence.
func (f *fixture) sendRawUpload(text string, shouldStall bool) reply {
	connection, err := net.Dial("tcp", f.address)
	f.requireSuccess(err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /videos/clip HTTP/1.1\r\nHost: test\r\n"+text)
	f.requireSuccess(err)
	if !shouldStall {
		f.requireSuccess(connection.(*net.TCPConn).CloseWrite())
	}
	return f.readReply(http.ReadResponse(bufio.NewReader(connection), nil))
}

func TestTruncatedBodyStoresNothing(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	for _, sizeBytes := range []int{20, 9000, testExtentBytes, testExtentBytes + 3<<19} {
		chunk := fmt.Sprintf("%x\r\n%s\r\n", sizeBytes, generateContent(sizeBytes))
		for _, framing := range []string{
			"Content-Length: 9000000",
			"Transfer-Encoding: chunked",
			"Content-Length: 9000000\r\nX-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\n" +
				"X-Amz-Trailer: x-amz-checksum-crc32\r\nX-Amz-Decoded-Content-Length: " + strconv.Itoa(sizeBytes),
		} {
			for _, body := range []string{chunk, chunk[:len(chunk)-10]} {
				actual := f.sendRawUpload(framing+"\r\n\r\n"+body, false)
				f.expectEqual(fmt.Sprintf("status of framing=%q bodyBytes=%d", framing, len(body)), actual.status/100, 4)
			}
		}
	}
	f.expectNothingStored()
}

func TestStalledUploadTimesOut(t *testing.T) {
	t.Parallel()
	f := startGateway(t, 3*time.Second)
	policy := `{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::videos/*"}]}`
	_, err := f.names.Submit(t.Context(), model.Request{
		CreateBucket: &model.CreateBucket{Name: testBucket, Settings: model.BucketSettings{Policy: []byte(policy)}},
	})
	f.requireSuccess(err)
	f.expectReply(f.sendRawUpload("Content-Length: 90000\r\n\r\nshort", true), http.StatusBadRequest, "RequestTimeout")
	f.expectReply(f.sendRawUpload("Content-Length: 90000\r\n\r\n"+generateContent(9000), true), http.StatusBadRequest, "RequestTimeout")
	f.expectNothingStored()
}

func (f *fixture) postForm(name, value string) reply {
	return f.sendRequest(http.MethodPost, "/videos", buildForm("key=clip", name+"="+value), formContentType)
}

func TestUnsupportedOptionsAreRefused(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	for name, value := range map[string]string{
		"X-Amz-Acl": "public-read", "x-amz-grant-read": "id=a", "x-amz-tagging": "a=b", "x-amz-storage-class": "GLACIER",
		"x-amz-server-side-encryption": "AES256", "x-amz-website-redirect-location": "/a", "x-amz-write-offset-bytes": "5",
	} {
		for _, actual := range []reply{
			f.sendRequest(http.MethodPut, "/videos/clip", "a", name+": "+value),
			f.sendRequest(http.MethodPut, "/videos/clip?"+name+"="+url.QueryEscape(value), "a"),
			f.postForm(name, value),
		} {
			f.expectReply(actual, http.StatusNotImplemented, "NotImplemented")
		}
	}
	f.expectReply(f.postForm("acl", "public-read"), http.StatusNotImplemented, "acl")
	f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip?x-amz-copy-source=videos/a", ""), http.StatusNotImplemented, "copy-source")
	// Without their subresource, these requests would replace the object with their body, or delete it or the bucket.
	for _, subresource := range []string{"encryption", "metadataTable", "attributes", "lifecycle", "policy", "restore", "versioning"} {
		for _, method := range []string{http.MethodPut, http.MethodDelete} {
			f.expectReply(f.sendRequest(method, "/videos/clip?"+subresource, ""), http.StatusNotImplemented, "NotImplemented")
		}
	}
	for _, subresource := range []string{"metadataTable", "versioning", "acl"} {
		f.expectReply(f.sendRequest(http.MethodDelete, "/videos?"+subresource, ""), http.StatusNotImplemented, "NotImplemented")
	}
	f.expectNothingStored()
}

func TestOptionsOfAPresignedURLApply(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	var demotionCount atomic.Int32
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/release") {
			demotionCount.Add(1)
			return
		}
		next.ServeHTTP(writer, request)
	})
	const query = "?x-amz-meta-Creator=42&x-amz-storage-class=STANDARD_IA&x-amz-acl=private&x-amz-checksum-crc32=AAAAAA==&x-id=PutObject"
	f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip"+query, generateContent(testExtentBytes+1)), http.StatusOK, "")
	f.putObject(newPut("hot", generateContent(5000)))
	f.expectEqual("demotionCount", demotionCount.Load(), int32(2))
	f.expectReply(f.sendRequest(http.MethodHead, "/videos/clip", ""), http.StatusOK, "", "x-amz-meta-creator: 42", "x-amz-storage-class: STANDARD_IA")
	f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip?x-amz-meta-a=b%0D%0Ac", ""), http.StatusBadRequest, "InvalidArgument")
}

func TestReadConditionsAndHeaders(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	staleETag := f.putObject(newPut("clip", "first"))
	etag := f.putObject(newPut("clip", "second"))
	for field, expectedStatus := range map[string]int{
		"If-Range: " + etag:                          http.StatusPartialContent,
		"If-Range: " + staleETag:                     http.StatusOK,
		"If-Range: W/" + etag:                        http.StatusOK,
		"If-Match: " + staleETag + ", " + etag:       http.StatusPartialContent,
		"If-Match: W/" + etag:                        http.StatusPreconditionFailed,
		"If-None-Match: " + staleETag + ",W/" + etag: http.StatusNotModified,
	} {
		f.expectEqual(field, f.sendRequest(http.MethodGet, "/videos/clip", "", "Range: bytes=2-", field).status, expectedStatus)
	}
	for contentType, expectedPolicy := range map[string]string{
		"text/html": "sandbox", "video/mp4,text/html": "sandbox", "application/dash+xml": "sandbox", "video/mp4": "",
	} {
		f.sendRequest(http.MethodPut, "/videos/page", "a", "Content-Type: "+contentType)
		f.expectReply(f.sendRequest(http.MethodGet, "/videos/page", ""), http.StatusOK, "a",
			"Content-Type: "+contentType, "Content-Security-Policy: "+expectedPolicy, "X-Content-Type-Options: nosniff")
	}
	families, err := f.registry.Gather()
	if text := fmt.Sprint(families); err != nil || !strings.Contains(text, `"GetObject"`) || !strings.Contains(text, `"412"`) {
		t.Errorf("metrics=%s err=%v", text, err)
	}
}

func TestCopySharesExtents(t *testing.T) {
	f := startFixture(t)
	content := generateContent(testExtentBytes + 1)
	f.putObject(newPut("source", content))
	output, err := f.root.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: new(testBucket), Key: new("copy"), CopySource: new("videos/source"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})
	f.requireSuccess(err)
	digest := sha256.Sum256([]byte(content))
	f.expectEqual("checksum", *output.CopyObjectResult.ChecksumSHA256, base64.StdEncoding.EncodeToString(digest[:]))
	f.expectContent(s3.GetObjectInput{Key: new("copy")}, content)
	f.expectEqual("extentCount", len(f.listExtentIDs()), 2)
}

func TestFailuresOfTheStore(t *testing.T) {
	f := startFixture(t)
	var extentCount, failureCount atomic.Int32
	failureCount.Store(4) // The stream, and the three attempts to repeat it.
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("Content-Type") == videoid.ContentTypeS3Extent && extentCount.Add(1) >= 2 &&
			failureCount.Add(-1) >= 0 {
			_, _ = io.CopyN(io.Discard, request.Body, 1000)
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(writer, request)
	})
	content := generateContent(2 * testExtentBytes)
	if _, err := f.root.PutObject(t.Context(), newPut("clip", content)); err == nil {
		t.Fatal("an upload succeeded without its second extent")
	}
	f.expectNothingStored()
	failureCount.Store(1)
	f.putObject(newPut("buffered", content[:500_000])) // This one is repeated on the other node.

	f.putObject(newPut("clip", content))
	object, err := f.names.Lookup(t.Context(), testBucket, "clip")
	f.requireSuccess(err)
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, object.Extents[1].VideoID) {
			clienttest.RewriteBody(func(body []byte) []byte { return make([]byte, len(body)) })(writer, request, next)
			return
		}
		next.ServeHTTP(writer, request)
	})
	if prefix, err := f.readObject(f.root, s3.GetObjectInput{Key: new("clip")}); !errors.Is(err, io.ErrUnexpectedEOF) || !strings.HasPrefix(content, prefix) {
		t.Errorf("a corrupt extent must end the body after a correct prefix: prefixBytes=%d err=%v", len(prefix), err)
	}
	_, err = f.readObject(f.root, s3.GetObjectInput{Key: new("clip"), Range: new("bytes=-5")})
	f.expectCode(err, "ServiceUnavailable")
}

func TestReadOfACollectedExtentRepeatsTheLookup(t *testing.T) {
	f := startFixture(t)
	f.putObject(newPut("clip", generateContent(5000)))
	collectedID := f.listExtentIDs()[0]
	overwriteObject := sync.OnceFunc(func() {
		_, err := f.root.PutObject(t.Context(), newPut("clip", "newer"))
		f.expectCode(err, "")
	})
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, collectedID) {
			overwriteObject()
			writer.WriteHeader(http.StatusGone)
			return
		}
		next.ServeHTTP(writer, request)
	})
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, "newer")
}

func TestRefusalReachesAClientThatFirstSendsItsWholeBody(t *testing.T) {
	f := startFixture(t)
	const sizeBytes = 32 << 20 // More than the sockets buffer.
	actual := f.sendRawUpload(fmt.Sprintf("Content-Length: %d\r\n\r\n%s", sizeBytes, make([]byte, sizeBytes)), true)
	f.expectReply(actual, http.StatusForbidden, "AccessDenied")
}

func TestStoredHeaderStaysOneField(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	for _, name := range []string{contentDispositionHeader, contentTypeHeader, contentEncodingHeader} {
		f.expectReply(f.postForm(name, "a\r\nSet-Cookie: b"), http.StatusNoContent, "")
		for _, path := range []string{"/videos/clip", f.signReadPath("clip", "clip", time.Hour)} {
			f.expectReply(f.sendRequest(http.MethodGet, path, ""), http.StatusOK, "content", "Set-Cookie: ")
		}
	}
}

func TestAttributesHaveTheDateFormatOfHead(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.putObject(newPut("clip", "content"))
	output, err := f.root.GetObjectAttributes(t.Context(), &s3.GetObjectAttributesInput{
		Bucket: new(testBucket), Key: new("clip"), ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesEtag},
	})
	f.requireSuccess(err)
	header := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header
	expectedDates := f.sendRequest(http.MethodHead, "/videos/clip", "").header["Last-Modified"]
	f.expectEqual("Last-Modified", header["Last-Modified"], expectedDates)
}
