package httputil

// ContinuesViewField marks a read of a video or its manifest whose client has already passed earlier bytes on, as those
// of the previous extent of an S3 object. A refusal would truncate that view, so the read does not count as a start.
const ContinuesViewField = "Continues-View"
