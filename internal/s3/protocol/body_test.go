package protocol

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const signedChunksPayload = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"

func (f *fixture) signRequest(request *http.Request, payloadHash string) {
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	keys := aws.Credentials{AccessKeyID: "root", SecretAccessKey: rootSecret}
	f.requireSuccess(v4.NewSigner().SignHTTP(f.Context(), keys, request, payloadHash, "s3", Region, time.Now()))
}

// sendSignedRequest is sendRequest with the root key.
func (f *fixture) sendSignedRequest(method, target, body, payloadHash string, fields ...string) reply {
	request, err := http.NewRequest(method, "http://"+f.address+target, strings.NewReader(body))
	f.requireSuccess(err)
	for _, field := range fields {
		name, value, _ := strings.Cut(field, ": ")
		request.Header.Add(name, value)
	}
	f.signRequest(request, payloadHash)
	return f.readReply((&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request))
}

// encodeSignedChunks returns content as one chunk of the signed request, the final chunk and, unless it is empty, trailer.
func encodeSignedChunks(request *http.Request, content, trailer string) string {
	computeMAC := func(key []byte, text string) []byte {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(text))
		return mac.Sum(nil)
	}
	timestamp := request.Header.Get("X-Amz-Date")
	scope := []string{timestamp[:8], Region, "s3", "aws4_request"}
	key := []byte("AWS4" + rootSecret)
	for _, element := range scope {
		key = computeMAC(key, element)
	}
	_, signature, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
	signTexts := func(kind string, texts ...string) string {
		lines := []string{"AWS4-HMAC-SHA256-" + kind, timestamp, strings.Join(scope, "/"), signature}
		for _, text := range texts {
			lines = append(lines, fmt.Sprintf("%x", sha256.Sum256([]byte(text))))
		}
		signature = hex.EncodeToString(computeMAC(key, strings.Join(lines, "\n")))
		return signature
	}
	body := fmt.Sprintf("%x;chunk-signature=%s\r\n%s\r\n", len(content), signTexts("PAYLOAD", "", content), content)
	body += "0;chunk-signature=" + signTexts("PAYLOAD", "", "") + "\r\n"
	if trailer != "" {
		body += trailer + "\r\nx-amz-trailer-signature:" + signTexts("TRAILER", trailer+"\n") + "\r\n"
	}
	return body + "\r\n"
}

// signChunkedUpload returns the header, without Content-Length and its end, and the body of an upload in signed chunks.
func (f *fixture) signChunkedUpload(target, content string, hasTrailer bool) (header, body string) {
	request, err := http.NewRequest(http.MethodPut, "http://test"+target, http.NoBody)
	f.requireSuccess(err)
	request.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(len(content)))
	payloadHash, trailer := signedChunksPayload, ""
	if hasTrailer {
		checksum, err := computeChecksum(strings.NewReader(content), "CRC32")
		f.requireSuccess(err)
		request.Header.Set("X-Amz-Trailer", "x-amz-checksum-crc32")
		payloadHash, trailer = payloadHash+"-TRAILER", "x-amz-checksum-crc32:"+checksum.Value
	}
	f.signRequest(request, payloadHash)
	var fields strings.Builder
	f.requireSuccess(request.Header.Write(&fields))
	return "PUT " + target + " HTTP/1.1\r\nHost: test\r\n" + fields.String(), encodeSignedChunks(request, content, trailer)
}

// startRequest sends text. The result sends the rest, closes its side of the connection, and returns the answer.
func (f *fixture) startRequest(text string) func(rest string) reply {
	connection, err := net.Dial("tcp", f.address)
	f.requireSuccess(err)
	_, err = io.WriteString(connection, text)
	f.requireSuccess(err)
	return func(rest string) reply {
		defer connection.Close()
		_, err = io.WriteString(connection, rest)
		f.requireSuccess(err)
		f.requireSuccess(connection.(*net.TCPConn).CloseWrite())
		return f.readReply(http.ReadResponse(bufio.NewReader(connection), nil))
	}
}

