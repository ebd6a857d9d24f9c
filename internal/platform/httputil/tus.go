package httputil

// The names of resumable uploads, which follow tus.
const (
	UploadsPath    = "/v1/uploads"
	TusVersion     = "1.0.0"
	TusContentType = "application/offset+octet-stream"
	// VideoIDField has the ID of a completed upload.
	VideoIDField = "Coralreel-Video-Id"
)
