package protocol

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/s3/access"
)

func TestNegatedForAnyValueAdmitsNoAbsentKey(t *testing.T) {
	f := startFixture(t)
	const condition = `, "Condition": {"ForAnyValue:StringNotLike": {"aws:Referer": ["a*", "b*"]}}}`
	for statements, expected := range map[string][]bool{
		allowReads + "," + privateDeny + condition:     {false, true, false},
		`{"Effect": "Allow", ` + readScope + condition: {false, false, true},
	} {
		f.requireSuccess(f.putPolicy(statements))
		f.expectEqual("absent, listed and other Referer with "+statements, []bool{
			f.isReadAllowed("private/clip"), f.isReadAllowed("private/clip", "Referer: b"), f.isReadAllowed("private/clip", "Referer: c"),
		}, expected)
	}
}

func TestConditionWithAChangedResultIsLogged(t *testing.T) {
	editOptions, readLog := captureLog(t)
	f := startFixture(t, editOptions)
	for _, test := range []struct{ effect, condition, expectedKey string }{
		{"Deny", `"Null": {"s3:prefix": "true"}`, "s3:prefix"},
		{"Deny", `"Null": {"s3:max-keys": "true"}`, "s3:max-keys"},
		{"Deny", `"StringNotLike": {"aws:UserAgent": "*"}`, "aws:UserAgent"},
		{"Allow", `"Null": {"s3:delimiter": "false"}`, "s3:delimiter"},
		{"Allow", `"StringLike": {"aws:Referer": "*"}`, "aws:Referer"},
		{"Allow", `"ForAnyValue:StringNotEquals": {"s3:authType": "POST"}`, "s3:authType"},
		{"Deny", `"ForAnyValue:StringNotLike": {"aws:Referer": "a*"}`, ""},
		{"Deny", `"StringEqualsIfExists": {"s3:prefix": ""}`, ""},
		{"Deny", `"Null": {"s3:authType": "true"}`, ""},
		{"Allow", `"StringLike": {"s3:prefix": "a/*"}`, ""},
		{"Allow", `"NumericLessThan": {"s3:max-keys": 10}`, ""},
	} {
		f.storePolicy(fmt.Sprintf(`{"Statement": [{"Effect": %q, "Principal": "*", "Action": "s3:ListBucket",
			"Resource": "arn:aws:s3:::videos", "Condition": {%s}}]}`, test.effect, test.condition))
		previousLog := readLog()
		f.requireSuccess(f.server.CheckPolicies(t.Context()))
		_, warning, _ := strings.Cut(strings.TrimPrefix(readLog(), previousLog), "level=WARN")
		if (warning == "") != (test.expectedKey == "") || warning != "" && !strings.Contains(warning, "bucket=videos conditionKeys=["+test.expectedKey) {
			t.Errorf("test=%v warning=%q", test, warning)
		}
	}
}

func TestLargePolicyStaysValid(t *testing.T) {
	f := startFixture(t)
	f.createAccessKey("USER")
	accounts := access.Accounts{Index: f.names}
	buildDocument := func(text string) string {
		return `{"Statement": [{"Sid": "` + strings.Repeat(text, 6000) + `", "Effect": "Allow", ` + readScope + `}]}`
	}
	grant := access.Grant{AccessKeyID: "USER", Bucket: testBucket, CanWrite: true}
	f.requireSuccess(f.putDocument(buildDocument("&<>")))
	for range 2 {
		f.requireSuccess(accounts.AddGrant(t.Context(), grant))
		_, err := accounts.RemoveGrants(t.Context(), "USER", testBucket)
		f.requireSuccess(err)
		f.expectEqual("isAllowed after a revocation", f.isReadAllowed("clip"), true)
	}
	// A revocation of release 0.5.0 could store a policy above the limit.
	escaped := buildDocument(`\u0026`)
	f.expectReply(f.sendDocument(http.MethodPut, "/videos?policy", escaped), http.StatusBadRequest, "20480")
	f.storePolicy(escaped)
	f.expectEqual("isAllowed above the limit", f.isReadAllowed("clip"), true)
}
