//go:build !race

package gateway

import (
	"io"
	"testing"
)

// The race detector makes sync.Pool discard items, so it would count allocations.
func TestCachedReadAllocatesNothing(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, content := fixture.addVideo(8300)
	request := []byte(formatRequest("GET", path+".mp4"))
	client := fixture.dialRaw(string(request))
	headerBytes := 0
	for line := ""; line != "\r\n"; headerBytes += len(line) {
		var err error
		if line, err = client.reader.ReadString('\n'); err != nil {
			t.Fatal(err)
		}
	}
	_, _ = client.reader.Discard(len(content))
	response := make([]byte, headerBytes+len(content))
	allocationCount := testing.AllocsPerRun(500, func() {
		_, _ = client.Write(request)
		if _, err := io.ReadFull(client.reader, response); err != nil {
			t.Fatal(err)
		}
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount=%v", allocationCount)
	}
}
