package protocol

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const expectingBodyBytes = drainedBytes + 1

// startExpectingPut sends only the header of a PUT, and returns the first response.
func (f *fixture) startExpectingPut(target, fields string) (net.Conn, *bufio.Reader, reply) {
	connection, err := net.Dial("tcp", f.address)
	f.requireSuccess(err)
	f.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\n%s\r\n\r\n", target, f.address, fields)
	f.requireSuccess(err)
	responses := bufio.NewReader(connection)
	return connection, responses, f.readReply(http.ReadResponse(responses, nil))
}

func (f *fixture) presignPut(signer *s3.Client) (target string) {
	presigned, err := s3.NewPresignClient(signer).PresignPutObject(f.Context(), &s3.PutObjectInput{Bucket: new(testBucket), Key: new("clip")})
	f.requireSuccess(err)
	return strings.TrimPrefix(presigned.URL, "http://"+f.address)
}

func TestUploadIsRefusedInsteadOfContinued(t *testing.T) {
	f := startFixture(t)
	length := fmt.Sprint("Content-Length: ", expectingBodyBytes)
	expectRefusal := func(target, fields string, expectedStatus int, expectedCode string) {
		t.Helper()
		_, _, actual := f.startExpectingPut(target, fields)
		f.expectReply(actual, expectedStatus, expectedCode)
	}
	expectRefusal(f.presignPut(f.newClient("root", "wrong")), length, http.StatusForbidden, "SignatureDoesNotMatch")
	expectRefusal(f.presignPut(f.newClient("absent", "wrong")), length, http.StatusForbidden, "InvalidAccessKeyId")
	expectRefusal("/videos/clip", length, http.StatusForbidden, "AccessDenied")
	expectRefusal("/videos/clip", "Transfer-Encoding: chunked", http.StatusForbidden, "AccessDenied")
	f.allowAnonymousAccess()
	expectRefusal("/absent/clip", length, http.StatusNotFound, "NoSuchBucket")
	expectRefusal("/videos/clip?partNumber=1&uploadId=absent", length, http.StatusNotFound, "NoSuchUpload")
	expectRefusal("/videos/clip", length+"\r\nX-Amz-Tagging: a=b", http.StatusNotImplemented, "NotImplemented")
	expectRefusal("/videos/clip", fmt.Sprint("Content-Length: ", maxBodyBytes+1), http.StatusBadRequest, "EntityTooLarge")
	f.expectNothingStored()
}

func TestContinuedUploadRunsOnce(t *testing.T) {
	f := startFixture(t)
	content := generateContent(expectingBodyBytes)
	f.allowAnonymousAccess()
	for _, testCase := range []struct{ target, fields, body string }{
		{f.presignPut(f.root), fmt.Sprint("Content-Length: ", len(content)), content},
		{
			"/videos/clip", fmt.Sprint("Transfer-Encoding: chunked\r\nX-Amz-Decoded-Content-Length: ", len(content)),
			fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(content), content),
		},
	} {
		f.putObject(newPut("clip", "previous"))
		connection, responses, first := f.startExpectingPut(testCase.target, testCase.fields)
		f.expectReply(first, http.StatusContinue, "")
		f.expectContent(s3.GetObjectInput{Key: new("clip")}, "previous")
		_, err := io.WriteString(connection, testCase.body)
		f.requireSuccess(err)
		f.expectReply(f.readReply(http.ReadResponse(responses, nil)), http.StatusOK, "")
		f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
	}
	families, err := f.registry.Gather()
	if text := fmt.Sprint(families); err != nil || strings.Contains(text, `"400"`) {
		t.Errorf("a trial run was counted: metrics=%s err=%v", text, err)
	}
}
