package protocol

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// neutralFields are the input fields for which success is the correct answer to any value.
const neutralFields = `RequestPayer BypassGovernanceRetention OptionalObjectAttributes AnnotationDirective
	TransitionDefaultMinimumObjectSize `

const objectFields = `CacheControl ContentDisposition ContentEncoding ContentLanguage ContentType Expires Metadata `

const readFields = `IfModifiedSince IfNoneMatch Range ResponseCacheControl ResponseContentDisposition
	ResponseContentEncoding ResponseContentLanguage ResponseContentType ResponseExpires`

// appliedFields has, by operation, the input fields for which the value of setArbitraryValue is valid.
var appliedFields = map[string]string{
	"GetObject": readFields, "HeadObject": readFields, "GetObjectTagging": "",
	"GetObjectAttributes": "MaxParts PartNumberMarker",
	"PutObject":           objectFields,
	"CopyObject":          objectFields + "CopySourceIfModifiedSince CopySourceIfNoneMatch",
	"DeleteObject":        "", "DeleteObjects": "",
	"CreateMultipartUpload": objectFields, "UploadPart": "", "CompleteMultipartUpload": "", "AbortMultipartUpload": "",
	"UploadPartCopy":       "CopySourceIfModifiedSince CopySourceIfNoneMatch",
	"ListParts":            "MaxParts",
	"ListMultipartUploads": "Delimiter KeyMarker MaxUploads Prefix UploadIdMarker",
	"ListObjects":          "Delimiter Marker MaxKeys Prefix",
	"ListObjectsV2":        "Delimiter FetchOwner MaxKeys Prefix StartAfter",
	"ListObjectVersions":   "Delimiter KeyMarker MaxKeys Prefix",
	"ListBuckets":          "ContinuationToken MaxBuckets Prefix",
	"CreateBucket":         "", "HeadBucket": "", "GetBucketLocation": "",
	"PutBucketPolicy": "", "DeleteBucketPolicy": "", "PutBucketCors": "", "DeleteBucketCors": "",
	"GetBucketAcl": "", "GetBucketVersioning": "", "GetBucketOwnershipControls": "",
	"PutBucketLifecycleConfiguration": "", "DeleteBucketLifecycle": "",
}

// buildRequiredFields returns the values with which operationName succeeds.
func (f *fixture) buildRequiredFields(operationName string) map[string]any {
	if operationName == "CreateBucket" {
		return map[string]any{"Bucket": new("other"), "CreateBucketConfiguration": (*types.CreateBucketConfiguration)(nil)}
	}
	f.putObject(newPut("clip", "content"))
	f.putObject(newPut("source", "content"))
	uploadID := f.createUpload("clip")
	part, err := f.root.UploadPart(f.Context(), &s3.UploadPartInput{
		Bucket: new(testBucket), Key: new("clip"), UploadId: &uploadID, PartNumber: new(int32(1)),
	})
	f.requireSuccess(err)
	fields := map[string]any{
		"Bucket": new(testBucket), "Key": new("clip"), "UploadId": &uploadID, "CopySource": new("videos/source"),
		"Body":             strings.NewReader(""),
		"ContentLength":    new(int64(0)),
		"ObjectAttributes": []types.ObjectAttributes{types.ObjectAttributesEtag},
		"Delete":           &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("clip")}}},
		"MultipartUpload":  &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
		"Policy":           new(`{"Statement": [{"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::videos"}]}`),
		"CORSConfiguration": &types.CORSConfiguration{
			CORSRules: []types.CORSRule{{AllowedMethods: []string{"GET"}, AllowedOrigins: []string{"*"}}},
		},
		"LifecycleConfiguration": &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: "Enabled", Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: new(int32(1))},
		}}},
	}
	if strings.HasPrefix(operationName, "UploadPart") {
		fields["PartNumber"] = new(int32(1))
	}
	return fields
}

func setArbitraryValue(field reflect.Value) {
	switch field.Kind() {
	case reflect.Pointer:
		field.Set(reflect.New(field.Type().Elem()))
		setArbitraryValue(field.Elem())
	case reflect.Slice:
		field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		setArbitraryValue(field.Index(0))
	case reflect.Map:
		field.Set(reflect.ValueOf(map[string]string{"a": "b"}))
	case reflect.Struct:
		field.Set(reflect.ValueOf(time.Unix(1e9, 0)))
	case reflect.Bool:
		field.SetBool(true)
	case reflect.String:
		field.SetString("arbitrary")
	default:
		field.SetInt(99)
	}
}

