package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestInterruptJustAfterTheEndOfAStreamFailsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(50*time.Millisecond, interrupt)
		files, err := spoolStream(ctx, standardStreamName, strings.NewReader("a prefix"))
		files.Close()
		if !errors.Is(err, context.Canceled) {
			t.Errorf("err=%v", err)
		}
	})
}

func TestInterruptedStreamHasNoGracePeriod(t *testing.T) {
	f := newVideoCommandFixture(t)
	ctx, interrupt := context.WithCancel(t.Context())
	f.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		interrupt()
		_, _ = io.Copy(io.Discard, request.Body) // The server notices a disconnect only after the body.
		<-request.Context().Done()
	})
	root := newRootCommand()
	root.SetArgs([]string{"upload", "--unverified-stream", "-"})
	root.SetIn(strings.NewReader("a prefix"))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	startTime := time.Now()
	if exitCode := executeCommand(ctx, root); exitCode != exitFailure || time.Since(startTime) >= interruptGracePeriod {
		t.Errorf("exitCode=%d duration=%s", exitCode, time.Since(startTime))
	}
}

func TestUploadResolvesALinkBeforeItsParent(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("clips/a", "releases/clips/a", "releases/clips/b/c", "releases/v1/other")
	f.checkError(os.Symlink("releases/v1", "current"))
	stdout, _ := f.runCommand(exitSuccess, "upload", "current/../clips")
	if contents := f.listContents(stdout); !slices.Equal(contents, []string{"releases/clips/a", "releases/clips/b/c"}) {
		t.Errorf("contents=%q", contents)
	}
}

func TestResumeFileIsNeverUploaded(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("clips/a")
	for _, arguments := range []string{"--resume clips/progress clips", "--resume clips/progress clips", "clips", "--resume ./clips/progress clips/a clips/progress"} {
		stdout, _ := f.runCommand(exitSuccess, strings.Fields("upload "+arguments)...)
		if contents := f.listContents(stdout); !slices.Equal(contents, []string{"clips/a"}) {
			t.Errorf("arguments=%q contents=%q", arguments, contents)
		}
	}
	if _, stderr := f.runCommand(exitUsage, "upload", "clips/a", "clips/progress"); !strings.Contains(stderr, "is a resume file") {
		t.Errorf("stderr=%q", stderr)
	}
}

func TestFailedUploadOfOneFileHasItsLine(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("a")
	if stdout, _ := f.runCommand(exitFailure, "upload", "--token", "wrong", "a"); stdout != "\n" {
		t.Errorf("stdout=%q", stdout)
	}
	if stdout, _ := f.runCommand(exitFailure, "upload", "--token", "wrong", "--json", "a"); !strings.HasSuffix(stdout, `"file":"a"}`+"\n") {
		t.Errorf("stdout=%q", stdout)
	}
}
