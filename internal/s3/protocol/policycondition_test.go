package protocol

import (
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	readScope   = `"Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/*"`
	allowReads  = `{"Effect": "Allow", ` + readScope + `}`
	privateDeny = `{"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/private/*"`
)

func trustProxies(addressRanges ...string) func(*Options) {
	return func(options *Options) {
		options.TrustedProxies = []netip.Prefix{}
		for _, addressRange := range addressRanges {
			options.TrustedProxies = append(options.TrustedProxies, netip.MustParsePrefix(addressRange))
		}
	}
}

// captureLog returns an edit of Options, and a function that returns the gateway's log.
func captureLog(t *testing.T) (editOptions func(*Options), readLog func() string) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = logFile.Close() })
	return func(options *Options) { options.Logger = slog.New(slog.NewTextHandler(logFile, nil)) }, func() string {
		content, err := os.ReadFile(logFile.Name())
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
}

func (f *fixture) putDocument(document string) error {
	_, err := f.root.PutBucketPolicy(f.Context(), &s3.PutBucketPolicyInput{Bucket: new(testBucket), Policy: &document})
	return err
}

// storePolicy bypasses the validation, as a release with a weaker one did.
func (f *fixture) storePolicy(document string) {
	_, err := f.names.Submit(f.Context(), model.Request{UpdateBucket: &model.UpdateBucket{
		Name: testBucket, Fields: model.FieldPolicy, Settings: model.BucketSettings{Policy: []byte(document)},
	}})
	f.requireSuccess(err)
}

func (f *fixture) isReadAllowed(key string, fields ...string) bool {
	status := f.sendRequest(http.MethodGet, "/videos/"+key, "", fields...).status
	if status != http.StatusForbidden && status != http.StatusNotFound {
		f.Errorf("key=%s status=%d", key, status)
	}
	return status == http.StatusNotFound
}

func TestInvalidPolicyIsRefused(t *testing.T) {
	f := startFixture(t, trustProxies())
	buildDeny := func(condition string) string { return privateDeny + `, "Condition": ` + condition + `}` }
	buildScoped := func(action, resource string) string {
		return `{"Effect": "Deny", "Principal": "*", "Action": "` + action + `", "Resource": "arn:aws:s3:::` + resource + `"}`
	}
	for statement, expectedText := range map[string]string{
		buildDeny(`{"DateLessThan": {"aws:CurrentTime": "01/01/2099"}}`):                        "01/01/2099",
		buildDeny(`{"DateLessThan": {"aws:CurrentTime": "20990101"}}`):                          "20990101",
		buildDeny(`{"DateLessThan": {"aws:CurrentTime": "2099-01-01T00:00:00"}}`):               "expected a date",
		buildDeny(`{"NumericLessThan": {"aws:EpochTime": "NaN"}}`):                              "NaN",
		buildDeny(`{"NumericLessThan": {"s3:signatureAge": "ten"}}`):                            "ten",
		buildDeny(`{"NumericLessThan": {"aws:CurrentTime": 4000000000}}`):                       "cannot compare",
		buildDeny(`{"Bool": {"aws:SecureTransport": "no"}}`):                                    "true or false",
		buildDeny(`{"StringEquals": {"aws:SecureTransport": "False"}}`):                         "cannot compare",
		buildDeny(`{"StringEquals": {"aws:SourceIp": "10.0.0.0/8"}}`):                           "cannot compare",
		buildDeny(`{"NotIpAddress": {"aws:SourceIp": "300.1.1.1/40"}}`):                         "300.1.1.1/40",
		buildDeny(`{"Null": {"aws:Referer": "yes"}}`):                                           "true or false",
		buildDeny(`{"NullIfExists": {"aws:Referer": true}}`):                                    "NullIfExists",
		buildDeny(`{"StringLike": {"aws:Referer": []}}`):                                        "has no value",
		buildDeny(`{"StringLike": {"aws:Referer": null}}`):                                      "is not a string",
		buildDeny(`{"StringLike": {"aws:Referrer": "a"}}`):                                      "aws:Referrer",
		buildDeny(`{"StringLike": {"s3:prefix": "a"}}`):                                         "do not apply",
		buildDeny(`{"StringLike": {"aws:Referer": "a", "AWS:referer": "b"}}`):                   "occurs twice",
		buildDeny(`{"StringLike": {"aws:Referer": "a"}, "StringLike": {"aws:UserAgent": "b"}}`): "occurs twice",
		privateDeny + `, "resource": "arn:aws:s3:::videos/drafts/*"}`:                           "occurs twice",
		allowReads + `], "Statement": [` + allowReads:                                           "occurs twice",
		allowReads + `], "Statements": [` + allowReads:                                          "Statements",
		`{"Effect": "Deny", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/*"}`:     "field Principal",
		`{"Effect": "Deny", "Principal": "*", "Resource": "arn:aws:s3:::videos/*"}`:             "field Action",
		strings.Replace(privateDeny, `"*"`, `{"AWS": "root", "Service": "s3"}`, 1) + `}`:        "Invalid principal",
		strings.Replace(privateDeny, `"*"`, `{"AWS": ["root", "NOSUCHKEY"]}`, 1) + `}`:          "Invalid principal",
		buildScoped("s3:GetObject", "videos2/*"):                                                "invalid resource",
		buildScoped("s3:GetObjec?", "videos"):                                                   "does not apply",
		buildScoped("s3:*Bucket*", "videos/*"):                                                  "does not apply",
	} {
		if err := f.putPolicy(statement); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("statement=%s err=%v expectedText=%q", statement, err, expectedText)
		}
	}
}