// A field that the gateway ignores accepts a value that is invalid, or a condition that is false.
func TestNoFieldOfTheSDKIsIgnored(t *testing.T) {
	for operationName, fieldNames := range appliedFields {
		t.Run(operationName, func(t *testing.T) {
			f := startFixture(t)
			method := reflect.ValueOf(f.root).MethodByName(operationName)
			inputType := method.Type().In(1).Elem()
			requiredFields := f.buildRequiredFields(operationName)
			callWithField := func(fieldName string) error {
				input := reflect.New(inputType)
				for field, value := range input.Elem().Fields() {
					if required, isRequired := requiredFields[field.Name]; isRequired {
						value.Set(reflect.ValueOf(required))
					} else if field.Name == fieldName {
						setArbitraryValue(value)
					}
				}
				err, _ := method.Call([]reflect.Value{reflect.ValueOf(t.Context()), input})[1].Interface().(error)
				return err
			}
			for field := range inputType.Fields() {
				_, isRequired := requiredFields[field.Name]
				isValid := slices.Contains(strings.Fields(neutralFields+fieldNames), field.Name)
				if field.IsExported() && !isRequired && !isValid && callWithField(field.Name) == nil {
					t.Errorf("field=%s is ignored", field.Name)
				}
			}
			f.requireSuccess(callWithField(""))
		})
	}
}

func TestIgnoredParameterIsRefused(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.putObject(newPut("clip", "original"))
	uploadID := f.createUpload("clip")
	for _, request := range []string{
		"PUT /clip?versionId=3", "PUT /clip?versionId=null", "PUT /clip?annotation", "PUT /clip?futureSubresource",
		"PUT /clip?x-amz-checksum-future=a", "PUT /clip?versionId=3&partNumber=1&uploadId=" + uploadID,
		"DELETE /clip?annotation&annotationName=a", "DELETE /clip?VersionId=3", "DELETE /clip?x-amz-mfa=1",
		"DELETE /clip?x-amz-if-match-initiated-time=1&uploadId=" + uploadID,
		"GET /clip?annotation", "GET /clip?X-Amz-Server-Side-Encryption-Customer-Algorithm=AES256",
		"GET ?default-storage-class",
	} {
		method, target, _ := strings.Cut(request, " ")
		f.expectEqual("status of "+request, f.sendRequest(method, "/videos"+target, "").status, http.StatusNotImplemented)
	}
	f.expectReply(f.sendRequest(http.MethodDelete, "/videos/clip?X-Amz-Expected-Bucket-Owner=a", ""), http.StatusForbidden, "")
	actual := f.sendRequest(http.MethodGet, "/videos/clip?v=2&x-amz-checksum-mode=ENABLED&x-amz-expected-bucket-owner=root", "")
	f.expectReply(actual, http.StatusOK, "original", "x-amz-checksum-type: FULL_OBJECT")
}

func TestReadOfABucketRefusesIgnoredParameters(t *testing.T) {
	f := startFixture(t)
	f.requireSuccess(f.putPolicy(`{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::videos"}`))
	sendSignedRequest := func(method, target string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, *f.root.Options().BaseEndpoint+target, nil)
		f.requireSuccess(err)
		keys, err := f.root.Options().Credentials.Retrieve(t.Context())
		f.requireSuccess(err)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		f.requireSuccess(v4.NewSigner().SignHTTP(t.Context(), keys, request, "UNSIGNED-PAYLOAD", "s3", Region, time.Now()))
		response, err := f.root.Options().HTTPClient.Do(request)
		f.requireSuccess(err)
		defer response.Body.Close()
		return response.StatusCode
	}
	requests := []string{"HEAD /videos?", "GET /?"}
	for _, name := range slices.Concat(configurationNames, []string{"lifecycle"}) {
		requests = append(requests, "GET /videos?"+name, "GET /videos/?"+name)
		f.expectEqual("status of "+name, sendSignedRequest(http.MethodGet, "/videos?futureOption=a&"+name), http.StatusNotImplemented)
	}
	for _, request := range requests {
		method, target, _ := strings.Cut(request, " ")
		if status := sendSignedRequest(method, target+"&x-id=a"); status != http.StatusOK && status != http.StatusNotFound {
			t.Errorf("request=%q has status=%d", request, status)
		}
		for _, parameter := range []string{"&versionId=3", "&abac", "&x-amz-future-option=a"} {
			f.expectEqual("status of "+request+parameter, sendSignedRequest(method, target+parameter), http.StatusNotImplemented)
		}
	}
	for name := range subresources.names {
		if sendSignedRequest(http.MethodGet, "/videos?abac&"+name) == http.StatusOK {
			t.Errorf("subresource=%s ignores another one", name)
		}
	}
}

func TestUploadVerifiesDigestFields(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	shortDigest := sha256.Sum256([]byte("new"))
	longDigest := sha512.Sum512([]byte("new"))
	fields := []string{
		"Content-Digest: sha-256=:" + base64.StdEncoding.EncodeToString(shortDigest[:]) + ":",
		"Repr-Digest: sha-512=:" + base64.StdEncoding.EncodeToString(longDigest[:]) + ":",
	}
	targets := []string{"/videos/clip", "/videos/clip?partNumber=1&uploadId=" + f.createUpload("clip")}
	for _, target := range targets {
		for _, field := range fields {
			f.expectReply(f.sendRequest(http.MethodPut, target, generateContent(9000), field), http.StatusBadRequest, "BadDigest")
		}
		f.expectReply(f.sendRequest(http.MethodPut, target, "new", "Content-Digest: md5=:AA==:"), http.StatusBadRequest, "InvalidDigest")
		f.expectReply(f.sendRequest(http.MethodPut, target, "new", "Digest: sha-256=AA=="), http.StatusNotImplemented, "Digest")
	}
	f.expectNothingStored()
	for _, target := range targets {
		f.expectReply(f.sendRequest(http.MethodPut, target, "new", fields...), http.StatusOK, "")
	}
}

