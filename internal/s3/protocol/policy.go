package protocol

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"html"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	// placeholderPolicy, with a bucket's name, passes the library's validation. Its effect is for IsPublic.
	placeholderPolicy = `{"Statement":[{"Effect":%q,"Principal":"*","Action":"s3:*","Resource":"arn:aws:s3:::%s"}]}`
	// maxCachedPolicyCount bounds each cache of policyCache.
	maxCachedPolicyCount = 1024
)

type (
	// isPolicyEvaluatedKey marks a request whose authorization has loaded a policy.
	isPolicyEvaluatedKey struct{}
	// submittedPolicyKey stores the body of PutBucketPolicy.
	submittedPolicyKey struct{}
)

// policyCache needs no invalidation, because the index replaces a bucket's row instead of changing it.
type policyCache struct {
	policies   *lru.Cache[*model.Bucket, *access.Policy]
	selections *lru.Cache[policySelector, *access.Selection]
}

type policySelector struct {
	bucket    *model.Bucket
	accessKey string
	action    auth.Action
}

func newPolicyCache() (cache policyCache) {
	// lru.New fails only for a size below 1.
	cache.policies, _ = lru.New[*model.Bucket, *access.Policy](maxCachedPolicyCount)
	cache.selections, _ = lru.New[policySelector, *access.Selection](maxCachedPolicyCount)
	return cache
}

// GetBucketPolicy first serves the authorization of each request, for which the library parses the result anew.
// It then returns only the statements that apply to the request, so that the grants of other keys cost nothing.
func (b *objectBackend) GetBucketPolicy(ctx context.Context, name string) ([]byte, error) {
	bucket, err := b.findAuthorizingBucket(ctx, name)
	if err != nil {
		return nil, err
	}
	if len(bucket.Policy) == 0 {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
	}
	request := getRequest(ctx)
	if isPolicyQuery(request) {
		if getAccessKey(ctx) == b.RootAccessKey || ctx.Value(isPolicyEvaluatedKey{}) != nil {
			return b.answerPolicyQuery(request, bucket), nil
		}
		request.SetUserValue(isPolicyEvaluatedKey{}, true)
	}
	return b.selectPolicy(ctx, bucket).BuildDocument(func() *access.Request { return b.describeRequest(request) }), nil
}

func (b *objectBackend) answerPolicyQuery(request *fasthttp.RequestCtx, bucket *model.Bucket) []byte {
	switch {
	case request.QueryArgs().Has("policy"):
		return bucket.Policy
	case b.loadPolicy(bucket).IsPublic():
		return fmt.Appendf(nil, placeholderPolicy, auth.BucketPolicyAccessTypeAllow, bucket.Name)
	default:
		return fmt.Appendf(nil, placeholderPolicy, auth.BucketPolicyAccessTypeDeny, bucket.Name)
	}
}

// loadPolicy logs a stored policy that cannot be evaluated as written, or whose result an upgrade changes.
func (b *objectBackend) loadPolicy(bucket *model.Bucket) *access.Policy {
	if policy, isCached := b.policyCache.policies.Get(bucket); isCached {
		return policy
	}
	policy, err := access.ParsePolicy(bucket.Name, bucket.Policy)
	if invalid, isInvalid := errors.AsType[s3err.S3Error](cmp.Or(err, b.checkConnectionConditions(policy))); isInvalid {
		b.Logger.Error("the bucket's policy cannot be evaluated as written, so an affected Deny applies and an affected Allow does not",
			"bucket", bucket.Name, "error", invalid.BaseError().Description)
	}
	b.policyCache.policies.Add(bucket, policy)
	return policy
}

// CheckPolicies logs the faults of each stored policy, before a request needs it.
func (s *Server) CheckPolicies(ctx context.Context) error {
	buckets, err := s.backend.Index.ListBuckets(ctx)
	for _, bucket := range buckets {
		if len(bucket.Policy) > 0 {
			s.backend.loadPolicy(bucket)
		}
	}
	return err
}

func (b *objectBackend) checkConnectionConditions(policy *access.Policy) error {
	if b.TrustedProxies != nil {
		return nil
	}
	return policy.CheckIndependentOfConnection()
}

func (b *objectBackend) selectPolicy(ctx context.Context, bucket *model.Bucket) *access.Selection {
	selector := policySelector{bucket: bucket, accessKey: strings.Clone(getAccessKey(ctx))}
	if ctx.Value(plainGetKey{}) != nil {
		selector.action = auth.GetObjectAction
	}
	selection, isCached := b.policyCache.selections.Get(selector)
	if !isCached {
		selection = b.loadPolicy(bucket).SelectStatements(selector.accessKey, selector.action)
		b.policyCache.selections.Add(selector, selection)
	}
	return selection
}

// isPolicyQuery reports whether request needs the policy as it is stored. Such a request accesses no object.
func isPolicyQuery(request *fasthttp.RequestCtx) bool {
	query := request.QueryArgs()
	return (query.Has("policy") || query.Has("policyStatus")) && isBucketGet(request) && !isBucketListing(request)
}

// hideSubmittedPolicy runs once the body of PutBucketPolicy is verified, and before the library validates it.
// That validation would refuse valid forms, so it gets a placeholder.
func hideSubmittedPolicy(request *fasthttp.RequestCtx, bucketName string) {
	if !request.IsPut() || !request.QueryArgs().Has("policy") {
		return
	}
	if _, key := splitPath(string(request.URI().PathOriginal())); key == "" {
		request.SetUserValue(submittedPolicyKey{}, string(request.Request.Body()))
		request.Request.SetBody(fmt.Appendf(nil, placeholderPolicy, auth.BucketPolicyAccessTypeDeny, bucketName))
	}
}

func (b *objectBackend) PutBucketPolicy(ctx context.Context, name string, _ []byte) error {
	submitted, _ := ctx.Value(submittedPolicyKey{}).(string)
	document := []byte(strings.TrimPrefix(submitted, "\uFEFF"))
	policy, err := access.Accounts{Index: b.Index, RootAccessKey: b.RootAccessKey}.ValidatePolicy(name, document)
	if err == nil {
		err = b.checkConnectionConditions(policy)
	}
	if err != nil {
		return err
	}
	return b.updateBucket(ctx, &changePolicy, name, model.FieldPolicy, model.BucketSettings{Policy: document})
}

// NormalizeObjectKey affects only the evaluation of policies.
func (b *objectBackend) NormalizeObjectKey(bucketName, keyOrPattern string) string {
	return access.PrepareMatch(bucketName, keyOrPattern)
}

// deniedResourcePattern matches the start of the library's message for a Deny, which has a result of NormalizeObjectKey.
var deniedResourcePattern = regexp.MustCompile(
	`(<Message>User: [^<]*? on resource: )&#34;` + auth.ResourceArnPrefix + `[^/<]+/(` + access.EncodedTextPattern + `)&#34;`)

// decodeDeniedResources makes the object keys readable in the messages of an error, or of the result of DeleteObjects.
func decodeDeniedResources(request *fasthttp.RequestCtx) {
	response := &request.Response
	if response.StatusCode() != http.StatusForbidden && (!request.IsPost() || !request.QueryArgs().Has("delete")) {
		return
	}
	response.SetBody(deniedResourcePattern.ReplaceAllFunc(response.Body(), func(message []byte) []byte {
		groups := deniedResourcePattern.FindSubmatch(message)
		resource := strconv.Quote(auth.ResourceArnPrefix + access.DecodeText(string(groups[2])))
		return slices.Concat(groups[1], []byte(html.EscapeString(resource)))
	}))
}
