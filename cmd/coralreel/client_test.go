package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

// videoCommandFixture runs commands against a mock cluster, in an empty working directory.
type videoCommandFixture struct {
	*clienttest.Cluster
	t     *testing.T
	input string
}

func newVideoCommandFixture(t *testing.T) *videoCommandFixture {
	cluster := clienttest.Start(t, 8)
	t.Chdir(t.TempDir())
	t.Setenv(config.EndpointVariable, strings.Join(cluster.Endpoints, ","))
	t.Setenv(config.AdminEndpointVariable, "")
	t.Setenv(config.TokenVariable, clienttest.Token)
	return &videoCommandFixture{Cluster: cluster, t: t}
}

func (f *videoCommandFixture) runCommand(expectedExitCode int, arguments ...string) (stdout, stderr string) {
	f.t.Helper()
	var output, errorOutput bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(f.input))
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	if exitCode := executeCommand(f.t.Context(), root); exitCode != expectedExitCode {
		f.t.Fatalf("%q: exitCode=%d, expected %d; stderr=%s", arguments, exitCode, expectedExitCode, &errorOutput)
	}
	return output.String(), errorOutput.String()
}

// createFiles gives each file its own path as content.
func (f *videoCommandFixture) createFiles(paths ...string) {
	for _, path := range paths {
		f.checkError(os.MkdirAll(filepath.Dir(path), 0o755))
		f.checkError(os.WriteFile(path, []byte(path), 0o644))
	}
}

func (f *videoCommandFixture) checkError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// listContents maps each line of IDs to the stored content.
func (f *videoCommandFixture) listContents(stdout string) (contents []string) {
	for line := range strings.Lines(stdout) {
		contents = append(contents, string(f.GetContent(strings.TrimSuffix(line, "\n"))))
	}
	return contents
}

func TestUploadPrintsIDsInArgumentOrder(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.input = "standard input"
	f.createFiles("first and slowest.mp4", "clips/a", "clips/b/c", "clips/d", "clips/.hidden", "clips/.git/e", "last")
	f.checkError(os.WriteFile("clips/empty", nil, 0o644))
	f.checkError(os.Symlink("clips", "link"))
	// The first upload can finish only after the last, so they must run in parallel.
	lastDone := make(chan struct{})
	f.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch int(request.ContentLength) {
		case len("first and slowest.mp4"):
			<-lastDone
		case len("last"):
			defer close(lastDone)
		}
		next.ServeHTTP(writer, request)
	})
	stdout, stderr := f.runCommand(exitSuccess, "upload", "first and slowest.mp4", "link", "-", "last", "--unverified-stream")
	expected := []string{"first and slowest.mp4", "clips/a", "clips/b/c", "clips/d", f.input, "last"}
	const expectedNotices = "coralreel: skipping 1 path such as \"link/empty\": empty or not a regular file\n" +
		"coralreel: skipping 2 paths such as \"link/.git\": hidden\n"
	if actual := f.listContents(stdout); !slices.Equal(actual, expected) || stderr != expectedNotices {
		t.Errorf("contents=%q, expected %q; stderr=%q", actual, expected, stderr)
	}
}

func TestUploadKeepsLinesAlignedAfterAFailure(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("a", "refused", "b")
	f.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if int(request.ContentLength) == len("refused") {
			httputil.WriteProblem(writer, http.StatusRequestEntityTooLarge, "exceeds upload.max_bytes")
			return
		}
		next.ServeHTTP(writer, request)
	})
	stdout, stderr := f.runCommand(exitFailure, "upload", "a", "refused", "b")
	if !slices.Equal(f.listContents(stdout), []string{"a", "", "b"}) || !strings.Contains(stderr, `"refused"`) ||
		!strings.Contains(stderr, "exceeds upload.max_bytes") || !strings.Contains(stderr, "1 of 3 uploads failed") {
		t.Errorf("stdout=%q stderr=%q", stdout, stderr)
	}
	stdout, _ = f.runCommand(exitFailure, "upload", "--json", "--content-type", "video/webm", "a", "refused")
	var first, second map[string]any
	decoder := json.NewDecoder(strings.NewReader(stdout))
	f.checkError(decoder.Decode(&first))
	f.checkError(decoder.Decode(&second))
	if first["file"] != "a" || first["size_bytes"] != 1.0 || first["content_type"] != "video/webm" || second["file"] != "refused" || second["error"] == nil {
		t.Errorf("stdout=%s", stdout)
	}
}

