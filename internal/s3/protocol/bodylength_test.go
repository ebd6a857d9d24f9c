package protocol

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestTransferEncodingStoresOnlyAWholeBody(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	content := generateContent(9000)
	body := fmt.Sprintf("%x\r\n%s\r\n1\r\na\r\n0\r\n\r\n", len(content), content)
	targets := []string{"/videos/clip", "/videos/clip?partNumber=1&uploadId=" + f.createUpload("clip")}
	sendChunks := func(target, fields, chunks string) reply {
		return f.startRequest("PUT " + target + " HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n" + fields + "\r\n")(chunks)
	}
	for _, target := range targets {
		for end := len(content); end < len(body); end++ {
			f.expectReply(sendChunks(target, "", body[:end]), http.StatusBadRequest, "IncompleteBody")
		}
		for _, declaredBytes := range []string{"0", "9000", "9002"} {
			f.expectReply(sendChunks(target, "X-Amz-Decoded-Content-Length: "+declaredBytes+"\r\n", body), http.StatusBadRequest, "")
		}
	}
	f.expectNothingStored()
	for _, target := range targets {
		f.expectReply(sendChunks(target, "", body), http.StatusOK, "")
		f.expectReply(sendChunks(target, "X-Amz-Decoded-Content-Length: 9001\r\n", body), http.StatusOK, "")
	}
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, content+"a")
}

func TestFormNeedsABoundaryAfterItsFileButNoLineEnd(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	contents := []string{generateContent(100), generateContent(30_000)}
	sendForm := func(content, ending string) reply {
		parts := formatFormPart(`name="key"`, "clip") + formatFormPart(`name="file"`, content)
		return f.sendRequest(http.MethodPost, "/videos", parts+ending, formContentType)
	}
	ending := formatFormPart(`name="submit"`, "a") + "--b--"
	for _, content := range contents {
		for end := range len("--b") {
			f.expectReply(sendForm(content, ending[:end]), http.StatusBadRequest, "MalformedPOSTRequest")
		}
	}
	f.expectNothingStored()
	for _, ending := range []string{"--b", "--b--", "--b--\r\n", ending} {
		for _, content := range contents {
			f.expectReply(sendForm(content, ending), http.StatusNoContent, "")
			f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
		}
	}
}

func TestCompletionAcceptsThePartsOfAListing(t *testing.T) {
	f := startFixture(t)
	target := "/videos/clip?uploadId=" + f.createUpload("clip")
	etag := f.sendDocument(http.MethodPut, target+"&partNumber=1", "new").header.Get("ETag")
	document := strings.Replace(formatCompletion(etag), "</Part>", "<Size>3</Size><LastModified>2026-01-01T00:00:00.000Z</LastModified></Part>", 1)
	f.expectReply(f.sendDocument(http.MethodPost, target, document), http.StatusOK, "CompleteMultipartUploadResult")
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, "new")
}
