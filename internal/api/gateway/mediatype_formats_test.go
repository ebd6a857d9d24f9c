package gateway

import (
	"bufio"
	"io"
	"strings"
	"testing"
)

const (
	adtsFrame = "\xff\xf1\x50\x40\x10\x1f\xfc"
	ac3Frame  = "\x0b\x77\x12\x34\x0c\x40\x2f"
	subRipCue = "00:00:00,000 --> 00:00:01,000\r\nFirst\r\n"
)

func formatID3Tag(payloadBytes int) string {
	return "ID3\x04\x00\x00\x00\x00" + string([]byte{byte(payloadBytes >> 7), byte(payloadBytes & 0x7f)}) + strings.Repeat("\x00", payloadBytes)
}

var formatSamples = []struct{ content, expectedType string }{
	{"\x00\x00\x00\x20ftypMSNV\x00\x00\x02\x00MSNVisom", "video/mp4"},
	{formatID3Tag(63) + adtsFrame, "audio/aac"},
	{formatID3Tag(3000) + adtsFrame + strings.Repeat("a", 5000), "audio/aac"},
	{"ID3\x04\x00\x10\x00\x00\x00\x00" + "3DI\x04\x00\x10\x00\x00\x00\x00" + adtsFrame, "audio/aac"},
	{formatID3Tag(63) + ac3Frame, "audio/ac3"},
	{formatID3Tag(63) + "fLaC\x00\x00\x00\x22", "audio/flac"},
	{formatID3Tag(63) + "\xff\xfb\x90\x64", "audio/mpeg"},
	{formatID3Tag(9000) + "\xff\xfb\x90\x64", "audio/mpeg"},
	{formatID3Tag(63) + "<MPD>", "audio/mpeg"},
	{ac3Frame, "audio/ac3"},
	{"\x0b\x77\x12\x34\xff\x40", "application/octet-stream"},
	{"\x00\x00\x00\x01\x67\x64\x00\x0d", "video/h264"},
	{"\x00\x00\x00\x01\x40\x01\x0c\x01", "video/h265"},
	{"\uFEFF[Script Info]\r\nScriptType: v4.00+\r\n", "text/x-ssa"},
	{"<?xml version=\"1.0\"?>\n<tt\n  xmlns=\"http://www.w3.org/ns/ttml\"", "application/ttml+xml"},
	{"<tt:tt xml:lang=\"de\" xmlns:tt=\"http://www.w3.org/ns/ttml\">", "application/ttml+xml"},
	{"<tt class=\"a\"><script>", "application/octet-stream"},
	{"\n1\n" + subRipCue, "application/x-subrip"},
	{"\uFEFF0 \r\n" + subRipCue, "application/x-subrip"},
	{"WEBVTT\n\n1\n" + subRipCue, "text/vtt"},
}

func detectContentType(t *testing.T, content string) string {
	body := bufio.NewReaderSize(strings.NewReader(content), detectionBufferBytes)
	mediaType, err := ChooseMediaType("", body)
	if remainder, _ := io.ReadAll(body); err != nil || string(remainder) != content {
		t.Errorf("content=%.40q: the detection consumed bytes or failed: err=%v", content, err)
	}
	return mediaType.String()
}

func TestEachListedFormatIsDetected(t *testing.T) {
	for _, sample := range formatSamples {
		if actualType := detectContentType(t, sample.content); actualType != sample.expectedType {
			t.Errorf("content=%.40q actualType=%s expectedType=%s", sample.content, actualType, sample.expectedType)
		}
	}
}

func FuzzDetectionConsumesNothing(f *testing.F) {
	for _, sample := range formatSamples {
		f.Add(sample.content)
	}
	f.Fuzz(func(t *testing.T, content string) { detectContentType(t, content) })
}
