package model

import "time"

//go:generate go tool msgp -io=false -tests=false -o requests_gen.go

// Limits of a request. Index.Submit returns ErrInvalidRequest above them.
const (
	MaxKeyBytes    = 1024
	MaxInlineBytes = 4096
	MaxExtentCount = 10_000
	MaxPartNumber  = 10_000
	MaxDeleteCount = 1000
)

// Request is one atomic change. Exactly one of its pointers is set.
type Request struct {
	Authorization Authorization `msg:"authorization"`

	PutObject       *PutObject       `msg:"put_object,omitempty"`
	DeleteObjects   *DeleteObjects   `msg:"delete_objects,omitempty"`
	CreateUpload    *CreateUpload    `msg:"create_upload,omitempty"`
	PutPart         *PutPart         `msg:"put_part,omitempty"`
	CompleteUpload  *CompleteUpload  `msg:"complete_upload,omitempty"`
	AbortUpload     *AbortUpload     `msg:"abort_upload,omitempty"`
	CreateBucket    *CreateBucket    `msg:"create_bucket,omitempty"`
	UpdateBucket    *UpdateBucket    `msg:"update_bucket,omitempty"`
	DeleteBucket    *DeleteBucket    `msg:"delete_bucket,omitempty"`
	CreateAccessKey *CreateAccessKey `msg:"create_access_key,omitempty"`
	DeleteAccessKey *DeleteAccessKey `msg:"delete_access_key,omitempty"`
	ExpireUpload    *ExpireUpload    `msg:"expire_upload,omitempty"`
	Barrier         *Barrier         `msg:"barrier,omitempty"`
}

// Authorization names the rows by which a gateway authorized a request, which it may have done long before the commit.
// The zero value always holds.
type Authorization struct {
	// BucketIDs is keyed by name. A bucket that is absent or has another ID gives ErrNoSuchBucket.
	BucketIDs map[string]int64 `msg:"b,omitempty"`
	// AccessKeyID is empty for the root key and for an anonymous request. An absent key gives ErrNoSuchAccessKey.
	AccessKeyID string `msg:"k,omitempty"`
}

// PutObject creates or replaces an object.
type PutObject struct {
	Bucket    string
	Key       string
	Object    Object
	Condition Condition
	// Source is set for a copy, which gets the source's extents instead of Object.Extents.
	Source *CopySource
}

// CopySource names the object that Lookup returned. If the key no longer has that Version,
// the request fails with ErrSourceChanged, and the caller repeats the lookup.
//
// With Version 0, the writer copies the key's current object, or fails with ErrNoSuchKey. It takes from
// PutObject.Object only the StorageClass and, if there are Headers, those and the Metadata. Result.Copy has the outcome.
type CopySource struct {
	Bucket  string
	Key     string
	Version int64
}

// DeleteObjects deletes each key whose condition holds. Result.GetKeyError has each outcome.
// Deleting an absent key without a condition succeeds. The keys of large objects may take several batches.
type DeleteObjects struct {
	Bucket  string
	Objects []Deletion
}

// Deletion is an element of DeleteObjects.
type Deletion struct {
	Key       string
	Condition Condition
	// ExpiryAgeDays is the age of an object that expiry deletes, and otherwise 0. Unless the bucket's current rules
	// expire the key at that age, the deletion fails with ErrPreconditionFailed.
	ExpiryAgeDays int `msg:",omitempty"`
}

// CreateUpload starts a multipart upload of Upload.Key. Result.UploadID identifies it.
type CreateUpload struct {
	Bucket string
	Upload Upload
}

// UploadName identifies a multipart upload.
type UploadName struct {
	Bucket   string
	Key      string
	UploadID string
}

// PutPart creates or replaces a part.
type PutPart struct {
	UploadName
	Part Part
}

// CompleteUpload stores Object, with the concatenated extents of Parts instead of Object.Extents,
// and deletes all parts. The caller derives Object from the results of GetUpload and ListParts.
// If a part no longer has its ETag, the request fails with ErrInvalidPart. Upload.Condition must hold beside Condition.
type CompleteUpload struct {
	UploadName
	Parts     []CompletedPart
	Object    Object
	Condition Condition
	// Fingerprint is a digest of the client's part list. If the upload is already completed, the request
	// succeeds without a change if the fingerprints are equal, and otherwise fails with ErrNoSuchUpload.
	Fingerprint string
}

// CompletedPart is an element of CompleteUpload.
type CompletedPart struct {
	Number int
	ETag   string
}

