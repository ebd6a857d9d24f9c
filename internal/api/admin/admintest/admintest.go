// Package admintest runs a small cluster of real processes, for tests of the admin API and its users.
package admintest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const waitTimeout = time.Minute

// Cluster is a running local cluster of stripe width 3.
type Cluster struct {
	*devcluster.Cluster
	devcluster.State // As of the start.
	Options          devcluster.Options
	// Client uses the first node only.
	Client *client.Client
	// Stop ends every process. It also runs when the test ends.
	Stop func()
}

// Start returns a ready cluster. By default it has 3 nodes per region, runs a newly built binary,
// and listens on free ports, or from $TEST_BASE_PORT.
func Start(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = filepath.Join(t.TempDir(), "coralreel")
		if output, err := exec.Command("go", "build", "-ldflags=-s -w", "-o", options.Executable,
			"github.com/coralreel/coralreel/cmd/coralreel").CombinedOutput(); err != nil {
			t.Fatalf("build the binary: %v\n%s", err, output)
		}
	}
	options.Directory, options.NodesPerRegion = t.TempDir(), max(options.NodesPerRegion, 3)
	options.Settings = append([]string{"stripe.width=3", "cache.memory_bytes=16MiB"}, options.Settings...)
	options.BasePort, _ = strconv.Atoi(os.Getenv("TEST_BASE_PORT"))
	started, err := devcluster.Up(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	cluster := &Cluster{Cluster: started, Options: options}
	cluster.Stop = sync.OnceFunc(func() {
		// Killing first skips the graceful shutdown.
		if err := errors.Join(started.Kill(context.Background(), cluster.Regions...), started.Down(context.Background())); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(cluster.Stop)
	if cluster.State, err = started.GetState(); err != nil {
		t.Fatal(err)
	}
	roots, err := started.LoadRootCAs()
	if err != nil {
		t.Fatal(err)
	}
	if cluster.Client, err = client.New(client.Options{Endpoints: []string{cluster.Nodes[0].URL}, Token: cluster.Token, RootCAs: roots}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Client.Close)
	return cluster
}

// UploadVideo stores content that depends only on sizeBytes.
func (cluster *Cluster) UploadVideo(t testing.TB, sizeBytes int) (videoid.ID, []byte) {
	t.Helper()
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(sizeBytes)}).Read(content) // It never fails.
	video, err := cluster.Client.Upload(t.Context(), bytes.NewReader(content), client.UploadOptions{})
	if err != nil {
		t.Fatal(err)
	}
	id, err := videoid.Parse(video.ID)
	if err != nil {
		t.Fatal(err)
	}
	return id, content
}

// CallAdmin sends a request to the first node's admin listener. An empty token sends no header.
func (cluster *Cluster) CallAdmin(t testing.TB, method, path, token string, body io.Reader) (*http.Response, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, cluster.Nodes[0].AdminURL+path, body)
	if err != nil {
		t.Fatal(err)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response, string(text)
}

// WaitUntil repeats check until it returns nil, and fails the test with its error after a minute.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
