package videoid

import (
	"slices"
	"strings"
)

// MediaType is the one-byte code of a content type that is safe to serve to a browser.
type MediaType uint8

// MediaTypeUnknown is served as application/octet-stream.
const MediaTypeUnknown MediaType = 0

// The content types of the videos that coralreel-s3 stores: a piece of an object, and a piece of its journal.
const (
	ContentTypeS3Extent  = "application/vnd.coralreel.s3-extent"
	ContentTypeS3Journal = "application/vnd.coralreel.s3-journal"
)

// The codes of ContentTypeS3Extent and ContentTypeS3Journal.
const (
	MediaTypeS3Extent  MediaType = 58
	MediaTypeS3Journal MediaType = 59
)

// contentTypes is indexed by MediaType. Issued IDs hold these indexes, so entries are only appended.
var contentTypes = [...]string{
	"application/octet-stream",
	"video/mp4", "video/webm", "video/quicktime", "video/x-matroska", "video/mp2t", "video/ogg", "video/mpeg",
	"video/3gpp", "video/3gpp2", "video/x-msvideo", "video/x-flv", "video/x-m4v", "video/x-ms-wmv",
	"video/x-ms-asf", "video/iso.segment", "video/matroska", "video/avi", "video/av1", "video/h264", "video/h265",
	"audio/mp4", "audio/mpeg", "audio/aac", "audio/ogg", "audio/webm", "audio/wav", "audio/x-wav", "audio/flac",
	"audio/opus", "audio/x-m4a", "audio/aiff", "audio/amr", "audio/3gpp", "audio/x-matroska", "audio/ac3",
	"application/vnd.apple.mpegurl", "application/x-mpegurl", "audio/mpegurl", "audio/x-mpegurl", "application/dash+xml",
	"text/vtt", "application/x-subrip", "application/ttml+xml", "text/x-ssa",
	"image/jpeg", "image/png", "image/apng", "image/gif", "image/webp", "image/avif", "image/heic", "image/heif",
	"image/heic-sequence", "image/heif-sequence", "image/jxl", "image/bmp", "image/tiff",
	MediaTypeS3Extent: ContentTypeS3Extent, MediaTypeS3Journal: ContentTypeS3Journal,
}

// FindMediaType returns the code of a lower-case content type without parameters, or MediaTypeUnknown.
func FindMediaType(contentType string) MediaType {
	return MediaType(max(0, slices.Index(contentTypes[:], contentType)))
}

// IsXML reports whether a browser may parse the type as XML, in which it would run XHTML scripts.
func (mediaType MediaType) IsXML() bool { return strings.HasSuffix(mediaType.String(), "+xml") }

// IsS3 reports whether a video of this type belongs to coralreel-s3, which deletes it once no name refers to it.
func (mediaType MediaType) IsS3() bool {
	return mediaType == MediaTypeS3Extent || mediaType == MediaTypeS3Journal
}

// String returns the content type.
func (mediaType MediaType) String() string {
	if int(mediaType) >= len(contentTypes) {
		return contentTypes[MediaTypeUnknown]
	}
	return contentTypes[mediaType]
}
