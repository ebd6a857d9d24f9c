package protocol

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

func TestDenyCoversKeysWithAsterisks(t *testing.T) {
	f := startFixture(t)
	user := f.createAccessKey("USER")
	f.requireSuccess(f.putPolicy(`
		{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::videos/*"},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:*",
			"resource": ["arn:aws:s3:::videos/private/*", "arn:aws:s3:::videos/users/*/drafts/*"]}`))
	for _, prefix := range []string{"private/", "private/*", "private/***new*** ", "users/*a/drafts/"} {
		f.expectEqual("rights below "+prefix, f.listRights(user, prefix), "")
		output, err := user.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
			Bucket: new(testBucket),
			Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new(prefix + "clip")}}},
		})
		f.requireSuccess(err)
		f.expectEqual("deletedCount below "+prefix, len(output.Deleted), 0)
	}
	f.expectEqual("rights beside the Deny", f.listRights(user, "*a/"), "copy delete read write")
	for _, query := range []string{"", "?policy", "?policyStatus"} {
		for _, bucketPath := range []string{"/videos/", "/videos%2F"} {
			f.expectReply(f.sendRequest(http.MethodGet, bucketPath+"private/%2Aclip"+query, ""), http.StatusForbidden, "")
			f.expectReply(f.sendRequest(http.MethodGet, bucketPath+"%2Aa/clip"+query, ""), http.StatusNotFound, "NoSuchKey")
		}
	}
}

func TestQuestionMarkMatchesOneCharacter(t *testing.T) {
	f := startFixture(t)
	user := f.createAccessKey("USER")
	f.requireSuccess(f.putPolicy(`
		{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": ["arn:aws:s3:::videos", "arn:aws:s3:::videos/*"]},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::videos/v/?/*"},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::videos",
			"Condition": {"StringLike": {"s3:prefix": "v/?/"}}},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/*",
			"Condition": {"StringLike": {"aws:Referer": [1, "page-?"], "aws:UserAgent": "player-?"}}}`))
	for _, prefix := range []string{"v/e/", "v/é/", "v/日/", "v/🎬/", "v/*/", "v/</"} {
		f.expectEqual("rights below "+prefix, f.listRights(user, prefix), "")
		output, err := user.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
			Bucket: new(testBucket),
			Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new(prefix + "clip")}}},
		})
		f.requireSuccess(err)
		if len(output.Errors) != 1 || !strings.Contains(*output.Errors[0].Message, `"arn:aws:s3:::videos/`+prefix+`clip"`) {
			t.Errorf("prefix=%q: expected one error that names the key, errorCount=%d", prefix, len(output.Errors))
		}
	}
	f.expectEqual("rights below two characters", f.listRights(user, "v/éé/"), "copy delete list read write")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/v/%C3%A9/clip", ""), http.StatusForbidden, "")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/v/%FF/clip", ""), http.StatusForbidden, "")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/a", "", "Referer: page-é", "User-Agent: player-日"), http.StatusForbidden, "")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/a", "", "Referer: page-éé", "User-Agent: player-日"), http.StatusNotFound, "")
}

func TestPolicyParameterEvadesNoDeny(t *testing.T) {
	f := startFixture(t)
	f.requireSuccess(f.putPolicy(`
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
			"Resource": ["arn:aws:s3:::videos/private/100%", "arn:aws:s3:::videos/public/*"]},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/private/*"}`))
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/private/100%25?policy", ""), http.StatusForbidden, "")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/public/100%25?policy", ""), http.StatusNotFound, "NoSuchKey")
}

func TestGrantCoversKeysWithAsterisks(t *testing.T) {
	f := startFixture(t)
	user := f.createAccessKey("USER")
	grant := access.Grant{AccessKeyID: "USER", Bucket: testBucket, Prefix: "own/", CanRead: true, CanWrite: true}
	f.requireSuccess(access.Accounts{Index: f.names}.AddGrant(t.Context(), grant))
	f.expectEqual("rights below the prefix", f.listRights(user, "own/*new* "), "copy read write")
	f.expectEqual("rights beside the prefix", f.listRights(user, "ow*/"), "")

	bucket, err := f.names.GetBucket(t.Context(), testBucket)
	f.requireSuccess(err)
	output, err := f.root.GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	f.expectEqual("policy", *output.Policy, string(bucket.Policy))
}

func TestAsteriskEvadesNoCondition(t *testing.T) {
	const listing = `"Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::videos"`
	f := startFixture(t)
	user := f.createAccessKey("USER")
	for _, statements := range []string{
		`{"Effect": "Allow", ` + listing + `, "Condition": {"StringNotLike": {"s3:prefix": "private/*"}}}`,
		`{"Effect": "Allow", ` + listing + `},
		{"Effect": "Deny", ` + listing + `, "Condition": {"StringLikeIfExists": {"S3:Prefix": ["private/*"]}}}`,
	} {
		f.requireSuccess(f.putPolicy(statements))
		for prefix, expectedCode := range map[string]string{
			"public/": "", "private/a": "AccessDenied", "private/*a": "AccessDenied", "public/*a": "",
		} {
			_, err := user.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(testBucket), Prefix: &prefix})
			f.expectCode(err, expectedCode)
		}
		reply := f.sendRequest(http.MethodGet, "/videos?prefix=private/%2Aa", "")
		f.expectReply(reply, http.StatusForbidden, "AccessDenied")
	}
}

