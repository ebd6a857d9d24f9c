package access

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// maxEditAttempts bounds the attempts to edit a policy that others change meanwhile.
const maxEditAttempts = 32

// ErrNoGrant is the result of a revocation in a bucket whose policy does not name the access key.
var ErrNoGrant = errors.New("the policy has no grant of that access key")

// grantStatement has the elements of a statement that AddGrant writes.
type grantStatement map[string]any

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

func (g Grant) buildStatements() (statements []grantStatement) {
	addStatement := func(isGranted bool, resource string, condition any, actions ...string) {
		if !isGranted {
			return
		}
		digest := sha256.Sum256([]byte(actions[0] + " " + g.Prefix))
		element := grantStatement{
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

// AddGrant adds statements to the bucket's policy. It is idempotent, and removes no right of an existing key.
func (a Accounts) AddGrant(ctx context.Context, grant Grant) error {
	if strings.ContainsAny(grant.Prefix, "*?") || strings.Contains(grant.Prefix, "${") {
		return fmt.Errorf("prefix=%q has *, ? or ${, which a policy takes for a pattern", grant.Prefix)
	}
	if _, err := a.Index.GetAccessKey(ctx, grant.AccessKeyID); err != nil {
		return fmt.Errorf("accessKey=%q: %w", grant.AccessKeyID, err)
	}
	added := grant.buildStatements()
	isReplaced := func(id string) bool {
		return slices.ContainsFunc(added, func(element grantStatement) bool { return element["Sid"] == id })
	}
	return a.editPolicy(ctx, grant.Bucket, func(document []byte) ([]byte, error) {
		document = replaceStatements(grant.Bucket, document, isReplaced, added)
		// The deletion of a key precedes the removal of its grants, which may be in progress or interrupted.
		policy, _ := ParsePolicy(grant.Bucket, document) // The validation reports the error.
		deletedIDs, err := a.ResolveAccounts(slices.DeleteFunc(policy.ListAccessKeys(), func(id string) bool { return id == grant.AccessKeyID }))
		if err != nil {
			return nil, err
		}
		for _, deletedID := range deletedIDs {
			document = removeGrantStatements(grant.Bucket, document, deletedID)
		}
		return document, a.validateGrantedPolicy(grant.Bucket, document)
	})
}

// validateGrantedPolicy is ValidatePolicy with errors for a command's user.
func (a Accounts) validateGrantedPolicy(bucketName string, document []byte) error {
	policy, err := a.ValidatePolicy(bucketName, document)
	if policy != nil && errors.Is(err, errInvalidPrincipal) {
		missingIDs, _ := a.ResolveAccounts(policy.ListAccessKeys()) // The validation has failed in any case.
		return fmt.Errorf("it names the deleted accessKeys=%q: remove them with PutBucketPolicy", missingIDs)
	}
	if invalid, isInvalid := errors.AsType[s3err.S3Error](err); isInvalid {
		return errors.New(invalid.BaseError().Description)
	}
	return err
}

// RemoveGrants removes the statements that AddGrant wrote for an access key. It reports whether others still name it.
// It returns ErrNoGrant if no statement named the key.
func (a Accounts) RemoveGrants(ctx context.Context, accessKeyID, bucketName string) (isStillNamed bool, err error) {
	err = a.editPolicy(ctx, bucketName, func(document []byte) ([]byte, error) {
		edited := removeGrantStatements(bucketName, document, accessKeyID)
		policy, _ := ParsePolicy(bucketName, edited) // An invalid policy must not prevent a revocation.
		isStillNamed = slices.Contains(policy.ListAccessKeys(), accessKeyID)
		if bytes.Equal(edited, document) && !isStillNamed {
			return nil, ErrNoGrant
		}
		return edited, nil
	})
	return isStillNamed, err
}

func removeGrantStatements(bucketName string, document []byte, accessKeyID string) []byte {
	isGrant := func(id string) bool { return strings.HasPrefix(id, getStatementPrefix(accessKeyID)) }
	return replaceStatements(bucketName, document, isGrant, nil)
}

// replaceStatements removes statements by their Sid, and appends others. It returns nil if none remains. It keeps the
// text of the rest, because a decoder would drop repeated names, and so make an invalid policy valid.
func replaceStatements(bucketName string, document []byte, isRemoved func(id string) bool, added []grantStatement) []byte {
	members, _ := splitObject([]byte(cmp.Or(string(document), `{"Version":"2012-10-17","Statement":[]}`)))
	isChanged, statementCount := len(added) > 0, 0
	for memberIndex, element := range members {
		if !isStatementList(element) {
			continue
		}
		statements := []any{}
		for _, value := range splitArray(element.value) {
			if parsed, _ := parseStatement(bucketName, value); isRemoved(parsed.id) {
				isChanged = true
			} else {
				statements = append(statements, value)
			}
		}
		for _, value := range added {
			statements = append(statements, value)
		}
		statementCount += len(statements)
		members[memberIndex].value = encodeValue(statements)
	}
	switch {
	case !isChanged:
		return document
	case statementCount == 0:
		return nil
	default:
		return encodeObject(members)
	}
}

// RemoveGrantsFromBuckets continues after an error, and returns the first. A bucket that is deleted has no grants.
func (a Accounts) RemoveGrantsFromBuckets(ctx context.Context, accessKeyID string, buckets []*model.Bucket) error {
	var firstErr error
	for _, bucket := range buckets {
		_, err := a.RemoveGrants(ctx, accessKeyID, bucket.Name)
		if !errors.Is(err, model.ErrNoSuchBucket) && !errors.Is(err, ErrNoGrant) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// editPolicy changes a policy atomically, so that a concurrent edit cannot restore a right that was removed.
func (a Accounts) editPolicy(ctx context.Context, bucketName string, edit func([]byte) ([]byte, error)) (err error) {
	for range maxEditAttempts {
		err = a.attemptEdit(ctx, bucketName, edit)
		if !errors.Is(err, model.ErrPreconditionFailed) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("change the policy of bucket=%q: %w", bucketName, err)
	}
	return nil
}

func (a Accounts) attemptEdit(ctx context.Context, bucketName string, edit func([]byte) ([]byte, error)) error {
	bucket, err := a.Index.GetBucket(ctx, bucketName)
	if err != nil {
		return err
	}
	update := &model.UpdateBucket{Name: bucketName, Fields: model.FieldPolicy, IfPolicy: new(string(bucket.Policy))}
	update.Settings.Policy, err = edit(bucket.Policy)
	if err != nil || bytes.Equal(update.Settings.Policy, bucket.Policy) {
		return err
	}
	_, err = a.Index.Submit(ctx, model.Request{UpdateBucket: update})
	return err
}
