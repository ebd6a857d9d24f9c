package gateway

import (
	"bufio"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/gabriel-vasile/mimetype"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// detectionBytes is the length of the prefix from which a media type is detected.
const detectionBytes = 512

// dashManifestStart matches an optional BOM, XML declarations and comments, and the name of the root element.
var dashManifestStart = regexp.MustCompile(`(?s)^\x{FEFF}?(?:\s|<\?[^>]*>|<!--(?:[^-]|-[^-])*-->)*<MPD[\s>]`)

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
	if startsWithBox(prefix, "styp", "sidx", "moof", "emsg", "prft") {
		return videoid.FindMediaType("video/iso.segment")
	}
	if dashManifestStart.Match(prefix) {
		return videoid.FindMediaType("application/dash+xml")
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
	// Package mimetype detects a movie without an ftyp box only if the first box's content starts with a zero byte.
	if startsWithBox(prefix, "free", "skip", "mdat", "pnot") {
		return videoid.FindMediaType("video/quicktime")
	}
	return videoid.MediaTypeUnknown
}

// startsWithBox detects an ISO media box of one of boxTypes. A box of under 128 MiB has a size that is not text.
func startsWithBox(prefix []byte, boxTypes ...string) bool {
	return len(prefix) >= 8 && prefix[0] < 8 && slices.Contains(boxTypes, string(prefix[4:8]))
}

// isTransportStream detects MPEG-TS and M2TS, which package mimetype lacks, by the sync bytes of three packets.
func isTransportStream(prefix []byte, syncOffset, packetBytes int) bool {
	const syncByte = 0x47
	return len(prefix) > syncOffset+2*packetBytes &&
		prefix[syncOffset] == syncByte && prefix[syncOffset+packetBytes] == syncByte && prefix[syncOffset+2*packetBytes] == syncByte
}
