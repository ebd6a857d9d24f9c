package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestStreamIsUploadedOnlyIfItIsKnownToBeWhole(t *testing.T) {
	const content = "a whole video"
	digest := fmt.Sprintf("%X", sha256.Sum256([]byte(content)))
	for _, testCase := range []struct {
		arguments, input string
		expectedExitCode int
		expectedCause    string
	}{
		{"--size 13 -", content, exitSuccess, ""},
		{"--sha256 " + digest + " -", content, exitSuccess, ""},
		{"--unverified-stream -", content, exitSuccess, ""},
		{"clip -", content, exitUsage, "--unverified-stream"},
		{"clip " + os.DevNull, content, exitUsage, "--unverified-stream"},
		{"--size 13 clip -", content[:7], exitFailure, "actualBytes=7"},
		{"--size 13 --unverified-stream -", content + "a", exitFailure, "actualBytes=14"},
		{"--size 13 --sha256 " + digest + " -", "another video", exitFailure, "actualDigest="},
		{"--sha256 " + digest[2:] + " -", content, exitUsage, "64 hexadecimal digits"},
		{"--size=-1 -", content, exitUsage, "--size=-1"},
		{"--size 13 clip", content, exitUsage, "every argument is a file"},
	} {
		t.Run(testCase.arguments, func(t *testing.T) {
			f := newVideoCommandFixture(t)
			f.createFiles("clip")
			f.input = testCase.input
			_, stderr := f.runCommand(testCase.expectedExitCode, strings.Fields("upload "+testCase.arguments)...)
			var expected []string
			if testCase.expectedExitCode == exitSuccess {
				expected = []string{content}
			}
			if actual := f.listContents(strings.Join(f.ListIDs(), "\n")); !slices.Equal(actual, expected) || !strings.Contains(stderr, testCase.expectedCause) {
				t.Errorf("contents=%q expected=%q stderr=%q expectedCause=%q", actual, expected, stderr, testCase.expectedCause)
			}
		})
	}
}

func TestRedirectedFileNeedsNoCheck(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("clip")
	file, err := os.Open("clip")
	f.checkError(err)
	defer file.Close()
	root := newRootCommand()
	root.SetArgs([]string{"upload", "-"})
	root.SetIn(file)
	root.SetOut(io.Discard)
	if exitCode := executeCommand(t.Context(), root); exitCode != exitSuccess || len(f.ListIDs()) != 1 {
		t.Errorf("exitCode=%d ids=%q", exitCode, f.ListIDs())
	}
}
