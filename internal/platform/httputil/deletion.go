package httputil

// ForceS3Parameter is the query parameter with which a delete or admin token deletes a video of the S3 gateway.
const ForceS3Parameter = "force_s3"
