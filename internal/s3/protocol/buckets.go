package protocol

import (
	"cmp"
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// submitAsRoot refuses every other key, even one to which a policy grants s3:*.
func (b *objectBackend) submitAsRoot(ctx context.Context, change *operation, request model.Request) error {
	if err := change.validateRequest(ctx); err != nil {
		return err
	}
	if getAccessKey(ctx) != b.RootAccessKey {
		return s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	_, err := b.submitRequest(ctx, request)
	return err
}

func (b *objectBackend) updateBucket(
	ctx context.Context,
	change *operation,
	name string,
	field model.BucketFields,
	values model.BucketSettings,
) error {
	return b.submitAsRoot(
		ctx,
		change,
		model.Request{UpdateBucket: &model.UpdateBucket{Name: name, Fields: field, Settings: values}},
	)
}

func (b *objectBackend) CreateBucket(ctx context.Context, input *s3.CreateBucketInput, _ []byte) error {
	if _, err := parseWriteOptions(ctx, "", nil); err != nil {
		return err
	}
	values := model.BucketSettings{ReadKeys: access.GenerateReadKeys()}
	request := &model.CreateBucket{Name: *input.Bucket, Settings: values}
	return b.submitAsRoot(ctx, &createBucket, model.Request{CreateBucket: request})
}

func (b *objectBackend) DeleteBucket(ctx context.Context, name string) error {
	return b.submitAsRoot(ctx, &deleteBucket, model.Request{DeleteBucket: &model.DeleteBucket{Name: name}})
}

func (b *objectBackend) HeadBucket(ctx context.Context, input *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	// The library also calls this method in GetBucketLocation.
	if err := headBucket.validateRequest(ctx); err != nil && getRequest(ctx).IsHead() {
		return nil, err
	}
	_, err := b.findBucket(ctx, *input.Bucket)
	return &s3.HeadBucketOutput{}, err
}

func (b *objectBackend) ListBuckets(
	ctx context.Context,
	input s3response.ListBucketsInput,
) (s3response.ListAllMyBucketsResult, error) {
	output := s3response.ListAllMyBucketsResult{Owner: s3response.CanonicalUser{ID: input.Owner}, Prefix: input.Prefix}
	if err := listBuckets.validateRequest(ctx); err != nil {
		return output, err
	}
	buckets, err := b.Index.ListBuckets(indexContext)
	lastName := ""
	for _, bucket := range buckets {
		if bucket.Name <= input.ContinuationToken || !strings.HasPrefix(bucket.Name, input.Prefix) {
			continue
		}
		if !input.IsAdmin {
			if isVisible, err := input.IsVisible(ctx, bucket.Name, nil); err != nil {
				return output, err
			} else if !isVisible {
				continue
			}
		}
		if len(output.Buckets.Bucket) == int(input.MaxBuckets) {
			output.ContinuationToken = lastName
			break
		}
		entry := s3response.ListAllMyBucketsEntry{Name: bucket.Name, CreationDate: bucket.CreatedAt}
		output.Buckets.Bucket = append(output.Buckets.Bucket, entry)
		lastName = bucket.Name
	}
	return output, b.convertError(err)
}

// GetBucketAcl runs between the authentication and the authorization of every operation on a bucket.
// An empty ACL makes the root key its owner, and grants nothing.
func (b *objectBackend) GetBucketAcl(ctx context.Context, input *s3.GetBucketAclInput) ([]byte, error) {
	bucket, err := b.findAuthorizingBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	b.authorizePlainGet(ctx, bucket)
	request := getRequest(ctx)
	hideSubmittedPolicy(request, bucket.Name)
	setVary(request, bucket)
	return nil, cmp.Or(b.validateExpectedOwner(request), validateConfigurationRead(request), replaceFormFile(request))
}

// validateExpectedOwner also reads the query, which the library does not.
func (b *objectBackend) validateExpectedOwner(request *fasthttp.RequestCtx) error {
	const name = "x-amz-expected-bucket-owner"
	owner := cmp.Or(findQueryOption(request, name), string(request.Request.Header.Peek(name)))
	if owner != "" && owner != b.RootAccessKey {
		return s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	return nil
}

func (b *objectBackend) DeleteBucketPolicy(ctx context.Context, name string) error {
	return b.updateBucket(ctx, &changePolicy, name, model.FieldPolicy, model.BucketSettings{})
}

func (b *objectBackend) PutBucketCors(ctx context.Context, name string, rules []byte) error {
	return b.updateBucket(ctx, &changeCORS, name, model.FieldCORS, model.BucketSettings{CORS: rules})
}

func (b *objectBackend) DeleteBucketCors(ctx context.Context, name string) error {
	return b.PutBucketCors(ctx, name, nil)
}

func (b *objectBackend) GetBucketCors(ctx context.Context, name string) ([]byte, error) {
	bucket, err := b.findBucket(ctx, name)
	if err != nil {
		return nil, err
	}
	if len(bucket.CORS) == 0 {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
	}
	return bucket.CORS, nil
}

// The remaining methods report that a feature is off. Requests to turn one on get NotImplemented.

func (b *objectBackend) GetBucketOwnershipControls(context.Context, string) (types.ObjectOwnership, error) {
	return types.ObjectOwnershipBucketOwnerEnforced, nil
}

func (b *objectBackend) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}

func (b *objectBackend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

func (b *objectBackend) GetBucketTagging(context.Context, string) (map[string]string, error) {
	return nil, s3err.GetAPIError(s3err.ErrBucketTaggingNotFound)
}
