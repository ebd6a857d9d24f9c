package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

func TestResumeComparesTheBytesAndTheType(t *testing.T) {
	f := newVideoCommandFixture(t)
	for _, content := range []string{"first", "other", "first"} {
		f.checkError(os.WriteFile("a", []byte(content), 0o644))
		f.checkError(os.Chtimes("a", time.Unix(1, 0), time.Unix(1, 0)))
		if stdout, _ := f.runCommand(exitSuccess, "upload", "--resume", "progress", "a"); f.listContents(stdout)[0] != content {
			t.Errorf("actual=%q expected=%q", f.listContents(stdout), content)
		}
	}
	stdout, _ := f.runCommand(exitSuccess, "upload", "--resume", "progress", "--json", "--content-type", "video/webm", "a")
	if !strings.Contains(stdout, "video/webm") || len(f.ListIDs()) != 3 {
		t.Errorf("stdout=%q videoCount=%d expectedCount=3", stdout, len(f.ListIDs()))
	}
}

func TestResumePrintsOnlyReadableVideos(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("deleted", "kept", "missing")
	arguments := []string{"upload", "--resume", "progress", "deleted", "kept", "missing"}
	stdout, _ := f.runCommand(exitSuccess, arguments...)
	ids := strings.Fields(stdout)
	f.runCommand(exitSuccess, "delete", ids[0])
	f.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.URL.Path, ids[2]) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(writer, request)
	})
	stdout, stderr := f.runCommand(exitFailure, arguments...)
	if stdout != "\n"+ids[1]+"\n\n" || strings.Count(stderr, "not readable") != 2 || len(f.ListIDs()) != 2 {
		t.Errorf("stdout=%q stderr=%q videoCount=%d", stdout, stderr, len(f.ListIDs()))
	}
}

func TestResumeRecognizesEverySpellingOfADirectory(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("project/a")
	f.checkError(os.Symlink("project", "link"))
	linkPath, err := filepath.Abs("link")
	f.checkError(err)
	id := f.AddVideo([]byte("project/a"), "")
	// Release 0.3.0 recorded the unresolved path, and an editor has saved the file again.
	text := fmt.Sprintf("\uFEFF\r\n%s \r\n\r\n  %s  9\t1 %q \r\n", strings.ToUpper(resumeHeader), id, linkPath+"/a")
	f.checkError(os.WriteFile("project/progress", []byte(text), 0o600))
	t.Chdir(linkPath)
	stdout, _ := f.runCommand(exitSuccess, "upload", "--resume", "progress", "a", "../project/a", linkPath)
	if stdout != strings.Repeat(id+"\n", 3) {
		t.Errorf("stdout=%q expectedID=%s", stdout, id)
	}
}

func FuzzResumeEntry(f *testing.F) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	f.Add("/clips/a \"b\"\n\xff", uint(7))
	f.Fuzz(func(t *testing.T, path string, truncatedBytes uint) {
		line := fmt.Sprintf("%s 10 -1 %q", id, path)
		if actualID, actualPath, err := parseResumeEntry(line); err != nil || actualID != id || actualPath != path {
			t.Errorf("line=%q actualPath=%q err=%v", line, actualPath, err)
		}
		if _, actualPath, _ := parseResumeEntry(line[:truncatedBytes%uint(len(line))]); actualPath != "" {
			t.Errorf("line=%q is accepted with truncatedBytes=%d", line, truncatedBytes)
		}
	})
}
