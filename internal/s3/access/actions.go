package access

import (
	"slices"
	"strings"

	"github.com/versity/versitygw/auth"
)

// These are the actions that a policy can name. The library refuses a request for any other.
var (
	objectActions = parseActionNames(`AbortMultipartUpload BypassGovernanceRetention DeleteObject DeleteObjectAnnotation
		DeleteObjectTagging DeleteObjectVersion DeleteObjectVersionTagging GetIncompleteUpload GetObject GetObjectAcl
		GetObjectAnnotation GetObjectAttributes GetObjectLegalHold GetObjectRetention GetObjectTagging GetObjectVersion
		GetObjectVersionAttributes GetObjectVersionTagging ListMultipartUploadParts ListObjectAnnotations PutObject
		PutObjectAcl PutObjectAnnotation PutObjectLegalHold PutObjectRetention PutObjectTagging PutObjectVersionTagging
		RestoreObject`)
	bucketActions = parseActionNames(`CreateBucket DeleteBucket DeleteBucketPolicy DeleteBucketWebsite
		GetAccelerateConfiguration GetAnalyticsConfiguration GetBucketAcl GetBucketCORS GetBucketLocation GetBucketLogging
		GetBucketNotification GetBucketObjectLockConfiguration GetBucketOwnershipControls GetBucketPolicy
		GetBucketPolicyStatus GetBucketPublicAccessBlock GetBucketRequestPayment GetBucketTagging GetBucketVersioning
		GetBucketWebsite GetEncryptionConfiguration GetIntelligentTieringConfiguration GetInventoryConfiguration
		GetLifecycleConfiguration GetMetricsConfiguration GetReplicationConfiguration ListBucket
		ListBucketMultipartUploads ListBucketVersions PutAccelerateConfiguration PutAnalyticsConfiguration PutBucketAcl
		PutBucketCORS PutBucketLogging PutBucketNotification PutBucketObjectLockConfiguration PutBucketOwnershipControls
		PutBucketPolicy PutBucketPublicAccessBlock PutBucketRequestPayment PutBucketTagging PutBucketVersioning
		PutBucketWebsite PutEncryptionConfiguration PutIntelligentTieringConfiguration PutInventoryConfiguration
		PutLifecycleConfiguration PutMetricsConfiguration PutReplicationConfiguration`)
	allActions = slices.Concat(objectActions, bucketActions)
)

// versionActions maps an action to its form for a request that names a version. An object has only the version
// "null", so both forms access the same data, and a statement about the first also covers the second.
var versionActions = map[auth.Action]auth.Action{
	auth.GetObjectAction:           auth.GetObjectVersionAction,
	auth.GetObjectAttributesAction: auth.GetObjectVersionAttributesAction,
	auth.GetObjectTaggingAction:    auth.GetObjectVersionTaggingAction,
	auth.PutObjectTaggingAction:    auth.PutObjectVersionTaggingAction,
	auth.DeleteObjectAction:        auth.DeleteObjectVersionAction,
	auth.DeleteObjectTaggingAction: auth.DeleteObjectVersionTaggingAction,
	auth.ListBucketAction:          auth.ListBucketVersionsAction,
}

func parseActionNames(text string) (actions []auth.Action) {
	for name := range strings.FieldsSeq(text) {
		actions = append(actions, auth.Action("s3:"+name))
	}
	return actions
}

// findActions returns the actions that match pattern in any letter case.
func findActions(pattern string) (actions []auth.Action) {
	if pattern != "*" && !strings.Contains(pattern, ":") {
		return nil
	}
	lowerPattern := auth.Action(strings.ToLower(pattern))
	for _, action := range allActions {
		if auth.Action(strings.ToLower(string(action))).Match(lowerPattern) {
			actions = append(actions, action)
		}
	}
	return actions
}

// expandActions returns the actions that a statement with patterns covers, without duplicates.
func expandActions(patterns []string) (actions []auth.Action) {
	for _, pattern := range patterns {
		for _, action := range findActions(pattern) {
			actions = append(actions, action)
			if versionAction, hasVersion := versionActions[action]; hasVersion {
				actions = append(actions, versionAction)
			}
		}
	}
	slices.Sort(actions)
	return slices.Clone(slices.Compact(actions))
}
