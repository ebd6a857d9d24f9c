package httpserver

import (
	"bufio"
	"bytes"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

const (
	testPrefix     = "/v1/videos/"
	testHealthPath = "/healthz"
)

func newTestOptions() *Options {
	return &Options{ReadPrefix: testPrefix, PrivatePrefix: "/v1/private/", HealthPath: testHealthPath}
}

var commonRequests = []string{
	"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n",
	"GET /v1/videos/a HTTP/1.1\r\nHost: a\r\nKeep-Alive: timeout=5\r\nKeep-Alive: processing=7\r\nHedged-Read: 1\r\n\r\n",
	"GET /v1/videos/aB-_9 HTTP/1.1\r\nHost: 127.0.0.1:7000\r\nUser-Agent: Go-http-client/1.1\r\nAccept-Encoding: gzip\r\n\r\n",
	"GET /v1/private/a.mp4?direct=1 HTTP/1.1\r\nHost: a\r\n\r\n",
	"HEAD /v1/videos/a HTTP/1.1\r\nhost: [::1]:80\r\nIf-None-Match: W/\"a\", \"b\"\r\nIF-MATCH:\t* \r\n\r\n",
	"GET /v1/videos/a HTTP/1.1\r\nHost: cdn.test\r\nConnection: Keep-Alive\r\nRange: bytes=0-1\r\nIf-Range: \"a\"\r\nIcy-MetaData: 1\r\n\r\n",
}

// compareWithNetHTTP fails if the fast parser accepts input and net/http reads it differently.
func compareWithNetHTTP(t interface{ Fatalf(string, ...any) }, input []byte) {
	var actual ReadRequest
	headerBytes := parseReadRequest(input, newTestOptions(), &actual)
	if headerBytes == 0 {
		return
	}
	source := bytes.NewReader(input)
	reader := bufio.NewReader(source)
	request, err := parseGeneralRequest(reader)
	if err != nil {
		t.Fatalf("input=%q: net/http refuses it: %v", input, err)
	}
	if expectedBytes := len(input) - source.Len() - reader.Buffered(); headerBytes != expectedBytes {
		t.Fatalf("input=%q headerBytes=%d expectedBytes=%d", input, headerBytes, expectedBytes)
	}
	if request.Close || request.Body != http.NoBody || request.ProtoMinor != 1 || request.Header.Get("Expect") != "" {
		t.Fatalf("input=%q needs the general path: request=%+v", input, request)
	}
	if expected, ok := convertReadRequest(request, newTestOptions()); !ok || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("input=%q actual=%+v expected=%+v", input, actual, expected)
	}
}

func TestFastParserAcceptsCommonRequestsOnlyWhenComplete(t *testing.T) {
	for _, text := range commonRequests {
		var request ReadRequest
		if headerBytes := parseReadRequest([]byte(text+"GET"), newTestOptions(), &request); headerBytes != len(text) {
			t.Errorf("request=%q headerBytes=%d", text, headerBytes)
		}
		for length := range len(text) {
			if parseReadRequest([]byte(text[:length]), newTestOptions(), &request) != 0 {
				t.Errorf("accepted the incomplete request %q", text[:length])
			}
		}
	}
}

func TestFastParserAgreesWithNetHTTP(t *testing.T) {
	names := rapid.SampledFrom(strings.Split(
		"Host|hOST|Range|Range |If-Range|If-Match|If-None-Match|Connection|Content-Length|Transfer-Encoding|Expect|Trailer|Pragma|X_y| X|", "|"))
	values := rapid.SampledFrom(strings.Split("|a| a\t|a b|0|5|close|keep-alive|keep-alive, close|chunked|100-continue|\x00|\xff|a\rb", "|"))
	lineEnds := rapid.SampledFrom([]string{"\r\n", "\r\n", "\r\n", "\r\n", "\n", "\r", "\r\n "})
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			text := strings.TrimSuffix(rapid.SampledFrom(commonRequests).Draw(t, "request"), "\r\n")
			for range rapid.IntRange(0, 2).Draw(t, "fieldCount") {
				text += names.Draw(t, "name") + ":" + values.Draw(t, "value") + lineEnds.Draw(t, "lineEnd")
			}
			compareWithNetHTTP(t, []byte(text+"\r\nremainder"))
		}
	})
}

func FuzzParseReadRequest(f *testing.F) {
	for _, text := range commonRequests {
		f.Add([]byte(text))
	}
	f.Add([]byte("GET /v1/videos/a HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"))
	f.Add([]byte("GET /v1/private/a.mp4 HTTP/1.1\r\nHost: a\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) { compareWithNetHTTP(t, input) })
}
