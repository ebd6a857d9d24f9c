package protocol

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestETagKeepsTheOrderOfWritesFromAReusedBuffer(t *testing.T) {
	writer := newETagWriter(new(buffer.Pool))
	var content []byte
	for _, sizeBytes := range []int{1 << 20, 1, minConcurrentHashBytes, 1 << 19} {
		data := []byte(generateContent(sizeBytes))
		content = append(content, data...)
		_, err := writer.Write(data)
		testsupport.RequireSuccess(t, err)
		clear(data)
	}
	if actual, expected := writer.getETag(), fmt.Sprintf(`"%x"`, md5.Sum(content)); actual != expected {
		t.Errorf("actual=%s expected=%s", actual, expected)
	}
}
