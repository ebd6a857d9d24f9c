package access

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/versity/versitygw/auth"
)

func TestLibraryClassifiesEachActionAlike(t *testing.T) {
	for _, action := range allActions {
		if action.IsValid() != nil || *action.IsObjectAction() != slices.Contains(objectActions, action) {
			t.Errorf("action=%s", action)
		}
	}
}

// FuzzParsePolicy checks that the library can read the evaluation of any stored policy, and that an edit keeps its validity.
func FuzzParsePolicy(f *testing.F) {
	const scope = `"Principal": {"AWS": ["A"]}, "Action": "s3:Get*", "Resource": "arn:aws:s3:::b/*"`
	for _, seed := range []string{
		`{"Statement": {"Effect": "Allow", ` + scope + `, "Condition": {"DateLessThan": {"aws:CurrentTime": ["2099-01-01", 7]}}}}`,
		`{"Statement": [{"Effect": "Deny", ` + scope + `, "Resource": 1, "Condition": {"Null": {"aws:SourceIp": true}}}, null], "Statement": 1}`,
		`{"Statement": [{"Effect": "Deny", ` + scope + `, "Condition": {"NumericEquals": {"s3:max-keys": 1}}}]}`,
		`{`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		policy, err := ParsePolicy("b", document)
		resolved := policy.SelectStatements("A", "").BuildDocument(func() *Request { return &Request{MaxKeys: new("")} })
		if parseErr := json.Unmarshal(resolved, &auth.BucketPolicy{}); parseErr != nil {
			t.Fatalf("resolved=%s: %v", resolved, parseErr)
		}
		if err != nil || !json.Valid(document) || len(document) > maxPolicyBytes/8 {
			return
		}
		added := Grant{AccessKeyID: "A", Bucket: "b", CanRead: true}.buildStatements()
		edited, err := ParsePolicy("b", replaceStatements("b", document, func(string) bool { return false }, added))
		if err != nil || len(edited.statements) != len(policy.statements)+1 {
			t.Fatalf("after a grant: statementCount=%d err=%v", len(edited.statements), err)
		}
	})
}
