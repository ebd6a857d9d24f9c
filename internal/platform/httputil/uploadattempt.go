package httputil

const (
	// UploadAttemptField holds a random key, by which a client asks UploadHealthPath about its upload.
	// A load balancer sends the requests with one key to one node.
	UploadAttemptField = "Upload-Attempt"
	// UploadHealthPath answers 204 while that upload waits for the cluster.
	UploadHealthPath = "/healthz/upload"
	// SlowReadsPath answers 204 while a read has waited over 5 s for the cluster, as on a full link, on any node of the cell.
	SlowReadsPath = "/healthz/slow-reads"
)
