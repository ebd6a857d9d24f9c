package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

// mockCluster is a Source and a Destination.
type mockCluster struct {
	mutex    sync.Mutex
	videos   map[videoid.ID][]byte
	failures map[videoid.ID]error
	blocked  map[videoid.ID]bool

	listErr error
}

func newMockCluster(videoCount int) (*mockCluster, []videoid.ID) {
	cluster := &mockCluster{videos: map[videoid.ID][]byte{}, failures: map[videoid.ID]error{}, blocked: map[videoid.ID]bool{}}
	for index := range videoCount {
		sizeBytes := 1 + index
		if index < 3 {
			sizeBytes = videoid.ChunkBytes + index - 1
		}
		id, content := videotest.GenerateVideo(uint64(index), uint32(index%3*5), sizeBytes)
		cluster.videos[id] = content
	}
	return cluster, slices.SortedFunc(maps.Keys(cluster.videos), videoid.Compare)
}

func (cluster *mockCluster) ListPart(_ context.Context, part client.Part) iter.Seq2[client.Video, error] {
	return func(yield func(client.Video, error) bool) {
		for _, id := range slices.SortedFunc(maps.Keys(cluster.videos), videoid.Compare) {
			if part.Contains(id) && !yield(client.Video{ID: id.String()}, cluster.listErr) {
				return
			}
		}
	}
}

func (cluster *mockCluster) ListDeletedPart(_ context.Context, part client.Part) iter.Seq2[client.Video, error] {
	return func(yield func(client.Video, error) bool) {
		for id, failure := range cluster.failures {
			if errors.Is(failure, client.ErrDeleted) && part.Contains(id) && !yield(client.Video{ID: id.String()}, nil) {
				return
			}
		}
	}
}

func (cluster *mockCluster) ImportTombstone(_ context.Context, id videoid.ID) error {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	delete(cluster.videos, id)
	cluster.failures[id] = client.ErrDeleted
	return nil
}

func (cluster *mockCluster) Download(_ context.Context, text string, destination io.Writer) (int64, error) {
	id, _ := videoid.Parse(text)
	if cluster.blocked[id] {
		return 0, client.ErrBlocked
	}
	content := cluster.videos[id]
	if cluster.failures[id] != nil {
		content = content[:len(content)/2]
	}
	byteCount, err := destination.Write(content)
	return int64(byteCount), errors.Join(err, cluster.failures[id])
}

func (cluster *mockCluster) Stat(_ context.Context, text string) (client.Video, error) {
	id, _ := videoid.Parse(text)
	if cluster.blocked[id] && cluster.failures[id] == nil {
		return client.Video{}, client.ErrBlocked
	}
	return client.Video{}, cluster.failures[id]
}

func (cluster *mockCluster) Import(_ context.Context, id videoid.ID, file io.ReaderAt) (bool, error) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.failures[id] != nil || cluster.videos[id] != nil {
		return false, cluster.failures[id]
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, id.GetSizeBytes()))
	if _, rootDigest := videoid.ComputeManifest(content); err != nil || rootDigest != id.GetRootDigest() {
		return false, &client.StatusError{StatusCode: 400}
	}
	cluster.videos[id] = content
	return true, nil
}

// harness runs exports and imports on one directory, and checks their counts.
type harness struct {
	*testing.T
	directory string
}

func (h harness) checkRun(run func(Options) (Summary, error), expected Summary, expectedMessage string) {
	h.Helper()
	var failures []error
	summary, err := run(Options{Directory: h.directory, Concurrency: 4, OnProgress: func(int64) {}, OnFailure: func(err error) { failures = append(failures, err) }})
	summary.CopiedBytes, summary.PresentBytes = 0, 0
	message := ""
	if err != nil {
		message = errors.Join(append(failures, err)...).Error()
	}
	if summary != expected || (err == nil) != (expectedMessage == "") || !strings.Contains(message, expectedMessage) {
		h.Fatalf("summary=%+v expected=%+v message=%q expectedMessage=%q", summary, expected, message, expectedMessage)
	}
	if regexp.MustCompile(`[\w-]{104}`).MatchString(message) {
		h.Errorf("message=%q holds a whole ID", message)
	}
}

func (h harness) checkExport(source Source, expected Summary, expectedMessage string) {
	h.Helper()
	h.checkRun(func(options Options) (Summary, error) { return Export(h.Context(), source, options) }, expected, expectedMessage)
}

func (h harness) checkImport(destination Destination, expected Summary, expectedMessage string) {
	h.Helper()
	h.checkRun(func(options Options) (Summary, error) { return Import(h.Context(), destination, options) }, expected, expectedMessage)
}

func (h harness) writeFile(path string, content []byte) {
	h.Helper()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		h.Fatal(err)
	}
}