func TestDenyAppliesToEveryFormOfARequest(t *testing.T) {
	f := startFixture(t)
	f.putObject(newPut("private/clip", "secret"))
	const statement = `{"Principal": "*", "Action": "s3:GetObject", "Effect": `
	for _, restriction := range []string{
		`"Resource": "arn:aws:s3:::videos*/private/*"`,
		`"Resource": "arn:aws:s3:::*/private/*"`,
		`"Resource": "arn:aws:s3:::vide?s/private/*"`,
		`"Resource": "arn:aws:s3:::videos*"`,
		`"Resource": "arn:aws:s3:::videos/*", "Condition": {"Bool": {"aws:SecureTransport": "false"}}`,
		`"Resource": "arn:aws:s3:::videos/*", "Condition": {"NotIpAddress": {"aws:SourceIp": "192.0.2.1/32"}}`,
	} {
		err := f.putPolicy(statement + `"Allow", "Resource": "arn:aws:s3:::videos/*"},` + statement + `"Deny", ` + restriction + `}`)
		actual := f.sendRequest(http.MethodGet, "/videos/private/clip", "", "X-Forwarded-Proto: https", "X-Forwarded-For: 192.0.2.1")
		if actual.status != http.StatusForbidden {
			t.Errorf("restriction=%s: status=%d policyErr=%v", restriction, actual.status, err)
		}
	}
}

func TestNoSuchUploadNamesTheUpload(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	actual := f.sendRequest(http.MethodPut, "/videos/clip?partNumber=1&uploadId=absent", "")
	f.expectReply(actual, http.StatusNotFound, "<UploadId>absent</UploadId>")
}

func TestIgnoredHeaderOfAChangeIsRefused(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.putObject(newPut("clip", "original"))
	for _, request := range []string{
		"PUT X-Amz-Future-Option: a", "PUT X-Amz-If-Match-Size: 1", "PUT X-Amz-Copy-Source-Range: bytes=0-1",
		"PUT X-Amz-Mp-Object-Size: 1", "PUT X-Amz-Version-Id: 3", "PUT X-Amz-Expiration: 1",
		"DELETE X-Amz-Version-Id: 3", "DELETE X-Amz-If-Match-Initiated-Time: 1",
	} {
		method, field, _ := strings.Cut(request, " ")
		actualStatus := f.sendRequest(method, "/videos/clip", "", field).status
		f.expectEqual("status of "+request, actualStatus, http.StatusNotImplemented)
	}
	actual := f.sendRequest(http.MethodGet, "/videos/clip", "", "X-Amz-Future-Option: a")
	f.expectReply(actual, http.StatusOK, "original")
	actual = f.sendRequest(http.MethodPut, "/videos/clip", "", "X-Amz-Cf-Id: a", "X-Amz-Api-Version: 2006-03-01")
	f.expectReply(actual, http.StatusOK, "")

	for name, expectedStatus := range map[string]int{
		"x-amz-future-option": http.StatusNotImplemented, "x-amz-meta-a": http.StatusNoContent,
	} {
		const fieldStart = "--b\r\nContent-Disposition: form-data; name="
		form := fieldStart + "key\r\n\r\nform\r\n" + fieldStart + name + "\r\n\r\na\r\n" +
			fieldStart + "file; filename=a\r\n\r\ncontent\r\n--b--\r\n"
		actual := f.sendRequest(http.MethodPost, "/videos", form, "Content-Type: multipart/form-data; boundary=b")
		f.expectReply(actual, expectedStatus, "")
	}
}

func TestCopyToTheColdClassDemotesItsExtents(t *testing.T) {
	f := startFixture(t)
	var demotionCount atomic.Int32
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/release") {
			demotionCount.Add(1)
			return
		}
		next.ServeHTTP(writer, request)
	})
	f.putObject(newPut("clip", generateContent(testExtentBytes+1)))
	input := &s3.CopyObjectInput{Bucket: new(testBucket), Key: new("copy"), CopySource: new("videos/clip")}
	_, err := f.root.CopyObject(t.Context(), input)
	f.requireSuccess(err)
	input.StorageClass = types.StorageClassStandardIa
	input.IfNoneMatch = new("*")
	_, err = f.root.CopyObject(t.Context(), input)
	f.expectCode(err, "PreconditionFailed")
	f.expectEqual("demotionCount of a hot and a refused copy", demotionCount.Load(), int32(0))
	input.IfNoneMatch = nil
	_, err = f.root.CopyObject(t.Context(), input)
	f.requireSuccess(err)
	f.expectEqual("demotionCount", demotionCount.Load(), int32(2))
}