func TestValidFormsOfAPolicyAreStoredAndApplied(t *testing.T) {
	f := startFixture(t)
	user := f.createAccessKey("USER")
	const resources = `"Resource": ["arn:aws:s3:::videos", "arn:aws:s3:::videos/*"]`
	for _, document := range []string{
		`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "*", ` + resources + `}}`,
		`{"Id": "a", "Statement": [{"Effect": "Allow", "Principal": {"AWS": "*"}, "Action": "S3:get*", ` + resources + `}]}`,
		"\uFEFF\r\n{\"Statement\": [{\"Effect\": \"Allow\", \"Principal\": \"*\", \"Action\": \"s3:*\", \"Resource\": \"arn:aws:s3:::videos*\"}]}\r\n",
	} {
		f.requireSuccess(f.putDocument(document))
		f.expectEqual("isAllowed by "+document, f.isReadAllowed("clip"), true)
		for _, reader := range []*s3.Client{f.root, user} {
			output, err := reader.GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: new(testBucket)})
			f.requireSuccess(err)
			f.expectEqual("policy", *output.Policy, strings.TrimPrefix(document, "\uFEFF"))
			status, err := reader.GetBucketPolicyStatus(t.Context(), &s3.GetBucketPolicyStatusInput{Bucket: new(testBucket)})
			f.requireSuccess(err)
			f.expectEqual("isPublic", *status.PolicyStatus.IsPublic, true)
		}
		grant := access.Grant{AccessKeyID: "USER", Bucket: testBucket, CanWrite: true}
		f.requireSuccess(access.Accounts{Index: f.names}.AddGrant(t.Context(), grant))
		f.expectEqual("isAllowed after a grant", f.isReadAllowed("clip"), true)
	}
	f.requireSuccess(f.putPolicy(allowReads))
	_, err := user.GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: new(testBucket)})
	f.expectCode(err, "AccessDenied")
}

func TestInvalidStoredPolicyFailsClosed(t *testing.T) {
	editOptions, readLog := captureLog(t)
	f := startFixture(t, editOptions)
	f.createAccessKey("USER")
	accounts := access.Accounts{Index: f.names}
	const grant = `{"Sid": "GrantUSEROf0", "Effect": "Allow", "Principal": "USER", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::videos/*"}`
	for statements, isPublicKeyAllowed := range map[string]bool{
		allowReads + "," + privateDeny + `, "Condition": {"DateLessThan": {"aws:CurrentTime": "01/01/2099"}}}`:   true,
		allowReads + "," + privateDeny + `, "Resource": "arn:aws:s3:::videos/drafts/*"}`:                         true,
		allowReads + "," + privateDeny + `, "Effect": "Allow"}`:                                                  true,
		allowReads + "," + strings.Replace(privateDeny, `"Principal": "*",`, "", 1) + `}`:                        true,
		allowReads + "," + privateDeny + `, "Condition": {"NotIpAddress": {"aws:SourceIp": "127.0.0.1"}}}`:       true,
		privateDeny + `}], "Statement": [` + allowReads:                                                          false,
		`{"Effect": "Allow", ` + readScope + `, "Condition": {"DateNotEquals": {"aws:CurrentTime": "today"}}}`:   false,
		`{"Effect": "Allow", ` + readScope + `, "Condition": {"Null": {"aws:Referer": false}}, "Condition": {}}`: false,
		`{"Effect": "Allow", ` + readScope + `, "Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.1"}}}`:      false,
	} {
		f.storePolicy(`{"Statement": [` + grant + "," + statements + `]}`)
		previousLog := readLog()
		f.requireSuccess(f.server.CheckPolicies(t.Context()))
		if lines := strings.TrimPrefix(readLog(), previousLog); !strings.Contains(lines, "level=ERROR") || !strings.Contains(lines, "bucket=videos") {
			t.Errorf("statements=%s log=%q", statements, lines)
		}
		for range 2 { // An edit must keep the invalid parts.
			f.expectEqual("private and public with "+statements,
				[]bool{f.isReadAllowed("private/clip"), f.isReadAllowed("clip")}, []bool{false, isPublicKeyAllowed})
			f.requireSuccess(accounts.RemoveGrantsFromBuckets(t.Context(), "USER", []*model.Bucket{{Name: testBucket}}))
		}
		bucket, err := f.names.GetBucket(t.Context(), testBucket)
		f.requireSuccess(err)
		f.expectEqual("has the revoked grant", strings.Contains(string(bucket.Policy), "USER"), false)
	}
}

