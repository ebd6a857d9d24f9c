package evaluator

import (
	"cmp"
	"strings"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	defaultAbortUploadDays = 7
	completedUploadDays    = 1
)

// findRuleDays returns the least positive day count of the enabled rules that match key, or 0.
func findRuleDays(rules []model.LifecycleRule, key string, getDays func(model.LifecycleRule) int) (minDays int) {
	for _, rule := range rules {
		days := getDays(rule)
		if days > 0 && !rule.IsDisabled && strings.HasPrefix(key, rule.Prefix) && (minDays == 0 || days < minDays) {
			minDays = days
		}
	}
	return minDays
}

// IsObjectExpired reports whether a lifecycle rule of bucket expires key at ageDays.
func IsObjectExpired(bucket *model.Bucket, key string, ageDays int) bool {
	days := findRuleDays(bucket.Lifecycle, key, func(rule model.LifecycleRule) int { return rule.ExpirationDays })
	return days > 0 && ageDays >= days
}

// IsUploadExpired reports whether the row of upload is removed at ageDays.
func IsUploadExpired(bucket *model.Bucket, upload model.Upload, ageDays int) bool {
	if upload.Completion != nil {
		return ageDays >= completedUploadDays
	}
	days := findRuleDays(bucket.Lifecycle, upload.Key, func(rule model.LifecycleRule) int { return rule.AbortUploadDays })
	return ageDays >= cmp.Or(days, defaultAbortUploadDays)
}
