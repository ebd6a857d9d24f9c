package protocol

import (
	"context"
	"html"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index"
)

// GetBucketPolicy also precedes the authorization of each request, for which the library parses the result anew.
// It then returns only the requester's statements, so that the grants of other keys cost nothing.
func (b *objectBackend) GetBucketPolicy(ctx context.Context, name string) ([]byte, error) {
	bucket, err := b.findBucket(name)
	if err != nil {
		return nil, err
	}
	if len(bucket.Policy) == 0 {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
	}
	conditionValues := collectConditionValues(getRequest(ctx))
	if isPolicyQuery(getRequest(ctx)) {
		// The library also authorizes this request with the stored policy, whose patterns it could misjudge.
		if len(conditionValues) > 0 && getAccessKey(ctx) != b.RootAccessKey {
			return nil, newNotImplementedError("A read of the policy with an asterisk or a non-ASCII character in a condition's value")
		}
		return bucket.Policy, nil
	}
	selection, err := b.selectPolicy(ctx, bucket)
	if err != nil {
		return nil, b.convertError(err)
	}
	document, err := selection.BuildDocument(conditionValues)
	return document, b.convertError(err)
}

func (b *objectBackend) selectPolicy(ctx context.Context, bucket *index.Bucket) (*access.Selection, error) {
	selector := policySelector{bucket: bucket, accessKey: strings.Clone(getAccessKey(ctx))}
	if ctx.Value(plainGetKey{}) != nil {
		selector.action = auth.GetObjectAction
	}
	if selection, isCached := b.selectedPolicies.Get(selector); isCached {
		return selection, nil
	}
	selection, err := access.SelectStatements(bucket, selector.accessKey, selector.action)
	if err != nil {
		return nil, err
	}
	b.selectedPolicies.Add(selector, selection)
	return selection, nil
}

// collectConditionValues returns the argument of access.Selection.BuildDocument.
// The values of the other condition keys are not free text.
func collectConditionValues(request *fasthttp.RequestCtx) map[string]string {
	valuesByKey := map[string]string{}
	for conditionKey, value := range map[string][]byte{
		"s3:prefix":     request.QueryArgs().Peek("prefix"),
		"s3:delimiter":  request.QueryArgs().Peek("delimiter"),
		"aws:referer":   request.Referer(),
		"aws:useragent": request.UserAgent(),
	} {
		if !access.IsComparedCorrectly(value) {
			valuesByKey[conditionKey] = string(value)
		}
	}
	return valuesByKey
}

// isPolicyQuery reports whether request needs the policy as it is stored. Such a request accesses no object.
func isPolicyQuery(request *fasthttp.RequestCtx) bool {
	query := request.QueryArgs()
	return (query.Has("policy") || query.Has("policyStatus")) && isBucketGet(request)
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
