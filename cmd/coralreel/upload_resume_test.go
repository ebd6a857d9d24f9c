package main

import (
	"context"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestInterruptedUploadResumesWithoutDuplicates(t *testing.T) {
	f := newVideoCommandFixture(t)
	paths := []string{"clips/a", "clips/b \n\"", "clips/c\xff", "clips/d", "clips/e"}
	f.createFiles(paths...)
	ctx, interrupt := context.WithCancel(t.Context())
	var uploadCount atomic.Int64
	f.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodPost && uploadCount.Add(1) == 3 {
			interrupt()
		}
		next.ServeHTTP(writer, request)
	})
	arguments := []string{"upload", "-j", "1", "--resume", "progress", "clips"}
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	if exitCode := executeCommand(ctx, root); exitCode != exitFailure || uploadCount.Load() != 3 {
		t.Fatalf("exitCode=%d uploadCount=%d, expected a failure after 3 uploads", exitCode, uploadCount.Load())
	}
	stdout, _ := f.runCommand(exitSuccess, arguments...)
	if contents := f.listContents(stdout); !slices.Equal(contents, paths) || uploadCount.Load() != 5 {
		t.Errorf("contents=%q uploadCount=%d, expected each file once", contents, uploadCount.Load())
	}
	f.checkError(os.WriteFile(paths[0], []byte("modified"), 0o644))
	stdout, _ = f.runCommand(exitSuccess, arguments...)
	if content := f.listContents(stdout)[0]; content != "modified" || uploadCount.Load() != 6 {
		t.Errorf("content=%q uploadCount=%d, expected one upload of the modified file", content, uploadCount.Load())
	}
}

func TestUploadRefusesForeignResumeFile(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("a", "b")
	id, _ := videotest.GenerateVideo(1, 0, 10)
	f.checkError(os.WriteFile("other", []byte(resumeHeader+"\r\n"+id.String()+" key\r\n"), 0o600))
	for path, expectedText := range map[string]string{"b": "expected a new file", "other": "another cluster"} {
		if stdout, stderr := f.runCommand(exitFailure, "upload", "--resume", path, "a"); stdout != "" || !strings.Contains(stderr, expectedText) {
			t.Errorf("stdout=%q stderr=%q expectedText=%q", stdout, stderr, expectedText)
		}
	}
}