func TestConditionsDescribeTheClientAndNeverAProxy(t *testing.T) {
	forwarded := []string{"X-Forwarded-For: 192.0.2.7", "X-Forwarded-Proto: https"}
	conditions := []string{
		`{"IpAddress": {"aws:SourceIp": "127.0.0.0/8"}}`, `{"IpAddress": {"aws:SourceIp": "192.0.2.0/24"}}`,
		`{"Bool": {"aws:SecureTransport": false}}`, `{"Bool": {"aws:SecureTransport": true}}`,
	}
	// Each character of expected is the result of one condition: true, false or unknown.
	for name, testCase := range map[string]struct {
		editOptions func(*Options)
		fields      []string
		expected    string
	}{
		"default":                {func(*Options) {}, nil, "????"},
		"default behind a proxy": {func(*Options) {}, forwarded, "????"},
		"no proxy":               {trustProxies(), nil, "TFTF"},
		"omitted proxy":          {trustProxies("10.0.0.0/8"), forwarded, "????"},
		"trusted proxy":          {trustProxies("127.0.0.1/32"), forwarded, "FTFT"},
		"proxy without headers":  {trustProxies("127.0.0.1/32"), nil, "????"},
		"proxy that appends":     {trustProxies("127.0.0.1/32"), append(forwarded, "X-Forwarded-For: 198.51.100.1"), "????"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, testCase.editOptions)
			for conditionIndex, condition := range conditions {
				allow := `{"Effect": "Allow", ` + readScope + `, "Condition": ` + condition + `}`
				f.expectCode(f.putPolicy(allow), map[bool]string{true: "NotImplemented"}[strings.HasPrefix(name, "default")])
				f.storePolicy(`{"Statement": [` + allow + `]}`)
				f.expectEqual("Allow if "+condition, f.isReadAllowed("clip", testCase.fields...), testCase.expected[conditionIndex] == 'T')
				f.storePolicy(`{"Statement": [` + allowReads + "," + strings.Replace(allow, "Allow", "Deny", 1) + `]}`)
				f.expectEqual("Deny if "+condition, f.isReadAllowed("clip", testCase.fields...), testCase.expected[conditionIndex] == 'F')
			}
		})
	}
}

func TestGrantsCoverTheNullVersion(t *testing.T) {
	f := startFixture(t)
	user := f.createAccessKey("USER")
	grant := access.Grant{AccessKeyID: "USER", Bucket: testBucket, Prefix: "own/", CanRead: true, CanDelete: true, CanList: true}
	f.requireSuccess(access.Accounts{Index: f.names}.AddGrant(t.Context(), grant))
	for key, expectedCode := range map[string]string{"own/clip": "", "other/clip": "AccessDenied"} {
		f.putObject(newPut(key, "content"))
		_, err := user.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new(testBucket), Prefix: &key})
		f.expectCode(err, expectedCode)
		_, err = f.readObject(user, s3.GetObjectInput{Key: &key, VersionId: new("null")})
		f.expectCode(err, expectedCode)
		_, err = user.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(testBucket), Key: &key, VersionId: new("null")})
		f.expectCode(err, expectedCode)
	}
	output, err := user.ListBuckets(t.Context(), &s3.ListBucketsInput{})
	f.requireSuccess(err)
	f.expectEqual("count of buckets with a listable prefix", len(output.Buckets), 1)
}

func TestEmptyHeaderIsAValueButNoPrecondition(t *testing.T) {
	f := startFixture(t)
	f.requireSuccess(f.putPolicy(allowReads + `,
		{"Effect": "Deny", ` + readScope + `, "Condition": {"StringEquals": {"aws:Referer": ""}}},
		{"Effect": "Allow", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::videos/*",
			"Condition": {"Null": {"s3:if-none-match": false}}}`))
	f.expectEqual("reads", []bool{f.isReadAllowed("clip"), f.isReadAllowed("clip", "Referer: ")}, []bool{true, false})
	f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip", "a", "If-None-Match: "), http.StatusForbidden, "")
	f.expectReply(f.sendRequest(http.MethodPut, "/videos/clip", "a", "If-None-Match: *"), http.StatusOK, "")
}