func TestVideoCommandsRejectBadInputBeforeAnyChange(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.input = "video"
	f.createFiles("a", "hidden/.b")
	f.checkError(os.WriteFile("empty", nil, 0o644))
	id := f.AddVideo([]byte("video"), "")
	for _, testCase := range []struct {
		arguments        string
		expectedExitCode int
		expectedMessage  string
	}{
		{"upload a missing", exitFailure, "missing: no such file"},
		{"upload a empty", exitFailure, `"empty" is empty`},
		{"upload a hidden", exitFailure, `"hidden" is empty`},
		{"upload --unverified-stream - -", exitUsage, "only once"},
		{"upload -j 0 a", exitUsage, "--concurrency=0"},
		{"upload --token wrong a a a", exitFailure, "wrong token"},
		{"download clip.mp4", exitUsage, `invalid video ID "clip.mp4"`},
		{"download --json " + id, exitUsage, "-o FILE"},
		{"download -o hidden " + id, exitUsage, "is a directory"},
		{"download -o missing/a " + id, exitFailure, `create "missing/a"`},
		{"delete " + id + " clip.mp4", exitUsage, "invalid video ID"},
		{"delete --token wrong " + id, exitFailure, "wrong token"},
		{"list --token wrong", exitFailure, "wrong token"},
	} {
		_, stderr := f.runCommand(testCase.expectedExitCode, strings.Fields(testCase.arguments)...)
		if strings.Count(stderr, testCase.expectedMessage) != 1 || !slices.Equal(f.ListIDs(), []string{id}) {
			t.Errorf("%s: stderr=%q, expected %q once; videoCount=%d", testCase.arguments, stderr, testCase.expectedMessage, len(f.ListIDs()))
		}
	}
	t.Setenv(config.TokenVariable, "")
	if _, stderr := f.runCommand(exitUsage, "upload", "a"); !strings.Contains(stderr, "--token") {
		t.Errorf("no token: stderr=%q", stderr)
	}
}

func TestDownloadWritesOnlyCompleteFiles(t *testing.T) {
	f := newVideoCommandFixture(t)
	_, content := videotest.GenerateVideo(1, 0, 3*videoid.ChunkBytes)
	id := f.AddVideo(content, "")
	if stdout, stderr := f.runCommand(exitSuccess, "download", " "+id+"\r\n"); stdout != string(content) || stderr != "" {
		t.Errorf("stdoutBytes=%d stderr=%q", len(stdout), stderr)
	}
	f.createFiles("existing")
	f.checkError(os.Symlink("existing", "link"))
	if stdout, _ := f.runCommand(exitSuccess, "download", f.Endpoints[0]+"/v1/videos/"+id, "-o", "link", "--json"); !strings.Contains(stdout, id) {
		t.Errorf("stdout=%q", stdout)
	}

	f.SetFault(clienttest.RewriteBody(func(body []byte) []byte {
		if len(body) >= videoid.ChunkBytes {
			body[len(body)-1] ^= 1
		}
		return body
	}))
	f.runCommand(exitFailure, "download", id, "-o", "new")
	f.runCommand(exitFailure, "download", id, "-o", "existing")
	entries, err := os.ReadDir(".")
	f.checkError(err)
	if actual, err := os.ReadFile("existing"); err != nil || !bytes.Equal(actual, content) || len(entries) != 2 {
		t.Errorf("existingBytes=%d entries=%v err=%v", len(actual), entries, err)
	}
}

func TestDownloadWritesIntoAPipe(t *testing.T) {
	f := newVideoCommandFixture(t)
	reader, writer, err := os.Pipe()
	f.checkError(err)
	defer reader.Close()
	f.runCommand(exitSuccess, "download", f.AddVideo([]byte("video"), ""), "-o", fmt.Sprintf("/dev/fd/%d", writer.Fd()))
	f.checkError(writer.Close())
	if stdout, _ := f.runCommand(exitSuccess, "upload", "--size=5", fmt.Sprintf("/dev/fd/%d", reader.Fd())); !slices.Equal(f.listContents(stdout), []string{"video"}) {
		t.Errorf("contents=%q", f.listContents(stdout))
	}
}

func TestDeleteRefusesS3VideosUnlessForced(t *testing.T) {
	f := newVideoCommandFixture(t)
	for _, contentType := range []string{videoid.ContentTypeS3Extent, videoid.ContentTypeS3Journal} {
		nativeID, s3ID := f.AddVideo([]byte("video"), ""), f.AddVideo([]byte("video"), contentType)
		if _, stderr := f.runCommand(exitUsage, "delete", nativeID, s3ID); !strings.Contains(stderr, "--force-s3") || len(f.ListIDs()) != 2 {
			t.Errorf("stderr=%q videoCount=%d expectedVideoCount=2", stderr, len(f.ListIDs()))
		}
		if f.runCommand(exitSuccess, "delete", "--force-s3", nativeID, s3ID); len(f.ListIDs()) != 0 {
			t.Errorf("videoCount=%d expectedVideoCount=0", len(f.ListIDs()))
		}
	}
}

func TestDeleteAndList(t *testing.T) {
	f := newVideoCommandFixture(t)
	for range 8 {
		f.AddVideo([]byte("video"), "")
	}
	ids := f.ListIDs()
	foreignID, _ := videotest.GenerateVideo(1, 0, 10)
	if stdout, _ := f.runCommand(exitSuccess, "delete", ids[0], ids[0]); stdout != "" {
		t.Errorf("stdout=%q", stdout)
	}
	stdout, stderr := f.runCommand(exitFailure, "delete", "--json", foreignID.String(), ids[1])
	if !strings.HasSuffix(stdout, `{"id":"`+ids[1]+`","deleted":true}`+"\n") || !strings.Contains(stdout, `"deleted":false`) || !strings.Contains(stderr, "404") {
		t.Errorf("stdout=%q stderr=%q", stdout, stderr)
	}
	if stdout, _ := f.runCommand(exitSuccess, "list"); !slices.Equal(strings.Fields(stdout), ids[2:]) {
		t.Errorf("stdout=%q", stdout)
	}
	if stdout, _ := f.runCommand(exitSuccess, "list", "--json"); strings.Count(stdout, `"size_bytes":5,`) != 6 {
		t.Errorf("stdout=%q", stdout)
	}
}
