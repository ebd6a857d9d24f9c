//go:build external

package deploy

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// A shell function replaces the compiler, because the test reads no executable.
const releaseWithMockCompiler = `
go() {
	if [[ "$1" == env ]]; then echo amd64; else install -D /dev/null "${*: -2:1}/coralreel"; fi
}
export -f go
"$0" "$1"
cd "$1"
dpkg-deb --extract ./*.deb package
mkdir archive
tar --extract --file ./*.tar.gz --directory archive --strip-components 1`

func TestReleasedManualHasNoDeadLink(t *testing.T) {
	directory := t.TempDir()
	output, err := exec.Command("bash", "-ec", releaseWithMockCompiler, testcluster.GetSourcePath("deploy/release.sh"), directory).CombinedOutput()
	if err != nil {
		t.Fatalf("err=%v output:\n%s", err, output)
	}
	for _, root := range []string{"package/usr/share/doc/coralreel", "archive"} {
		checkRelativeLinks(t, filepath.Join(directory, root))
	}
}

// checkRelativeLinks expects the target of each link in the Markdown files below root to exist there.
func checkRelativeLinks(t *testing.T, root string) {
	linkPattern := regexp.MustCompile(`(?m)(?:\]\(|^\[[^]]+\]: +|\b(?:src|href)=")([^\s)"#]+)`)
	files, linkCount := os.DirFS(root), 0
	testcluster.Require(t, fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		content, err := fs.ReadFile(files, path)
		for _, match := range linkPattern.FindAllStringSubmatch(string(content), -1) {
			if target := match[1]; !strings.Contains(target, "://") {
				linkCount++
				if _, err := fs.Stat(files, filepath.Join(filepath.Dir(path), target)); err != nil {
					t.Errorf("root=%s path=%s has a dead link: %v", filepath.Base(root), path, err)
				}
			}
		}
		return err
	}))
	if linkCount == 0 {
		t.Errorf("root=%s has no link", root)
	}
}
