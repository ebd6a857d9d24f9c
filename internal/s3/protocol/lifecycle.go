package protocol

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	maxLifecycleRuleCount = 1000
	maxRuleIDBytes        = 255
	// maxLifecycleDays keeps a rule's age within a time.Duration.
	maxLifecycleDays = 36_500
	enabledStatus    = "Enabled"
	disabledStatus   = "Disabled"
)

type lifecycleDocument struct {
	XMLName   xml.Name        `xml:"LifecycleConfiguration"`
	Namespace string          `xml:"xmlns,attr"`
	Rules     []lifecycleRule `xml:"Rule"`
}

type lifecycleRule struct {
	ID         string `xml:",omitempty"`
	Status     string
	Prefix     []string // The form from before Filter.
	Filter     *lifecycleFilter
	Expiration *lifecycleExpiration
	Abort      *lifecycleAbort `xml:"AbortIncompleteMultipartUpload"`
}

type lifecycleFilter struct {
	Prefix []string
}

type lifecycleExpiration struct {
	Days int
}

type lifecycleAbort struct {
	Days int `xml:"DaysAfterInitiation"`
}

// serveLifecycle serves the three operations on a bucket's lifecycle rules, to the root key only.
func (s *Server) serveLifecycle(c fiber.Ctx, bucketName string) error {
	utils.ContextKeyAnyRegion.Set(c, true)
	if c.Get("Authorization") == "" {
		return s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	for _, checkRequest := range []fiber.Handler{
		middlewares.VerifyV4Signature(s.router.Load().root, s.accounts, Region, false, true, false),
		middlewares.ReadRequestBody(middlewares.AdminBodyLimit),
		middlewares.VerifyChecksums(false, c.Method() == http.MethodPut, false),
	} {
		if err := checkRequest(c); err != nil {
			return err
		}
	}
	if getAccessKey(c.RequestCtx()) != s.backend.RootAccessKey {
		return s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	if err := s.backend.validateExpectedOwner(c.RequestCtx()); err != nil {
		return err
	}
	switch c.Method() {
	case http.MethodGet:
		return s.sendLifecycle(c, bucketName)
	case http.MethodPut:
		rules, err := parseLifecycle(c.BodyRaw())
		if err != nil {
			return err
		}
		return s.backend.updateBucket(
			c.RequestCtx(),
			&accessLifecycle,
			bucketName,
			model.FieldLifecycle,
			model.BucketSettings{Lifecycle: rules},
		)
	case http.MethodDelete:
		c.Status(http.StatusNoContent)
		return s.backend.updateBucket(c.RequestCtx(), &accessLifecycle, bucketName, model.FieldLifecycle,
			model.BucketSettings{})
	default:
		return s3err.GetAPIError(s3err.ErrMethodNotAllowed)
	}
}

func (s *Server) sendLifecycle(c fiber.Ctx, bucketName string) error {
	if err := accessLifecycle.validateRequest(c.RequestCtx()); err != nil {
		return err
	}
	bucket, err := s.backend.findBucket(c.RequestCtx(), bucketName)
	if err != nil {
		return err
	}
	if len(bucket.Lifecycle) == 0 {
		return newError(
			http.StatusNotFound,
			"NoSuchLifecycleConfiguration",
			"The bucket has no lifecycle configuration.",
		)
	}
	return c.XML(describeLifecycle(bucket.Lifecycle))
}

func describeLifecycle(rules []model.LifecycleRule) lifecycleDocument {
	document := lifecycleDocument{Namespace: "http://s3.amazonaws.com/doc/2006-03-01/"}
	for _, rule := range rules {
		element := lifecycleRule{
			ID:     rule.ID,
			Status: enabledStatus,
			Filter: &lifecycleFilter{Prefix: []string{rule.Prefix}},
		}
		if rule.IsDisabled {
			element.Status = disabledStatus
		}
		if rule.ExpirationDays > 0 {
			element.Expiration = &lifecycleExpiration{Days: rule.ExpirationDays}
		}
		if rule.AbortUploadDays > 0 {
			element.Abort = &lifecycleAbort{Days: rule.AbortUploadDays}
		}
		document.Rules = append(document.Rules, element)
	}
	return document
}

// parseLifecycle refuses all content that it does not know: to ignore a filter would expire too many objects.
func parseLifecycle(body []byte) (rules []model.LifecycleRule, err error) {
	if err := lifecycleSchema.validateDocument(body); err != nil {
		return nil, err
	}
	var document lifecycleDocument
	if xml.Unmarshal(body, &document) != nil || len(document.Rules) == 0 {
		return nil, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	if len(document.Rules) > maxLifecycleRuleCount {
		return nil, newArgumentError("ruleCount=%d exceeds %d.", len(document.Rules), maxLifecycleRuleCount)
	}
	for _, element := range document.Rules {
		rule, err := parseLifecycleRule(element)
		if err != nil {
			return nil, err
		}
		hasSameID := func(other model.LifecycleRule) bool { return other.ID == rule.ID }
		if len(rule.ID) > maxRuleIDBytes || rule.ID != "" && slices.ContainsFunc(rules, hasSameID) {
			return nil, newArgumentError(
				"The rule ID=%q must be unique, and have at most %d bytes.",
				rule.ID,
				maxRuleIDBytes,
			)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func parseLifecycleRule(element lifecycleRule) (model.LifecycleRule, error) {
	filter := cmp.Or(element.Filter, &lifecycleFilter{})
	expiration := cmp.Or(element.Expiration, &lifecycleExpiration{})
	abort := cmp.Or(element.Abort, &lifecycleAbort{})
	prefixes := slices.Concat(element.Prefix, filter.Prefix)
	rule := model.LifecycleRule{
		ID:              element.ID,
		Prefix:          cmp.Or(prefixes...),
		IsDisabled:      element.Status == disabledStatus,
		ExpirationDays:  expiration.Days,
		AbortUploadDays: abort.Days,
	}
	isInRange := func(days int) bool { return days >= 1 && days <= maxLifecycleDays }
	switch {
	case element.Status != enabledStatus && element.Status != disabledStatus:
		return rule, newArgumentError("The rule ID=%q must have the Status Enabled or Disabled.", rule.ID)
	case len(prefixes) > 1 || len(prefixes) == 0 && element.Filter == nil:
		return rule, newArgumentError("The rule ID=%q must have one Filter, with at most one Prefix.", rule.ID)
	case element.Expiration == nil && element.Abort == nil:
		return rule, newArgumentError("The rule ID=%q needs Expiration or AbortIncompleteMultipartUpload.", rule.ID)
	case element.Expiration != nil && !isInRange(expiration.Days), element.Abort != nil && !isInRange(abort.Days):
		return rule, newArgumentError("The days of the rule ID=%q must be from 1 to %d.", rule.ID, maxLifecycleDays)
	default:
		return rule, validateKey(rule.Prefix)
	}
}
