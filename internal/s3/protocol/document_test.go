package protocol

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3response"
)

func formatCompletion(etag string) string {
	return "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
}

func (f *fixture) sendDocument(method, target, document string, fields ...string) reply {
	digest := md5.Sum([]byte(document))
	fields = append(fields, "Content-MD5: "+base64.StdEncoding.EncodeToString(digest[:]))
	return f.sendSignedRequest(method, target, document, "UNSIGNED-PAYLOAD", fields...)
}

func TestNoOperationIgnoresContentOfItsDocument(t *testing.T) {
	f := startFixture(t)
	uploadTarget := "/videos/clip?uploadId=" + f.createUpload("clip")
	etag := f.sendDocument(http.MethodPut, uploadTarget+"&partNumber=1", "new").header.Get("ETag")
	// Each document has the element leaf.
	for _, test := range []struct{ method, target, document, leaf string }{
		{http.MethodPost, uploadTarget, formatCompletion(etag), "ETag"},
		{http.MethodPost, "/videos?delete", "<Delete><Object><Key>clip</Key></Object></Delete>", "Key"},
		{http.MethodPut, "/other", "<CreateBucketConfiguration><LocationConstraint>eu-west-1</LocationConstraint></CreateBucketConfiguration>", "LocationConstraint"},
		{http.MethodPut, "/videos?lifecycle", string(formatLifecycle("<Filter/>" + expirationElement)), "Days"},
		{http.MethodPut, "/videos?cors", `<CORSConfiguration><CORSRule><ID>a</ID><AllowedOrigin>*</AllowedOrigin>
			<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`, "ID"},
	} {
		start, end := "<"+test.leaf+">", "</"+test.leaf+">"
		element := test.document[strings.Index(test.document, start) : strings.Index(test.document, end)+len(end)]
		for _, replacement := range []string{
			element + "<Unknown>a</Unknown>",
			element + "text",
			element + element,
			strings.Replace(element, end, "<Unknown/>"+end, 1),
			strings.Replace(element, ">", ` if="a">`, 1),
		} {
			actual := f.sendDocument(test.method, test.target, strings.Replace(test.document, element, replacement, 1))
			f.expectReply(actual, http.StatusBadRequest, "MalformedXML")
		}
		f.expectReply(f.sendDocument(test.method, test.target, test.document+test.document), http.StatusBadRequest, "MalformedXML")
		document := strings.Replace(strings.TrimPrefix(test.document, "\ufeff"), ">", ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`+"\r\n", 1)
		f.expectReply(f.sendDocument(test.method, test.target, "\ufeff"+xml.Header+document+"\r\n"), http.StatusOK, "")
	}
}

// FuzzValidateDocument checks that a deletion whose document is valid has as many objects as start tags.
func FuzzValidateDocument(f *testing.F) {
	f.Add("<Delete><Object><Key>a</Key></Object><Object><Key><![CDATA[b]]></Key><Size>1</Size></Object></Delete>")
	f.Add("<Delete><Object><Key>a<Object/></Key></Object></Delete><Delete><Object/></Delete>")
	f.Fuzz(func(t *testing.T, document string) {
		var deletion s3response.DeleteObjects
		if deletionSchema.validateDocument([]byte(document)) != nil || xml.Unmarshal([]byte(document), &deletion) != nil {
			return
		}
		tagCount := 0
		decoder := xml.NewDecoder(strings.NewReader(document))
		for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
			if start, isStart := token.(xml.StartElement); isStart && start.Name.Local == "Object" {
				tagCount++
			}
		}
		if len(deletion.Objects) != tagCount {
			t.Errorf("objectCount=%d tagCount=%d", len(deletion.Objects), tagCount)
		}
	})
}

func TestConditionOfACreatedUploadAppliesToItsCompletion(t *testing.T) {
	f := startFixture(t)
	completeUpload := func(condition string) reply {
		var upload struct{ UploadId string } //nolint:revive // This is the element's name.
		f.requireSuccess(xml.Unmarshal([]byte(f.sendDocument(http.MethodPost, "/videos/clip?uploads", "", condition).body), &upload))
		target := "/videos/clip?uploadId=" + upload.UploadId
		etag := f.sendDocument(http.MethodPut, target+"&partNumber=1", condition).header.Get("ETag")
		return f.sendDocument(http.MethodPost, target, formatCompletion(etag))
	}
	f.expectReply(completeUpload("If-None-Match: *"), http.StatusOK, "")
	etag := f.putObject(newPut("clip", "original"))
	f.expectReply(completeUpload("If-None-Match: *"), http.StatusPreconditionFailed, "")
	f.expectReply(completeUpload(`If-Match: "other"`), http.StatusPreconditionFailed, "")
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, "original")
	f.expectReply(completeUpload("If-Match: "+etag), http.StatusOK, "")
}

func TestNoConditionOfAChangeIsDropped(t *testing.T) {
	f := startFixture(t)
	f.putObject(newPut("source", "new"))
	f.putObject(newPut("clip", "original"))
	for _, condition := range []string{
		"If-Match: ", "If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT", `If-Range: "other"`,
		`x-amz-copy-source-if-match: ""`, "x-amz-copy-source-if-size: 1",
		"x-amz-copy-source-if-unmodified-since: 2020-01-01T00:00:00Z",
		"x-amz-copy-source-if-unmodified-since: 01 Jan 2020 00:00:00 +0000",
	} {
		actual := f.sendDocument(http.MethodPut, "/videos/clip", "", "x-amz-copy-source: videos/source", condition)
		f.expectEqual("success with "+condition, actual.status == http.StatusOK, false)
	}
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, "original")
}

func TestCopyComparesEveryETagOfAList(t *testing.T) {
	f := startFixture(t)
	etag := f.putObject(newPut("source", "new"))
	for condition, expectedStatus := range map[string]int{
		`if-none-match: "other", ` + etag: http.StatusPreconditionFailed,
		"if-none-match: W/" + etag:        http.StatusPreconditionFailed,
		`if-none-match: "other", "third"`: http.StatusOK,
		"if-match: " + etag + `, "other"`: http.StatusOK,
		"if-match: W/" + etag:             http.StatusPreconditionFailed,
	} {
		actual := f.sendDocument(http.MethodPut, "/videos/clip", "", "x-amz-copy-source: videos/source", "x-amz-copy-source-"+condition)
		f.expectEqual("status with "+condition, actual.status, expectedStatus)
	}
}
