package protocol

import (
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coralreel/coralreel/internal/s3/access"
)

var variableFieldPattern = regexp.MustCompile(`time=\S+ level=\S+ msg=| address=127\S+| bucket=videos`)

func TestDeletesNameTheirAccessKey(t *testing.T) {
	editOptions, readLog := captureLog(t)
	f := startFixture(t, editOptions)
	deletion := &s3.DeleteObjectInput{Bucket: new(testBucket), Key: new("a\nb")}
	_, err := f.root.DeleteObject(t.Context(), deletion)
	f.requireSuccess(err)
	_, err = f.newClient("root", "wrong-secret").DeleteObject(t.Context(), deletion)
	f.expectCode(err, "SignatureDoesNotMatch")
	_, err = f.root.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: new(testBucket), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("c")}, {Key: new("d"), VersionId: new("7")}}},
	})
	f.requireSuccess(err)
	_, err = f.root.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	_, err = f.root.DeleteBucketPolicy(t.Context(), &s3.DeleteBucketPolicyInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	_, err = f.root.DeleteBucketCors(t.Context(), &s3.DeleteBucketCorsInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	_, err = f.root.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(testBucket)})
	f.requireSuccess(err)

	actual := variableFieldPattern.ReplaceAllString(readLog(), "")
	const expected = `CreateBucket outcome=succeeded caller=root method=PUT status=200
DeleteObject outcome=started caller=root key="a\nb"
DeleteObject outcome=succeeded caller=root key="a\nb" status=204
DeleteObject outcome=refused caller=(anonymous) claimed_caller=root method=DELETE key="a\nb" status=403
DeleteObject outcome=started caller=root key=c
DeleteObject outcome=started caller=root key=d
DeleteObject outcome=succeeded caller=root key=c status=204
DeleteObject outcome=refused caller=root key=d status=400 error=InvalidArgument
BucketLifecycle outcome=succeeded caller=root method=DELETE status=204
DeleteBucketPolicy outcome=succeeded caller=root method=DELETE status=204
DeleteBucketCors outcome=succeeded caller=root method=DELETE status=204
DeleteBucket outcome=succeeded caller=root method=DELETE status=204`
	if strings.TrimSpace(actual) != expected {
		t.Errorf("actual:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestDeniedKeyOfABatchIsAudited(t *testing.T) {
	editOptions, readLog := captureLog(t)
	f := startFixture(t, editOptions)
	user := f.createAccessKey("USER")
	grant := access.Grant{AccessKeyID: "USER", Bucket: testBucket, Prefix: "own/", CanDelete: true}
	f.requireSuccess(access.Accounts{Index: f.names}.AddGrant(t.Context(), grant))
	previousLog := readLog()
	for _, objects := range [][]types.ObjectIdentifier{{{Key: new("own/a")}, {Key: new("b")}}, {{Key: new("c")}}} {
		_, err := user.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
			Bucket: new(testBucket), Delete: &types.Delete{Objects: objects, Quiet: new(true)},
		})
		f.requireSuccess(err)
	}
	f.expectEqual("log", variableFieldPattern.ReplaceAllString(strings.TrimPrefix(readLog(), previousLog), ""),
		`DeleteObject outcome=started caller=USER key=own/a
DeleteObject outcome=succeeded caller=USER key=own/a status=204
DeleteObject outcome=refused caller=USER key=b status=403 error=AccessDenied
DeleteObject outcome=refused caller=USER key=c status=403 error=AccessDenied
`)
}
