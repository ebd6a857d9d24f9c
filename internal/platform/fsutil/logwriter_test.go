package fsutil

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedLogOutputBlocksNoWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, line := &LogWriter{Output: output}, strings.Repeat("x", maxQueuedLogBytes/2-1)+"\n"
		for range 6 { // One line is in the blocked write, and two fill the queue.
			_, _ = writer.Write([]byte(line))
			synctest.Wait()
		}
		writer.Flush()
		go func() {
			writer.Flush()
			_ = output.Close()
		}()
		received, err := io.ReadAll(reader)
		if remainder, hasLines := strings.CutPrefix(string(received), strings.Repeat(line, 3)); err != nil || !hasLines || !strings.HasSuffix(remainder, "dropped_line_count=3\n") {
			t.Fatalf("receivedBytes=%d hasLines=%t err=%v", len(received), hasLines, err)
		}
	})
}
