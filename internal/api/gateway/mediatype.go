package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/gabriel-vasile/mimetype"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// detectionBytes is the length of the prefix from which a media type is detected.
	detectionBytes = 512
	// detectionBufferBytes also holds an ID3 tag before that prefix. Audio behind a longer tag is taken for MP3.
	detectionBufferBytes = 4 << 10
	// xmlProlog matches an optional BOM, XML declarations and comments.
	xmlProlog = `(?s)^\x{FEFF}?(?:\s|<\?[^>]*>|<!--(?:[^-]|-[^-])*-->)*`
)

// textFormats are those that package mimetype lacks, or matches only in their strictest form.
var textFormats = []struct {
	contentType string
	start       *regexp.Regexp
}{
	{"application/dash+xml", regexp.MustCompile(xmlProlog + `<(?:[\w.-]+:)?MPD[\s>]`)},
	{"application/ttml+xml", regexp.MustCompile(xmlProlog + `<(?:[\w.-]+:)?tt\s[^>]*xmlns`)},
	{"text/x-ssa", regexp.MustCompile(`(?i)^\x{FEFF}?\s*\[Script Info\]`)},
	{"application/x-subrip", regexp.MustCompile(`^\x{FEFF}?\s*\d+[ \t]*[\r\n]+\d+:\d\d:\d\d[,.]\d+ *--> *\d+:\d\d:\d\d`)},
}

// ChooseMediaType prefers a declared type that is safe to serve to the one detected in body. It then
// reads nothing, so that the Backend too can refuse the upload before "100 Continue".
func ChooseMediaType(declaredType string, body *bufio.Reader) (videoid.MediaType, error) {
	if mediaType := videoid.FindMediaType(declaredType); mediaType != videoid.MediaTypeUnknown {
		return mediaType, nil
	}
	prefix, err := body.Peek(detectionBytes)
	tagBytes := measureID3Tag(prefix)
	if tagBytes > 0 && err == nil {
		prefix, err = body.Peek(min(tagBytes+detectionBytes, body.Size()))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return videoid.MediaTypeUnknown, err
	}
	if tagBytes > 0 && tagBytes < len(prefix) { // AAC, AC-3 and FLAC have such tags too, as in the audio segments of HLS.
		if mediaType := detectMediaType(prefix[tagBytes:]); strings.HasPrefix(mediaType.String(), "audio/") {
			return mediaType, nil
		}
	}
	return detectMediaType(prefix[:min(len(prefix), detectionBytes)]), nil
}

// measureID3Tag returns the length of the ID3v2 tag at the start of prefix, or 0.
func measureID3Tag(prefix []byte) (tagBytes int) {
	const headerBytes, footerFlag = 10, 0x10
	if len(prefix) < headerBytes || !bytes.HasPrefix(prefix, []byte("ID3")) {
		return 0
	}
	for _, digit := range prefix[6:headerBytes] {
		tagBytes = tagBytes<<7 | int(digit&0x7f)
	}
	if prefix[5]&footerFlag != 0 {
		tagBytes += headerBytes
	}
	return headerBytes + tagBytes
}

// detectBinaryFormat returns the content type of a format that package mimetype lacks or gets wrong, or "".
func detectBinaryFormat(prefix []byte) string {
	switch {
	case isTransportStream(prefix, 0, 188) || isTransportStream(prefix, 4, 192):
		return "video/mp2t"
	case startsWithBox(prefix, "styp", "sidx", "moof", "emsg", "prft"):
		return "video/iso.segment"
	case startsWithBox(prefix, "ftyp") && bytes.HasPrefix(prefix[8:], []byte("MSNV")): // Sony's brand for video
		return "video/mp4"
	case isAC3(prefix):
		return "audio/ac3"
	}
	// An elementary stream starts with a parameter set or an access unit delimiter.
	switch unit, hasStartCode := bytes.CutPrefix(prefix, []byte{0, 0, 0, 1}); {
	case !hasStartCode || len(unit) < 2:
	case unit[1] == 1 && (unit[0] == 0x40 || unit[0] == 0x46):
		return "video/h265"
	case unit[0] == 0x67 || unit[0] == 0x27 || unit[0] == 0x09:
		return "video/h264"
	}
	return ""
}

// isAC3 checks the sync word, the sample rate, the frame size and the version of the first frame.
func isAC3(prefix []byte) bool {
	return len(prefix) >= 6 && prefix[0] == 0x0b && prefix[1] == 0x77 &&
		prefix[4]>>6 < 3 && prefix[4]&0x3f < 38 && (prefix[5]>>3 == 6 || prefix[5]>>3 == 8)
}

// detectMediaType returns the most specific type of prefix that is safe to serve.
func detectMediaType(prefix []byte) videoid.MediaType {
	if contentType := detectBinaryFormat(prefix); contentType != "" {
		return videoid.FindMediaType(contentType)
	}
	for _, format := range textFormats {
		if format.start.Match(prefix) {
			return videoid.FindMediaType(format.contentType)
		}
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
