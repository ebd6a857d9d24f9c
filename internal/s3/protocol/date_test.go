package protocol

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// Each write follows the start of a second, when a Date that is renewed once a second is most likely to lag.
func TestLastModifiedNeverFollowsDate(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	for range 3 {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		f.putObject(newPut("index.m3u8", "#EXTM3U"))
		header := f.sendRequest(http.MethodHead, "/videos/index.m3u8", "").header
		modifiedAt, err := http.ParseTime(header.Get("Last-Modified"))
		f.requireSuccess(err)
		if date, err := http.ParseTime(header.Get("Date")); err != nil || modifiedAt.After(date) {
			t.Errorf("modifiedAt=%s date=%s err=%v", modifiedAt, date, err)
		}
	}
}

func TestHeadBeyondTheConnectionLimitHasNoBody(t *testing.T) {
	serverEnd, clientEnd := net.Pipe()
	go refuseConnection(&timeoutConnection{Conn: serverEnd, idleTimeout: time.Minute})
	defer clientEnd.Close()
	if _, err := io.WriteString(clientEnd, headPrefix); err != nil {
		t.Fatal(err)
	}
	response := make([]byte, 4096)
	byteCount, err := clientEnd.Read(response)
	if text := string(response[:byteCount]); !strings.HasPrefix(text, "HTTP/1.1 503") || !strings.HasSuffix(text, "\r\n\r\n") {
		t.Errorf("response=%q err=%v", text, err)
	}
}
