// Package model defines what the S3 index stores (rows.go) and the requests that change it (requests.go), with
// their limits and refusals. It performs no I/O.
package model

import "time"

//go:generate go tool msgp -io=false -tests=false -o rows_gen.go

// Rows are stored and journaled as MessagePack maps. The msg tags are part of the stored format.

// Extent is a contiguous range of an object's bytes: a whole video, or inline bytes.
type Extent struct {
	// VideoID is empty if the bytes are in Inline.
	VideoID   string `msg:"v,omitempty"`
	SizeBytes int64  `msg:"s"`
	// Inline has at most MaxInlineBytes.
	Inline []byte `msg:"i,omitempty"`
}

// Checksum is an x-amz-checksum-* value. The index does not interpret it.
type Checksum struct {
	Algorithm string `msg:"a,omitempty"`
	// Type is FULL_OBJECT or COMPOSITE.
	Type  string `msg:"t,omitempty"`
	Value string `msg:"v,omitempty"`
}

// Summary has the attributes of an object or a part that a listing returns.
type Summary struct {
	// Version is the sequence of the batch that wrote the row. The writer sets it, and ModifiedAt.
	Version      int64     `msg:"v"`
	ModifiedAt   time.Time `msg:"m"`
	SizeBytes    int64     `msg:"s"`
	ETag         string    `msg:"e"`
	StorageClass string    `msg:"l,omitempty"`
	Checksum     Checksum  `msg:"c"`
}

// Content has the attributes of an object or a part that only a read needs.
type Content struct {
	// Headers has Content-Type, Cache-Control and so on, and Metadata the x-amz-meta-* values.
	// The index interprets neither.
	Headers  map[string]string `msg:"h,omitempty"`
	Metadata map[string]string `msg:"m,omitempty"`
	// The sizes of Extents add up to Summary.SizeBytes.
	Extents []Extent `msg:"e,omitempty"`
	// Parts is empty unless a multipart upload created the object.
	Parts []ObjectPart `msg:"p,omitempty"`
}

// ObjectPart describes a part of a completed multipart upload, for reads by part number.
type ObjectPart struct {
	Number    int    `msg:"n"`
	SizeBytes int64  `msg:"s"`
	Checksum  string `msg:"c,omitempty"`
}

// Object is the row of a key.
type Object struct {
	Summary `msg:"s"`
	Content `msg:"c"`
}

// Part is the row of an uploaded part.
type Part struct {
	Number  int `msg:"n"`
	Summary `msg:"s"`
	Extents []Extent `msg:"e"`
	// DefaultChecksum is the value of the gateway's default algorithm, if the object needs it and Checksum has another.
	DefaultChecksum string `msg:"d,omitempty"`
}

// Condition restricts a change to a state of the key's current object. The zero value always holds.
type Condition struct {
	// IfAbsent is If-None-Match: *. An existing object gives ErrPreconditionFailed.
	IfAbsent bool `msg:"a,omitempty"`
	// IfETag is If-Match: an ETag, whose quotes are ignored, or "*". IfVersion is a Summary.Version.
	// With either, an absent object gives ErrNoSuchKey, and a different one ErrPreconditionFailed.
	IfETag    string `msg:"e,omitempty"`
	IfVersion int64  `msg:"v,omitempty"`
}

// Upload is the row of a multipart upload.
type Upload struct {
	Key string `msg:"k"`
	// The writer sets ID and CreatedAt. The IDs of a key sort in the order of creation.
	ID           string            `msg:"i"`
	CreatedAt    time.Time         `msg:"t"`
	Initiator    string            `msg:"o,omitempty"`
	StorageClass string            `msg:"l,omitempty"`
	Checksum     Checksum          `msg:"c"`
	Headers      map[string]string `msg:"h,omitempty"`
	Metadata     map[string]string `msg:"m,omitempty"`
	// Condition is that of CreateMultipartUpload. It applies to the completion.
	Condition Condition `msg:"n,omitempty"`
	// Completion is nil until the upload is completed. The row then remains for a day, without parts.
	Completion *Completion `msg:"r,omitempty"`
}

// Completion is the result of a completed upload, with which a retry is answered.
type Completion struct {
	// Fingerprint is that of the CompleteUpload request.
	Fingerprint string  `msg:"f"`
	Summary     Summary `msg:"s"`
}

// Bucket is the row of a bucket.
type Bucket struct {
	Name string `msg:"n"`
	// ID differs from that of every earlier bucket with the same name.
	ID             int64     `msg:"i"`
	CreatedAt      time.Time `msg:"t"`
	BucketSettings `msg:"s"`
}

// BucketSettings is the configuration of a bucket. The index interprets only Lifecycle and StaleSeconds.
type BucketSettings struct {
	Policy    []byte          `msg:"p,omitempty"`
	CORS      []byte          `msg:"c,omitempty"`
	Lifecycle []LifecycleRule `msg:"l,omitempty"`
	// ReadKeys sign read URLs. They are encrypted in the database.
	ReadKeys    [][]byte `msg:"k,omitempty"`
	RedirectURL string   `msg:"r,omitempty"`
	// StaleSeconds is how long after its last poll a gateway serves the bucket from memory and from its standby.
	StaleSeconds int64 `msg:"t,omitempty"`
}

// LifecycleRule applies to the keys that start with Prefix. A day count of 0 disables that action.
type LifecycleRule struct {
	ID              string `msg:"i"`
	Prefix          string `msg:"p"`
	IsDisabled      bool   `msg:"d"`
	ExpirationDays  int    `msg:"e"`
	AbortUploadDays int    `msg:"a"`
}

// AccessKey is the row of an access key other than the root key.
type AccessKey struct {
	ID string `msg:"i"`
	// Secret is encrypted in the database.
	Secret      string `msg:"s"`
	Description string `msg:"d,omitempty"`
	// The writer sets CreatedAt.
	CreatedAt time.Time `msg:"t"`
}
