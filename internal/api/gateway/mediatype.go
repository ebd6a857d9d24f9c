package gateway

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// detectionBytes is the length of the prefix from which a media type is detected.
const detectionBytes = 512

// chooseMediaType prefers a declared video or audio type to the one detected in body. It then
// reads nothing, so that the Backend too can refuse the upload before "100 Continue".
func chooseMediaType(declaredType string, body *bufio.Reader) (videoid.MediaType, error) {
	if mediaType := videoid.FindMediaType(declaredType); mediaType != videoid.MediaTypeUnknown {
		return mediaType, nil
	}
	prefix, err := body.Peek(detectionBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return videoid.MediaTypeUnknown, err
	}
	return videoid.FindMediaType(detectContentType(string(prefix))), nil
}

// detectContentType covers the containers that http.DetectContentType lacks or names too broadly.
func detectContentType(prefix string) string {
	const transportPacketBytes = 188
	hasAt := func(offset int, signature string) bool {
		return len(prefix) >= offset && strings.HasPrefix(prefix[offset:], signature)
	}
	switch {
	case hasAt(4, "ftyp"):
		return getBrandContentType(prefix[8:])
	case hasAt(0, "\x1a\x45\xdf\xa3") && strings.Contains(prefix, "matroska"):
		return "video/x-matroska"
	case hasAt(0, "OggS") && strings.Contains(prefix, "theora"):
		return "video/ogg"
	case hasAt(0, "OggS"):
		return "audio/ogg"
	case hasAt(0, "FLV\x01"):
		return "video/x-flv"
	case hasAt(0, "fLaC"):
		return "audio/flac"
	case hasAt(0, "RIFF") && hasAt(8, "WAVE"):
		return "audio/wav"
	case hasAt(0, "\x00\x00\x01\xba"):
		return "video/mpeg"
	case hasAt(0, "\x47") && hasAt(transportPacketBytes, "\x47") && hasAt(2*transportPacketBytes, "\x47"):
		return "video/mp2t"
	}
	return http.DetectContentType([]byte(prefix))
}

// getBrandContentType maps the major brand of an ISO base media file, at the start of text, to its type.
func getBrandContentType(text string) string {
	switch brand := text[:min(4, len(text))]; {
	case brand == "qt  ":
		return "video/quicktime"
	case brand == "M4A " || brand == "M4B ":
		return "audio/mp4"
	case strings.HasPrefix(brand, "3gp"):
		return "video/3gpp"
	case strings.HasPrefix(brand, "3g2"):
		return "video/3gpp2"
	case brand == "avif" || brand == "heic" || brand == "heix" || brand == "mif1":
		return "" // a still image
	}
	return "video/mp4"
}