// AbortUpload deletes an upload that is not completed, and its parts.
type AbortUpload struct {
	UploadName
}

// ExpireUpload deletes an upload in any state, even if its bucket is deleted. Only the index submits it.
type ExpireUpload struct {
	BucketID int64
	Key      string
	UploadID string
	// IsCompleted is the state in which the upload expired. In the other state, it remains.
	IsCompleted bool
	// Bucket is the name of BucketID, or empty if that is deleted. Unless its current rules expire the upload
	// at AgeDays, the request fails with ErrPreconditionFailed.
	Bucket  string
	AgeDays int
}

// Barrier changes no row. Once it succeeds, every earlier batch is applied, and later ones refuse
// each extent that was uploaded before OrphanCutoffMillis. Only the index submits it.
type Barrier struct {
	OrphanCutoffMillis int64
	// OrphanIDs are handed to collection, unless the database uses one of them.
	OrphanIDs []string
	// CollectionPausedUntilMillis, if set, replaces the end of the pause.
	CollectionPausedUntilMillis *int64
}

// CreateBucket fails with ErrBucketExists if the name is in use.
type CreateBucket struct {
	Name     string
	Settings BucketSettings
}

// BucketFields is a set of fields of BucketSettings.
type BucketFields uint32

// The elements of BucketFields.
const (
	FieldPolicy BucketFields = 1 << iota
	FieldCORS
	FieldLifecycle
	// FieldReadKeys rotates: the bucket gets Settings.ReadKeys, followed by the key that has signed until then.
	FieldReadKeys
	FieldRedirectURL
	FieldStaleSeconds
)

// UpdateBucket copies the selected Fields from Settings.
type UpdateBucket struct {
	Name     string
	Fields   BucketFields
	Settings BucketSettings
	// With IfPolicy, a bucket that has another policy gives ErrPreconditionFailed.
	IfPolicy *string
}

// DeleteBucket fails with ErrBucketNotEmpty if the bucket has objects. Its uploads are aborted.
type DeleteBucket struct {
	Name string
}

// CreateAccessKey fails with ErrAccessKeyExists if the ID is in use.
type CreateAccessKey struct {
	AccessKey AccessKey
}

// DeleteAccessKey fails with ErrNoSuchAccessKey if the key is absent.
type DeleteAccessKey struct {
	ID string
}

// Result describes a successful request.
type Result struct {
	// Version and ModifiedAt are those of the rows that the request wrote.
	Version    int64     `msg:"v"`
	ModifiedAt time.Time `msg:"m"`
	// UploadID is set by CreateUpload.
	UploadID string `msg:"u,omitempty"`
	// Copy is set by a PutObject with a Source.
	Copy *Summary `msg:"c,omitempty"`
	// KeyRefusals is set by DeleteObjects. An element is empty if its deletion succeeded.
	KeyRefusals []Refusal `msg:"k,omitempty"`
}

// GetKeyError returns the outcome of DeleteObjects.Objects[keyIndex].
func (r Result) GetKeyError(keyIndex int) error {
	if r.KeyRefusals[keyIndex] == "" {
		return nil
	}
	return r.KeyRefusals[keyIndex]
}

// Refusal is a definite error: the request changed nothing. Test for one with errors.Is.
// Gateways exchange its text through the database.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// The values of Refusal.
const (
	ErrNoSuchBucket       Refusal = "bucket does not exist"
	ErrBucketExists       Refusal = "bucket already exists"
	ErrBucketNotEmpty     Refusal = "bucket is not empty"
	ErrNoSuchKey          Refusal = "key does not exist"
	ErrPreconditionFailed Refusal = "precondition failed"
	ErrSourceChanged      Refusal = "copy source changed"
	ErrNoSuchUpload       Refusal = "multipart upload does not exist"
	ErrInvalidPart        Refusal = "part is absent or has another ETag"
	ErrTooManyExtents     Refusal = "object has more than 10000 extents"
	ErrExtentExpired      Refusal = "extent is older than the cutoff of fsck --delete-orphans"
	ErrNoSuchAccessKey    Refusal = "access key does not exist"
	ErrAccessKeyExists    Refusal = "access key already exists"
	ErrInvalidRequest     Refusal = "invalid index request"

	// Index.Submit reports these two as ErrUnavailable.
	ErrDeadlinePassed Refusal = "request reached the writer after its deadline"
	ErrServerChanged  Refusal = "the primary database has changed since the request"
)