func TestEveryPrefixOfSignedChunksIsRefused(t *testing.T) {
	f := startFixture(t)
	content := generateContent(9000) // The library reads a smaller body before it calls a handler.
	targets := []string{"/videos/clip", "/videos/clip?partNumber=1&uploadId=" + f.createUpload("clip")}
	sendUpload := func(header, body string, declaredBytes int) int {
		return f.startRequest(fmt.Sprintf("%sContent-Length: %d\r\n\r\n", header, declaredBytes))(body).status
	}
	for _, target := range targets {
		for _, hasTrailer := range []bool{false, true} {
			header, body := f.signChunkedUpload(target, content, hasTrailer)
			for end := strings.Index(body, content) + len(content) - 1; end < len(body); end++ {
				for _, declaredBytes := range []int{end, len(body)} {
					if status := sendUpload(header, body[:end], declaredBytes); status != http.StatusBadRequest {
						t.Fatalf("status=%d target=%s missingBytes=%d declaredBytes=%d", status, target, len(body)-end, declaredBytes)
					}
				}
			}
			f.expectEqual("status short of Content-Length", sendUpload(header, body, len(body)+1), http.StatusBadRequest)
		}
	}
	f.expectNothingStored()
	for _, target := range targets {
		for _, hasTrailer := range []bool{false, true} {
			header, body := f.signChunkedUpload(target, content, hasTrailer)
			f.expectEqual("status of the whole body", sendUpload(header, body, len(body)), http.StatusOK)
		}
	}
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
}

func TestUndecodedFramingIsRefused(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	const framedBody = "3\r\nnew\r\n0\r\nx-amz-checksum-crc32:AAAAAQ==\r\n\r\n"
	bodyHash := fmt.Sprintf("%x", sha256.Sum256([]byte(framedBody)))
	for _, target := range []string{"/videos/clip", "/videos/clip?partNumber=1&uploadId=" + f.createUpload("clip")} {
		replies := []reply{
			f.sendRequest(http.MethodPut, target, framedBody, "Content-Encoding: aws-chunked"),
			f.sendSignedRequest(http.MethodPut, target, framedBody, "STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD"),
			f.sendSignedRequest(http.MethodPut, target, framedBody, signedChunksPayload,
				"X-Amz-Trailer: x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length: 3"),
		}
		for _, field := range []string{"X-Amz-Trailer: x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length: 3"} {
			replies = append(replies,
				f.sendRequest(http.MethodPut, target, framedBody, field),
				f.sendSignedRequest(http.MethodPut, target, framedBody, "UNSIGNED-PAYLOAD", field),
				f.sendSignedRequest(http.MethodPut, target, framedBody, bodyHash, field))
		}
		for _, actual := range replies {
			f.expectReply(actual, http.StatusNotImplemented, "aws-chunked")
		}
	}
	f.expectNothingStored()
}

func TestEveryDeclaredDigestIsVerified(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	wrongHash := strings.Repeat("0", 64)
	const correctCRC, wrongMD5 = "a+NERQ==", "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA=="
	target := "/videos/clip?uploadId=" + f.createUpload("clip")
	for _, actual := range []reply{
		f.sendRequest(http.MethodPut, "/videos/clip?x-amz-content-sha256="+wrongHash, "new"),
		f.sendRequest(http.MethodPut, "/videos/clip?x-amz-checksum-crc32c=AAAAAQ==", "new", "x-amz-checksum-crc32: "+correctCRC),
		f.postForm("x-amz-content-sha256", wrongHash),
		f.sendRequest(http.MethodPost, "/videos", buildForm("key=clip"), formContentType, wrongMD5),
		f.sendRequest(http.MethodPost, target, formatCompletion("etag"), wrongMD5),
	} {
		f.expectReply(actual, http.StatusBadRequest, "match")
		f.expectEqual("isInvalidPart", strings.Contains(actual.body, "InvalidPart"), false)
	}
	f.expectNothingStored()
	f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip", "new", "x-amz-checksum-crc32: "+correctCRC), http.StatusOK, "")
}

func TestStallInAnyFramingIsRetryable(t *testing.T) {
	t.Parallel()
	f := startGateway(t, 3*time.Second)
	policy := `{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::videos/*"}]}`
	_, err := f.names.Submit(t.Context(), model.Request{
		CreateBucket: &model.CreateBucket{Name: testBucket, Settings: model.BucketSettings{Policy: []byte(policy)}},
	})
	f.requireSuccess(err)
	const header = "Content-Length: 90000\r\nX-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\nX-Amz-Decoded-Content-Length: 80000"
	f.expectReply(f.sendRawUpload(header+"\r\n\r\n2328\r\n"+generateContent(9000)+"\r\n", true), http.StatusBadRequest, "RequestTimeout")
	f.expectNothingStored()
}

