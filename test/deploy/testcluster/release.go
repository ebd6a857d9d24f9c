package testcluster

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// BuildCommit returns the path of the executable of commit, beside which it builds otherPackages. It needs the repository's history.
func BuildCommit(t *testing.T, commit string, otherPackages ...string) string {
	directory := t.TempDir()
	archivePath, executablePath := filepath.Join(directory, "source.tar"), filepath.Join(directory, "coralreel")
	for _, arguments := range [][]string{
		{"git", "-C", GetSourcePath("."), "archive", "--output", archivePath, commit},
		{"tar", "--extract", "--file", archivePath, "--directory", directory},
		// -trimpath lets the build cache hit.
		append([]string{"go", "-C", directory, "build", "-trimpath", "-o", directory, "./cmd/coralreel"}, otherPackages...),
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("build commit=%s: %q: %v\n%s", commit, arguments, err, output)
		}
	}
	return executablePath
}
