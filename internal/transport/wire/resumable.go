package wire

//go:generate go tool msgp -io=false -tests=false -o resumable_gen.go

//msgp:limit arrays:4194304
//msgp:vartuple ResumableRequest ResumableResponse

// ServeResumable performs one step of a resumable upload on the node that keeps it. It needs clustermap.FormatVersion4.
const ServeResumable Method[ResumableRequest, ResumableResponse] = 76

// ResumableStep selects what a ResumableRequest does.
type ResumableStep uint8

// The steps. One PATCH is ResumableBegin, any number of ResumableAppend, and ResumableEnd until the response lacks IsCompleting.
const (
	ResumableCreate ResumableStep = iota + 1
	ResumableInspect
	ResumableBegin
	ResumableAppend
	ResumableEnd
	ResumableTerminate
)

// ResumableRequest names an upload by Key. Times are Unix seconds.
type ResumableRequest struct {
	Step ResumableStep
	Key  string

	// SizeBytes is the size of the video in ResumableCreate, and that of the body, or -1, in ResumableBegin.
	SizeBytes                        int64
	Metadata, ContentType, Reference string
	// KeyExpiresAt is the expiry of the signed URL that has Key, or 0.
	KeyExpiresAt int64

	// Writer comes from the response to ResumableBegin.
	Writer uint64
	Offset int64
	Pieces [][]byte
}

// ResumableResponse describes the upload after the step, unless SizeBytes is 0.
type ResumableResponse struct {
	// ErrorStatus is the HTTP status of a failed step, or 0.
	ErrorStatus int
	ErrorDetail string

	SizeBytes, Offset, ExpiresAt int64
	Metadata                     string
	// VideoID is set once the video is durable.
	VideoID      string
	Writer       uint64
	IsCompleting bool
}