// startHeldUpload returns once the gateway has authorized a PUT of "clip" and has stored its first extent.
func (f *fixture) startHeldUpload(target string) func() reply {
	extentCount := len(f.listExtentIDs())
	content := generateContent(testExtentBytes + 1)
	sendRest := f.startRequest(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", target, f.address, len(content)+1, content))
	testsupport.WaitUntil(f, time.Minute, "the first extent is stored", func() bool { return len(f.listExtentIDs()) > extentCount })
	return func() reply { return sendRest("a") }
}

func TestUploadEndsWithWhatAuthorizedIt(t *testing.T) {
	f := startFixture(t)
	_, err := f.names.Submit(t.Context(), model.Request{CreateAccessKey: &model.CreateAccessKey{
		AccessKey: model.AccessKey{ID: "uploader", Secret: "secret"},
	}})
	f.requireSuccess(err)
	f.allowAnonymousAccess()
	presigned, err := s3.NewPresignClient(f.newClient("uploader", "secret")).PresignPutObject(t.Context(),
		&s3.PutObjectInput{Bucket: new(testBucket), Key: new("clip")})
	f.requireSuccess(err)
	finishPresigned := f.startHeldUpload(strings.TrimPrefix(presigned.URL, "http://"+f.address))
	finishAnonymous := f.startHeldUpload("/videos/clip")

	_, err = f.names.Submit(t.Context(), model.Request{DeleteAccessKey: &model.DeleteAccessKey{ID: "uploader"}})
	f.requireSuccess(err)
	f.expectReply(finishPresigned(), http.StatusForbidden, "InvalidAccessKeyId")

	_, err = f.root.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	_, err = f.root.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	f.putObject(newPut("clip", "original"))
	f.expectReply(finishAnonymous(), http.StatusNotFound, "NoSuchBucket")
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, "original")
}

func formatFormPart(disposition, value string) string {
	return "--b\r\nContent-Disposition: form-data; " + disposition + "\r\n\r\n" + value + "\r\n"
}

func TestFormStoresOnlyItsFile(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	content := generateContent(30_000)
	key, file := formatFormPart(`name="key"`, "clip"), formatFormPart(`name="file"; filename="a"`, content)
	poster := formatFormPart(`name="x-ignore-poster"; filename="a"`, "poster")
	sendParts := func(parts ...string) reply {
		return f.sendRequest(http.MethodPost, "/videos", strings.Join(parts, "")+"--b--\r\n", formContentType)
	}
	for _, parts := range [][]string{
		{key, poster, file},
		{key, formatFormPart(`name="x-ignore-poster"; filename=""`, ""), file},
		{key, poster},
		{key, file, file},
		{key, file, poster},
		{key, file, formatFormPart(`name="If-None-Match"`, "*")},
		{formatFormPart(`name="key"`, "other"), key, file},
		{key, formatFormPart(`name="bucket"`, "other"), file},
	} {
		f.expectReply(sendParts(parts...), http.StatusBadRequest, "InvalidArgument")
	}
	for _, parts := range [][]string{
		{key, formatFormPart(`name="file"`+"\r\nContent-Transfer-Encoding: base64", "bmV3")},
		{key, formatFormPart(`name="If-Unmodified-Since"`, "Mon, 01 Jan 2024 00:00:00 GMT"), file},
		{key, formatFormPart(`name="Content-Digest"`, "sha-256=:AAAA:"), file},
	} {
		f.expectReply(sendParts(parts...), http.StatusNotImplemented, "NotImplemented")
	}
	form := key + file + "--b--\r\n"
	header := fmt.Sprintf("POST /videos HTTP/1.1\r\nHost: test\r\n%s\r\nContent-Length: %d\r\n\r\n", formContentType, len(form))
	for _, missingBytes := range []int{1, 2, 4, 5, 100} {
		f.expectReply(f.startRequest(header)(form[:len(form)-missingBytes]), http.StatusBadRequest, "IncompleteBody")
	}
	// The library ends this file at the line that starts like the boundary.
	f.expectReply(sendParts(key, formatFormPart(`name="file"`, "a\r\n--bc\r\n"+content)), http.StatusBadRequest, "Malformed")
	f.expectNothingStored()

	foreignFields := formatFormPart(`name="x-ignore-a"`, "b") + formatFormPart(`name="submit"`, "Upload")
	f.expectReply(sendParts(key, foreignFields, formatFormPart(`name="File"`, content), foreignFields), http.StatusNoContent, "")
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
}