func TestConditionWithoutAValueIsRefused(t *testing.T) {
	f := startFixture(t)
	for condition, expectedCode := range map[string]string{
		`{"StringEquals": {"aws:username": "USER"}}`:               "NotImplemented",
		`{"StringLike": {"AWS:UserId": "US*"}}`:                    "NotImplemented",
		`{"ArnLike": {"aws:PrincipalArn": "arn:aws:iam::*:*"}}`:    "NotImplemented",
		`{"NumericGreaterThan": {"aws:MultiFactorAuthAge": "60"}}`: "NotImplemented",
		`{"StringLike": {"s3:prefix": "${aws:username}/*"}}`:       "NotImplemented",
		`{"StringLike": {"s3:prefix": "aws:username/*"}}`:          "",
	} {
		f.expectCode(f.putPolicy(`{"Effect": "Deny", "Principal": "*", "Action": "s3:ListBucket",
			"Resource": "arn:aws:s3:::videos", "Condition": `+condition+`}`), expectedCode)
	}
}

func TestGrantNamesADeletedKeyOfThePolicy(t *testing.T) {
	f := startFixture(t)
	f.createAccessKey("USER")
	f.createAccessKey("REVOKED")
	f.requireSuccess(f.putPolicy(
		`{"Effect": "Allow", "Principal": {"AWS": "REVOKED"}, "Action": "s3:*", "Resource": "arn:aws:s3:::videos/*"}`))
	_, err := f.names.Submit(t.Context(), model.Request{DeleteAccessKey: &model.DeleteAccessKey{ID: "REVOKED"}})
	f.requireSuccess(err)
	grant := access.Grant{AccessKeyID: "USER", Bucket: testBucket, CanRead: true}
	err = access.Accounts{Index: f.names}.AddGrant(t.Context(), grant)
	if err == nil || !strings.Contains(err.Error(), "REVOKED") {
		t.Errorf("err=%v, expected one that names the deleted key", err)
	}
}

func TestGrantSucceedsBeforeTheGrantsOfADeletedKeyAreRemoved(t *testing.T) {
	f := startFixture(t)
	accounts := access.Accounts{Index: f.names}
	addGrant := func(accessKeyID string) {
		f.createAccessKey(accessKeyID)
		f.requireSuccess(accounts.AddGrant(t.Context(), access.Grant{AccessKeyID: accessKeyID, Bucket: testBucket, CanRead: true}))
	}
	addGrant("KEPT")
	addGrant("OLD")
	_, err := f.names.Submit(t.Context(), model.Request{DeleteAccessKey: &model.DeleteAccessKey{ID: "OLD"}})
	f.requireSuccess(err)
	addGrant("NEW")
	bucket, err := f.names.GetBucket(t.Context(), testBucket)
	f.requireSuccess(err)
	policy, err := access.ParsePolicy(testBucket, bucket.Policy)
	if accessKeyIDs := strings.Join(policy.ListAccessKeys(), " "); err != nil || accessKeyIDs != "KEPT NEW" {
		t.Errorf("accessKeyIDs=%q err=%v", accessKeyIDs, err)
	}
}

// HeadObject needs the same action as GetObject, and is always authorized by the library.
func TestPlainGetIsAuthorizedLikeHead(t *testing.T) {
	f := startFixture(t, trustProxies())
	users := []*s3.Client{f.createAccessKey("USER"), f.createAccessKey("OTHER"), f.newClient("USER", "wrong-secret")}
	buildStatement := func(effect, action, pattern, condition string) string {
		return `{"Effect": "` + effect + `", "Principal": {"AWS": "USER"}, "Action": "s3:` + action +
			`", "Resource": "arn:aws:s3:::videos/` + pattern + `"` + condition + `}`
	}
	getStatus := func(_ any, err error) int {
		responseError, _ := errors.AsType[*awshttp.ResponseError](err)
		return responseError.HTTPStatusCode()
	}
	grant := buildStatement("Allow", "GetObject", "v/*", "")
	allowedCount := 0
	for _, statements := range []string{
		grant,
		grant + "," + buildStatement("Deny", "Get*", "v/private/*", ""),
		buildStatement("Allow", "GetObject", "v/*", `, "Condition": {"Bool": {"aws:SecureTransport": "true"}}`),
		buildStatement("Allow", "PutObject", "*", ""),
		buildStatement("Allow", "GetObject", "v/", ""),
		buildStatement("Allow", "GetObject", "v/*/b*", ""),
	} {
		f.requireSuccess(f.putPolicy(statements))
		for userIndex, user := range users {
			for _, key := range []string{"v/a", "v/private/a", "v/*", "V/a", "va", "w/../v/a", "videos/v/a"} {
				bucket := new(testBucket)
				actual := getStatus(user.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key}))
				expected := getStatus(user.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: &key}))
				if actual != expected {
					t.Errorf("userIndex=%d key=%s policy=%s: actual=%d expected=%d", userIndex, key, statements, actual, expected)
				}
				if actual == http.StatusNotFound {
					allowedCount++
				}
			}
		}
	}
	f.expectEqual("allowedCount", allowedCount, 3+2)
}
