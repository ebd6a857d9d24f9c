package protocol

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const formContentType = "Content-Type: multipart/form-data; boundary=b"

// buildForm returns a form with the file "content". Each field is "name=value".
func buildForm(fields ...string) string {
	var body strings.Builder
	for _, field := range fields {
		name, value, _ := strings.Cut(field, "=")
		fmt.Fprintf(&body, "--b\r\nContent-Disposition: form-data; name=%q\r\n\r\n%s\r\n", name, value)
	}
	body.WriteString("--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\"a\"\r\n\r\ncontent\r\n")
	return body.String() + "--b--\r\n"
}

func TestFormIgnoresNoOption(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	sendForm := func(query, form string, fields ...string) reply {
		return f.sendRequest(http.MethodPost, "/videos"+query, form, append(fields, formContentType)...)
	}
	formatDigestField := func(content string) string {
		digest := md5.Sum([]byte(content))
		return "Content-MD5=" + base64.StdEncoding.EncodeToString(digest[:])
	}
	for _, actual := range []reply{
		sendForm("", buildForm("key=incoming/${filename}")),
		sendForm("", buildForm("key=clip", "If-None-Match=*")),
		sendForm("", buildForm("key=clip"), `If-Match: "other"`),
		// A form's signature covers only its fields.
		sendForm("", buildForm("key=clip"), "x-amz-meta-approved: yes"),
		sendForm("?x-amz-meta-approved=yes", buildForm("key=clip")),
		sendForm("?x-amz-meta-approved", buildForm("key=clip")),
		sendForm("?x-amz-storage-class=STANDARD_IA", buildForm("key=clip", "x-amz-storage-class=STANDARD")),
	} {
		f.expectReply(actual, http.StatusNotImplemented, "NotImplemented")
	}
	f.expectReply(sendForm("", buildForm("key=clip", formatDigestField("other"))), http.StatusBadRequest, "BadDigest")
	f.expectNothingStored()
	f.expectReply(sendForm("", buildForm("key=clip", "x-amz-meta-a=b", formatDigestField("content"))), http.StatusNoContent, "")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/clip", ""), http.StatusOK, "content", "x-amz-meta-a: b")
}

func TestPartialOrConditionalChangeKeepsTheObject(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.putObject(newPut("clip", "original"))
	const dateCondition = "If-Unmodified-Since: Mon, 01 Jan 2024 00:00:00 GMT"
	for _, actual := range []reply{
		f.sendRequest(http.MethodPut, "/videos/clip", "new", "Content-Range: bytes 8-10/11"),
		f.sendRequest(http.MethodPut, "/videos/clip", "new", "Content-Range: bytes 0-2/*"),
		f.sendRequest(http.MethodPut, "/videos/clip", "", "Content-Range: bytes */11"),
		f.sendRequest(http.MethodPut, "/videos/clip?append&position=8", "new"),
		f.sendRequest(http.MethodPut, "/videos/clip?uploads", ""),
		f.sendRequest(http.MethodPut, "/videos/clip", "", "x-amz-rename-source: other"),
		f.sendRequest(http.MethodPut, "/videos/clip", "new", dateCondition),
		f.sendRequest(http.MethodPut, "/videos/clip", "new", `If-Match: ""`),
		f.sendRequest(http.MethodDelete, "/videos/clip", "", `If-Match: ""`),
		f.sendRequest(http.MethodDelete, "/videos/clip", "", dateCondition),
		f.sendRequest(http.MethodDelete, "/videos/clip", "", "If-None-Match: *"),
		f.sendRequest(http.MethodDelete, "/videos/clip?X-Amz-If-Match-Size=1", ""),
		f.sendRequest(http.MethodDelete, "/videos/clip?partNumber=1", ""),
		f.sendRequest(http.MethodDelete, "/videos/clip?uploads", ""),
	} {
		f.expectReply(actual, http.StatusNotImplemented, "NotImplemented")
	}
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/clip", ""), http.StatusOK, "original")
	f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip", "new", "Content-Range: bytes 0-2/3"), http.StatusOK, "")
	f.expectReply(f.sendRequest(http.MethodDelete, "/videos/clip", "", "x-amz-if-match-size: 3"), http.StatusNoContent, "")
}

