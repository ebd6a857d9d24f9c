package index

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// configuration has all buckets and access keys, with their secrets decrypted. It is immutable.
type configuration struct {
	buckets     map[string]*model.Bucket
	bucketsByID map[int64]*model.Bucket
	accessKeys  map[string]*model.AccessKey
}

// loadConfiguration fails unless the result reflects minVersion.
func (s *storage) loadConfiguration(ctx context.Context, minVersion rowVersion) (*configuration, error) {
	rows, version, err := readVersionedRange(ctx, s.database, scanSummariesStatement, rowkey.ConfigurationRows, math.MaxInt32)
	if err := cmp.Or(err, minVersion.checkSuccessor(version)); err != nil {
		return nil, err
	}
	loaded := &configuration{
		buckets:     map[string]*model.Bucket{},
		bucketsByID: map[int64]*model.Bucket{},
		accessKeys:  map[string]*model.AccessKey{},
	}
	for _, storedRow := range rows {
		addRow := loaded.addAccessKey
		if rowkey.GetKind(storedRow.Key) == rowkey.KindBucket {
			addRow = loaded.addBucket
		}
		if err := addRow(storedRow.Summary, s.key); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

func (c *configuration) addBucket(encoded []byte, key *journal.Key) error {
	bucket := &model.Bucket{}
	if err := format.DecodeValue(encoded, bucket); err != nil {
		return err
	}
	for keyIndex, ciphertext := range bucket.ReadKeys {
		readKey, err := key.DecryptSecret(ciphertext)
		if err != nil {
			return err
		}
		bucket.ReadKeys[keyIndex] = readKey
	}
	c.buckets[bucket.Name] = bucket
	c.bucketsByID[bucket.ID] = bucket
	return nil
}

func (c *configuration) addAccessKey(encoded []byte, key *journal.Key) error {
	accessKey := &model.AccessKey{}
	if err := format.DecodeValue(encoded, accessKey); err != nil {
		return err
	}
	secret, err := key.DecryptSecret([]byte(accessKey.Secret))
	accessKey.Secret = string(secret)
	c.accessKeys[accessKey.ID] = accessKey
	return err
}

// findBucketID returns 0 for an absent bucket.
func (c *configuration) findBucketID(name string) int64 {
	if bucket := c.buckets[name]; bucket != nil {
		return bucket.ID
	}
	return 0
}

// encryptSecrets returns a copy of request in which the secrets are encrypted.
func encryptSecrets(request model.Request, key *journal.Key) model.Request {
	encryptReadKeys := func(settings *model.BucketSettings) {
		var ciphertexts [][]byte
		for _, readKey := range settings.ReadKeys {
			ciphertexts = append(ciphertexts, key.EncryptSecret(readKey))
		}
		settings.ReadKeys = ciphertexts
	}
	switch {
	case request.CreateBucket != nil:
		request.CreateBucket = new(*request.CreateBucket)
		encryptReadKeys(&request.CreateBucket.Settings)
	case request.UpdateBucket != nil:
		request.UpdateBucket = new(*request.UpdateBucket)
		encryptReadKeys(&request.UpdateBucket.Settings)
	case request.CreateAccessKey != nil:
		accessKey := request.CreateAccessKey.AccessKey
		accessKey.Secret = string(key.EncryptSecret([]byte(accessKey.Secret)))
		request.CreateAccessKey = &model.CreateAccessKey{AccessKey: accessKey}
	}
	return request
}

// GetCollectionDelay returns the time for which a video outlives its last name.
func (x *Index) GetCollectionDelay() time.Duration { return x.options.CollectionDelay }

type bucketIDsKey struct{}

// WithBucketIDs gives reads the condition that Authorization.BucketIDs gives changes.
func WithBucketIDs(ctx context.Context, bucketIDs map[string]int64) context.Context {
	return context.WithValue(ctx, bucketIDsKey{}, bucketIDs)
}

// GetBucket returns a bucket from memory, or ErrNoSuchBucket. Every read within a bucket resolves its name here.
func (x *Index) GetBucket(ctx context.Context, name string) (*model.Bucket, error) {
	bucket, err := x.findCurrentBucket(ctx, name)
	bucketIDs, _ := ctx.Value(bucketIDsKey{}).(map[string]int64)
	if expectedID, isPinned := bucketIDs[name]; err == nil && isPinned && bucket.ID != expectedID {
		return nil, model.ErrNoSuchBucket
	}
	return bucket, err
}

func (x *Index) findCurrentBucket(ctx context.Context, name string) (*model.Bucket, error) {
	last := x.validation.Load()
	if bucket := last.buckets[name]; bucket != nil && x.options.IsGateway {
		isInherited := len(last.inheritedKeys) > 0 && last.hasInheritedKey(rowkey.GetSingleKeyRange(rowkey.KindBucket+name))
		if !isInherited && last.getAge() < max(last.maxAge, time.Duration(bucket.StaleSeconds)*time.Second) {
			return bucket, nil
		}
	}
	current, err := x.validateRows(ctx, rowkey.GetSingleKeyRange(rowkey.KindBucket+name))
	if err != nil {
		return nil, err
	}
	return findByName(current.buckets, name, model.ErrNoSuchBucket)
}

// ListBuckets returns all buckets in the order of their names.
func (x *Index) ListBuckets(ctx context.Context) ([]*model.Bucket, error) {
	current, err := x.validateRows(ctx, rowkey.GetPrefixRange(rowkey.KindBucket))
	if err != nil {
		return nil, err
	}
	return sortByName(current.buckets), nil
}

// GetAccessKey returns an access key from memory, or ErrNoSuchAccessKey.
func (x *Index) GetAccessKey(ctx context.Context, id string) (*model.AccessKey, error) {
	current, err := x.validateRows(ctx, rowkey.GetSingleKeyRange(rowkey.KindAccessKey+id))
	if err != nil {
		return nil, err
	}
	return findByName(current.accessKeys, id, model.ErrNoSuchAccessKey)
}

// ListAccessKeys returns all access keys in the order of their IDs.
func (x *Index) ListAccessKeys(ctx context.Context) ([]*model.AccessKey, error) {
	current, err := x.validateRows(ctx, rowkey.GetPrefixRange(rowkey.KindAccessKey))
	if err != nil {
		return nil, err
	}
	return sortByName(current.accessKeys), nil
}

func findByName[T any](values map[string]*T, name string, absence model.Refusal) (*T, error) {
	if value := values[name]; value != nil {
		return value, nil
	}
	return nil, absence
}

func sortByName[T any](values map[string]*T) (sortedValues []*T) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		sortedValues = append(sortedValues, values[name])
	}
	return sortedValues
}
