package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

const (
	testPostPath   = "/v1/play-urls"
	testPostHeader = "POST /v1/play-urls HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer a\r\nContent-Type: application/json\r\n"
	testPost       = testPostHeader + "content-length: 2\r\n\r\n{}"
)

// comparePostWithNetHTTP fails if parseShortPost accepts input and net/http reads it differently.
func comparePostWithNetHTTP(t interface{ Fatalf(string, ...any) }, input []byte) {
	actual, requestBytes := parseShortPost(input, testPostPath)
	if requestBytes == 0 {
		return
	}
	source := bytes.NewReader(input)
	reader := bufio.NewReader(source)
	request, err := parseGeneralRequest(reader)
	if err != nil {
		t.Fatalf("input=%q: net/http refuses it: %v", input, err)
	}
	body, err := io.ReadAll(request.Body)
	isPlain := request.Method == http.MethodPost && request.RequestURI == testPostPath && !request.Close && request.Header["Expect"] == nil
	if err != nil || !isPlain || requestBytes != len(input)-source.Len()-reader.Buffered() ||
		!bytes.Equal(actual.Body, body) || string(actual.Authorization) != request.Header.Get("Authorization") {
		t.Fatalf("input=%q actual=%q requestBytes=%d request=%+v body=%q err=%v", input, actual, requestBytes, request, body, err)
	}
}

func TestShortPostIsAcceptedOnlyWhenComplete(t *testing.T) {
	for length := range len(testPost) + 4 {
		expectedBytes := map[bool]int{true: len(testPost)}[length >= len(testPost)]
		if _, requestBytes := parseShortPost([]byte(testPost + "GET ")[:length], testPostPath); requestBytes != expectedBytes {
			t.Errorf("length=%d requestBytes=%d expectedBytes=%d", length, requestBytes, expectedBytes)
		}
	}
}

func TestShortPostParserAgreesWithNetHTTP(t *testing.T) {
	names := rapid.SampledFrom(strings.Split("Content-Length|Content-Length|Content-Length |Authorization|Host|Connection|Transfer-Encoding|Expect", "|"))
	values := rapid.SampledFrom(strings.Split("|0|2| 2\t|02|+2|-2|2,2|2_0|0x2|99|65538|close|chunked|100-continue", "|"))
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			text := testPostHeader
			for range rapid.IntRange(0, 3).Draw(t, "fieldCount") {
				text += names.Draw(t, "name") + ":" + values.Draw(t, "value") + "\r\n"
			}
			comparePostWithNetHTTP(t, []byte(text+"\r\n{} and the next request"))
		}
	})
}

func FuzzParseShortPost(f *testing.F) {
	f.Add([]byte(testPost))
	f.Fuzz(func(t *testing.T, input []byte) { comparePostWithNetHTTP(t, input) })
}
