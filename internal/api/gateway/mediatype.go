package gateway

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/gabriel-vasile/mimetype"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// detectionBytes is the length of the prefix from which a media type is detected.
const detectionBytes = 512

// chooseMediaType prefers a declared type that is safe to serve to the one detected in body. It then
// reads nothing, so that the Backend too can refuse the upload before "100 Continue".
func chooseMediaType(declaredType string, body *bufio.Reader) (videoid.MediaType, error) {
	if mediaType := videoid.FindMediaType(declaredType); mediaType != videoid.MediaTypeUnknown {
		return mediaType, nil
	}
	prefix, err := body.Peek(detectionBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return videoid.MediaTypeUnknown, err
	}
	return detectMediaType(prefix), nil
}

// detectMediaType returns the most specific type of prefix that is safe to serve.
func detectMediaType(prefix []byte) videoid.MediaType {
	if isTransportStream(prefix, 0, 188) || isTransportStream(prefix, 4, 192) {
		return videoid.FindMediaType("video/mp2t")
	}
	for detected := mimetype.Detect(prefix); detected != nil; detected = detected.Parent() {
		contentType, _, _ := strings.Cut(detected.String(), ";")
		switch contentType { // Players know the other name better.
		case "video/matroska":
			contentType = "video/x-matroska"
		case "audio/x-m4a":
			contentType = "audio/mp4"
		case "video/x-m4v":
			contentType = "video/mp4"
		case "application/ogg":
			contentType = "audio/ogg"
		}
		if mediaType := videoid.FindMediaType(contentType); mediaType != videoid.MediaTypeUnknown {
			return mediaType
		}
	}
	if startsWithQuickTimeBox(prefix) {
		return videoid.FindMediaType("video/quicktime")
	}
	return videoid.MediaTypeUnknown
}

// startsWithQuickTimeBox detects a movie without an ftyp box. Package mimetype does so only if the first box's
// content starts with a zero byte. A box of under 128 MiB has a size that is not text.
func startsWithQuickTimeBox(prefix []byte) bool {
	return len(prefix) >= 8 && prefix[0] < 8 && slices.Contains([]string{"free", "skip", "mdat", "pnot"}, string(prefix[4:8]))
}

// isTransportStream detects MPEG-TS and M2TS, which package mimetype lacks, by the sync bytes of three packets.
func isTransportStream(prefix []byte, syncOffset, packetBytes int) bool {
	const syncByte = 0x47
	return len(prefix) > syncOffset+2*packetBytes &&
		prefix[syncOffset] == syncByte && prefix[syncOffset+packetBytes] == syncByte && prefix[syncOffset+2*packetBytes] == syncByte
}
