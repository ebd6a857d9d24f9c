package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
)

func (f *videoCommandFixture) expectFileContent(path, expected string) {
	f.t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		f.t.Errorf("path=%q actual=%q expected=%q err=%v", path, actual, expected, err)
	}
}

func TestDownloadWritesAtTheOffsetOfADescriptor(t *testing.T) {
	f := newVideoCommandFixture(t)
	output, err := os.Create("output")
	f.checkError(err)
	defer output.Close()
	descriptorPath := fmt.Sprintf("/dev/fd/%d", output.Fd())
	f.checkError(os.Symlink(descriptorPath, "stdout"))
	for _, path := range []string{descriptorPath, "stdout"} {
		f.runCommand(exitSuccess, "download", f.AddVideo([]byte("video"), ""), "-o", path)
		_, err := output.WriteString(",")
		f.checkError(err)
	}
	f.expectFileContent("output", "video,video,")
}

func TestDownloadWritesTheFileThatItsPathNames(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("releases/v1/other", "releases/clips/private")
	f.checkError(os.Chmod("releases/clips/private", 0o600))
	f.checkError(os.Symlink("releases/v1", "current"))
	f.checkError(os.Symlink("missing", "releases/dangling"))
	longName := strings.Repeat("a", 255)
	for path, expectedPath := range map[string]string{
		longName: longName, "current/../clips/new": "releases/clips/new", "releases/dangling": "releases/missing",
		"releases/clips/private": "releases/clips/private",
	} {
		f.runCommand(exitSuccess, "download", f.AddVideo([]byte("video"), ""), "-o", path)
		f.expectFileContent(expectedPath, "video")
	}
	if info, err := os.Stat("releases/clips/private"); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("info=%v err=%v", info, err)
	}
}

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
