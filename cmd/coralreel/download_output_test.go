package main

import (
	"fmt"
	"io"
	"os"
	"testing"
)

func TestDownloadRefusesJSONInTheVideosOwnFile(t *testing.T) {
	f := newVideoCommandFixture(t)
	id := f.AddVideo([]byte("video"), "")
	stdout, err := os.Create("stdout")
	f.checkError(err)
	defer stdout.Close()
	for path, expected := range map[string]int{"stdout": exitUsage, fmt.Sprint("/dev/fd/", stdout.Fd()): exitUsage, "other": exitSuccess} {
		root := newRootCommand()
		root.SetArgs([]string{"download", id, "--json", "-o", path})
		root.SetOut(stdout)
		root.SetErr(io.Discard)
		if exitCode := executeCommand(t.Context(), root); exitCode != expected {
			t.Errorf("path=%s exitCode=%d expected=%d", path, exitCode, expected)
		}
	}
}
