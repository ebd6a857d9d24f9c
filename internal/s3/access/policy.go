package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/index"
)

// maxEditAttempts bounds the attempts to edit a policy that others change meanwhile.
const maxEditAttempts = 32

// statement is an element of a policy, with every field that it has.
type statement map[string]any

type policyDocument struct {
	Version   string `json:",omitempty"`
	ID        string `json:"Id,omitempty"`
	Statement []statement
}

// Grant is a set of rights of one access key to the keys of a bucket that start with Prefix.
type Grant struct {
	AccessKeyID string
	Bucket      string
	Prefix      string
	CanRead     bool
	CanWrite    bool
	CanDelete   bool
	CanList     bool
}

// getStatementPrefix starts the Sid of every statement that AddGrant writes for an access key.
func getStatementPrefix(accessKeyID string) string { return "Grant" + accessKeyID + "Of" }

func (g Grant) buildStatements() (statements []statement) {
	addStatement := func(isGranted bool, resource string, condition any, actions ...string) {
		if !isGranted {
			return
		}
		digest := sha256.Sum256([]byte(actions[0] + " " + g.Prefix))
		element := statement{
			"Sid":       getStatementPrefix(g.AccessKeyID) + hex.EncodeToString(digest[:8]),
			"Effect":    "Allow",
			"Principal": map[string]any{"AWS": []string{g.AccessKeyID}},
			"Action":    actions,
			"Resource":  auth.ResourceArnPrefix + resource,
		}
		if condition != nil {
			element["Condition"] = condition
		}
		statements = append(statements, element)
	}
	objects := g.Bucket + "/" + g.Prefix + "*"
	addStatement(g.CanRead, objects, nil, "s3:GetObject", "s3:GetObjectAttributes", "s3:GetObjectTagging")
	addStatement(g.CanWrite, objects, nil, "s3:PutObject", "s3:AbortMultipartUpload", "s3:ListMultipartUploadParts")
	addStatement(g.CanDelete, objects, nil, "s3:DeleteObject")
	prefixCondition := map[string]any{"StringLike": map[string]string{"s3:prefix": g.Prefix + "*"}}
	addStatement(g.CanList && g.Prefix != "", g.Bucket, prefixCondition, "s3:ListBucket")
	addStatement(
		g.CanList && g.Prefix == "",
		g.Bucket,
		nil,
		"s3:ListBucket",
		"s3:ListBucketMultipartUploads",
		"s3:GetBucketLocation",
	)
	return statements
}

// AddGrant adds statements to the bucket's policy. It is idempotent, and removes no right.
func (a Accounts) AddGrant(ctx context.Context, grant Grant) error {
	if strings.ContainsAny(grant.Prefix, "*?") || strings.Contains(grant.Prefix, "${") {
		return fmt.Errorf("prefix=%q has *, ? or ${, which a policy takes for a pattern", grant.Prefix)
	}
	if _, err := a.Index.GetAccessKey(ctx, grant.AccessKeyID); err != nil {
		return fmt.Errorf("accessKey=%q: %w", grant.AccessKeyID, err)
	}
	return a.editPolicy(ctx, grant.Bucket, func(document *policyDocument) error {
		for _, added := range grant.buildStatements() {
			isSame := func(element statement) bool { return element["Sid"] == added["Sid"] }
			document.Statement = append(slices.DeleteFunc(document.Statement, isSame), added)
		}
		return a.validatePolicy(document, grant.Bucket)
	})
}

func (a Accounts) validatePolicy(document *policyDocument, bucketName string) error {
	policy, _ := json.Marshal(document) // It has only values that JSON can express.
	parsed, err := auth.ParsePolicyDocument(policy)
	if err != nil {
		return err
	}
	for _, element := range parsed.Statement {
		delete(element.Principals, "*")
		// ValidatePolicyDocument reports a failure of the index.
		if missingIDs, _ := a.ResolveAccounts(element.Principals.ToSlice()); len(missingIDs) > 0 {
			return fmt.Errorf("it names the deleted accessKey=%q: remove that with PutBucketPolicy", missingIDs[0])
		}
	}
	err = auth.ValidatePolicyDocument(policy, bucketName, a)
	if invalid, isInvalid := errors.AsType[s3err.S3Error](err); isInvalid {
		return errors.New(invalid.BaseError().Description)
	}
	return err
}

// RemoveGrants removes the statements that AddGrant wrote for an access key. It reports whether others still name it.
func (a Accounts) RemoveGrants(ctx context.Context, accessKeyID, bucketName string) (isStillNamed bool, err error) {
	err = a.editPolicy(ctx, bucketName, func(document *policyDocument) error {
		document.Statement = slices.DeleteFunc(document.Statement, func(element statement) bool {
			return strings.HasPrefix(fmt.Sprint(element["Sid"]), getStatementPrefix(accessKeyID))
		})
		isStillNamed = strings.Contains(fmt.Sprint(document.Statement), accessKeyID)
		return nil
	})
	return isStillNamed, err
}

// RemoveGrantsFromBuckets continues after an error, and returns the first. A bucket that is deleted has no grants.
func (a Accounts) RemoveGrantsFromBuckets(ctx context.Context, accessKeyID string, buckets []*index.Bucket) error {
	var firstErr error
	for _, bucket := range buckets {
		_, err := a.RemoveGrants(ctx, accessKeyID, bucket.Name)
		if !errors.Is(err, index.ErrNoSuchBucket) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// editPolicy changes a policy atomically, so that a concurrent edit cannot restore a right that was removed.
func (a Accounts) editPolicy(ctx context.Context, bucketName string, edit func(*policyDocument) error) (err error) {
	for range maxEditAttempts {
		err = a.attemptEdit(ctx, bucketName, edit)
		if !errors.Is(err, index.ErrPreconditionFailed) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("change the policy of bucket=%q: %w", bucketName, err)
	}
	return nil
}

func (a Accounts) attemptEdit(ctx context.Context, bucketName string, edit func(*policyDocument) error) error {
	bucket, err := a.Index.GetBucket(ctx, bucketName)
	if err != nil {
		return err
	}
	var document policyDocument
	if err := json.Unmarshal(
		[]byte(cmp.Or(string(bucket.Policy), `{"Version": "2012-10-17"}`)),
		&document,
	); err != nil {
		return err
	}
	previousStatements := slices.Clone(document.Statement)
	if err := edit(&document); err != nil || reflect.DeepEqual(document.Statement, previousStatements) {
		return err
	}
	update := &index.UpdateBucket{Name: bucketName, Fields: index.FieldPolicy, IfPolicy: new(string(bucket.Policy))}
	if len(document.Statement) > 0 {
		update.Settings.Policy, _ = json.Marshal(document) // It has only values that JSON can express.
	}
	_, err = a.Index.Submit(ctx, index.Request{UpdateBucket: update})
	return err
}
