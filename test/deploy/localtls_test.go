//go:build external

package deploy

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestLocalClusterServesTLS(t *testing.T) {
	executable, directory := testcluster.New(t, testcluster.Options{}).NewCommand().Path, t.TempDir()
	runCommand := func(arguments ...string) []byte {
		t.Helper()
		var stderr bytes.Buffer
		command := exec.Command(executable, append(arguments, "--dir", directory)...)
		command.Stderr = &stderr
		output, err := command.Output()
		if err != nil {
			t.Fatalf("coralreel %q: %v\n%s", arguments, err, &stderr)
		}
		return output
	}
	runCommand(strings.Fields("dev up --tls --detach --base-port 0 --nodes-per-region 3 --region-rtt 0s --set stripe.width=3 --set http.drain_period=1ms")...)
	t.Cleanup(func() { runCommand("dev", "down") })
	state, err := devcluster.ReadState(directory)
	testcluster.Require(t, err)
	for _, node := range state.Nodes {
		if !strings.HasPrefix(node.URL, "https://") {
			t.Errorf("node=%s has url=%s", node.Name, node.URL)
		}
	}
	content, path := []byte("video"), filepath.Join(t.TempDir(), "clip.mp4")
	testcluster.Require(t, os.WriteFile(path, content, 0o600))
	id := string(bytes.TrimSpace(runCommand("upload", path)))
	if actual := runCommand("download", id); !bytes.Equal(actual, content) {
		t.Errorf("downloaded actual=%q, expected %q", actual, content)
	}
}