func TestInterruptedExportResumesAndImports(t *testing.T) {
	h := harness{t, filepath.Join(t.TempDir(), "new directory")}
	source, ids := newMockCluster(100)
	destination, _ := newMockCluster(0)
	source.failures[ids[7]] = client.ErrUnavailable
	h.checkExport(source, Summary{Copied: 99, Failed: 1}, "unavailable")
	h.checkImport(destination, Summary{Copied: 99}, "did not finish")
	clear(source.failures)
	h.checkExport(source, Summary{Copied: 1, Present: 99}, "")
	h.checkImport(destination, Summary{Copied: 1, Present: 99}, "")
	if !maps.EqualFunc(source.videos, destination.videos, bytes.Equal) {
		t.Error("the imported library differs from the exported one")
	}
}

func TestDamagedAndMissingFiles(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	destination, _ := newMockCluster(0)
	h.checkExport(source, Summary{Copied: 10}, "")
	if err := os.Remove(getVideoPath(h.directory, ids[0])); err != nil {
		t.Fatal(err)
	}
	h.checkImport(&mockCluster{videos: map[videoid.ID][]byte{}}, Summary{Copied: 9}, "has 9 videos, but its manifest says 10")
	h.writeFile(getVideoPath(h.directory, ids[1]), make([]byte, ids[1].GetSizeBytes()))
	h.writeFile(getVideoPath(h.directory, ids[2]), append(source.videos[ids[2]], 0))
	h.writeFile(filepath.Join(h.directory, videoDirectoryName, ".DS_Store"), nil)
	h.checkImport(destination, Summary{Copied: 7, Failed: 2}, "is damaged")
	h.checkExport(source, Summary{Copied: 3, Present: 7}, "")
	h.checkImport(destination, Summary{Copied: 3, Present: 7}, "")
	h.writeFile(filepath.Join(h.directory, videoDirectoryName, ids[0].String()), source.videos[ids[0]])
	h.checkImport(destination, Summary{Present: 10, Failed: 1}, "is not videos/GROUP/BUCKET/ID")
}

func TestOnlyTombstonesTakeVideosOutOfAnExport(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(10)
	h.checkExport(source, Summary{Copied: 10}, "")
	for index, failure := range map[int]error{0: client.ErrDeleted, 4: client.ErrUnavailable, 9: client.ErrDeleted} {
		delete(source.videos, ids[index])
		source.failures[ids[index]] = failure
	}
	h.checkExport(source, Summary{Present: 7, Deleted: 2, Failed: 1}, "its file is kept")
	if err := errors.Join(VerifyFile(getVideoPath(h.directory, ids[4]), ids[4]), VerifyFile(filepath.Join(h.directory, deletedDirectoryName, ids[9].String()), ids[9])); err != nil {
		t.Error(err)
	}
	clear(source.failures)
	h.checkExport(source, Summary{Present: 8, Tombstones: 2}, "")
	destination, _ := newMockCluster(0)
	destination.failures[ids[1]] = client.ErrDeleted
	h.checkImport(destination, Summary{Copied: 7, Deleted: 1, Tombstones: 2}, "")
}

func TestRunStopsWhenEveryVideoWouldFail(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(maxConsecutiveFailures + 20)
	for _, id := range ids[5:] {
		source.failures[id] = client.ErrUnavailable
	}
	summary, err := Export(t.Context(), source, Options{Directory: h.directory, Concurrency: 1, OnProgress: func(int64) {}, OnFailure: func(error) {}})
	if summary.Failed != maxConsecutiveFailures || err == nil || !strings.Contains(err.Error(), "consecutive failures") {
		t.Errorf("summary=%+v err=%v", summary, err)
	}
	destination, _ := newMockCluster(0)
	for _, id := range ids {
		destination.failures[id] = client.ErrNotFound
	}
	h.checkImport(destination, Summary{Failed: 1}, "not found")
}

func TestUnsuitableDirectoriesAreRefused(t *testing.T) {
	h := harness{t, t.TempDir()}
	cluster, _ := newMockCluster(1)
	lock, err := lockDirectory(h.directory)
	if err != nil {
		t.Fatal(err)
	}
	h.checkExport(cluster, Summary{}, "another export")
	lock.Close()
	h.writeFile(filepath.Join(h.directory, "notes.txt"), nil)
	h.checkExport(cluster, Summary{}, "needs an empty directory")
	h.checkImport(cluster, Summary{}, "is not an export")
	for manifest, expectedMessage := range map[string]string{
		`{"name": "a web application"}`:                "is not an export",
		`{"format": "coralreel-export", "version": 4}`: "version=4",
	} {
		h.writeFile(filepath.Join(h.directory, manifestFileName), []byte(manifest))
		h.checkExport(cluster, Summary{}, expectedMessage)
		h.checkImport(cluster, Summary{}, expectedMessage)
	}
}