// sendPresignedPut signs each of fields, which are "Name: value".
func (f *fixture) sendPresignedPut(query, body string, fields ...string) reply {
	origin := "http://" + f.address
	request, err := http.NewRequest(http.MethodPut, origin+"/videos/clip?X-Amz-Expires=900"+query, http.NoBody)
	f.requireSuccess(err)
	for _, field := range fields {
		name, value, _ := strings.Cut(field, ": ")
		request.Header.Add(name, value)
	}
	keys := aws.Credentials{AccessKeyID: "root", SecretAccessKey: rootSecret}
	signedURL, _, err := v4.NewSigner().PresignHTTP(f.Context(), keys, request, "UNSIGNED-PAYLOAD", "s3", Region,
		time.Now(), func(options *v4.SignerOptions) { options.DisableHeaderHoisting = true })
	f.requireSuccess(err)
	return f.sendRequest(http.MethodPut, strings.TrimPrefix(signedURL, origin), body, fields...)
}

func (f *fixture) createUpload(key string) (uploadID string) {
	input := &s3.CreateMultipartUploadInput{Bucket: new(testBucket), Key: &key}
	output, err := f.root.CreateMultipartUpload(f.Context(), input)
	f.requireSuccess(err)
	return *output.UploadId
}

func TestPresignedUploadStoresOnlyVerifiedBytes(t *testing.T) {
	f := startFixture(t)
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte("new")))
	const framedBody = "3\r\nnew\r\n0\r\nx-amz-checksum-crc32:AAAAAQ==\r\n\r\n"
	for _, query := range []string{"", "&partNumber=1&uploadId=" + f.createUpload("clip")} {
		for _, field := range []string{
			"Content-Encoding: aws-chunked",
			"x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER",
			"x-amz-trailer: x-amz-checksum-crc32",
		} {
			f.expectReply(f.sendPresignedPut(query, framedBody, field), http.StatusNotImplemented, "NotImplemented")
		}
		f.expectReply(f.sendPresignedPut(query, "old", "x-amz-content-sha256: "+digest), http.StatusBadRequest, "Mismatch")
		f.expectReply(f.sendPresignedPut(query+"&X-Amz-Content-Sha256="+digest, "old"), http.StatusBadRequest, "Mismatch")
	}
	f.expectNothingStored()
	f.expectReply(f.sendPresignedPut("", "new", "x-amz-content-sha256: "+digest), http.StatusOK, "")
	f.expectReply(f.sendPresignedPut("&X-Amz-Content-Sha256=UNSIGNED-PAYLOAD", "new"), http.StatusOK, "")
}

func TestCompletionVerifiesTheChecksumInItsQuery(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	target := "/videos/clip?uploadId=" + f.createUpload("clip")
	etag := f.sendRequest(http.MethodPut, target+"&partNumber=1", "new").header.Get("ETag")
	body := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	actual := f.sendRequest(http.MethodPost, target+"&x-amz-checksum-crc64nvme=AAAAAAAAAAE=", body)
	f.expectReply(actual, http.StatusBadRequest, "BadDigest")
	f.expectReply(f.sendRequest(http.MethodPost, target, body), http.StatusOK, "")
}

func TestSignedReadDoesNotRedirectARestrictedObject(t *testing.T) {
	f := startFixture(t)
	_, err := f.names.Submit(t.Context(), model.Request{UpdateBucket: &model.UpdateBucket{
		Name: testBucket, Fields: model.FieldRedirectURL, Settings: model.BucketSettings{RedirectURL: f.cluster.Endpoints[0]},
	}})
	f.requireSuccess(err)
	for cacheControl, expectedStatus := range map[string]int{
		"max-age=86400, Private":           http.StatusOK,
		"no-store":                         http.StatusOK,
		"no-cache":                         http.StatusOK,
		"max-age=5":                        http.StatusOK,
		"max-age=86400, s-maxage=0":        http.StatusOK,
		"public, max-age=86400, immutable": http.StatusTemporaryRedirect,
	} {
		input := newPut("clip", generateContent(minRedirectBytes+1))
		input.CacheControl = &cacheControl
		f.putObject(input)
		actual := f.sendRequest(http.MethodGet, f.signReadPath("clip", "clip", time.Hour), "")
		f.expectEqual("status with "+cacheControl, actual.status, expectedStatus)
	}
}
