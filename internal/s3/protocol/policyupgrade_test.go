package protocol

import (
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
