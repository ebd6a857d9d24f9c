package testcluster

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// releaseCommits holds the commit of each release, by its version.
var releaseCommits = map[string]string{
	"0.1.0": "5aea684fa4d565fb48251ce281c99bb051c66329",
	"0.2.0": "84f4a814637d8f0310c73e23f9200ed244578d28",
	"0.3.0": "332be2e200abcbc390c2c166a8cac284b928ccde",
	"0.4.0": "c277c344c10bc6453bec8b94e9dd5d8832343337",
	"0.5.0": "f3841fc27fcc96d38d746f78d22cd2199511819d",
	"0.6.0": "d12a6898311ee2d15a9d7bb3631f8d4fec024eea",
}

// PreviousRelease is the only release whose processes run beside those of this tree.
const PreviousRelease = "0.6.0"

// BuildRelease returns the path of the executable of version, beside which it builds otherPackages. It needs the repository's history.
func BuildRelease(t *testing.T, version string, otherPackages ...string) string {
	directory := t.TempDir()
	archivePath, executablePath := filepath.Join(directory, "source.tar"), filepath.Join(directory, "coralreel")
	for _, arguments := range [][]string{
		{"git", "-C", GetSourcePath("."), "archive", "--output", archivePath, releaseCommits[version]},
		{"tar", "--extract", "--file", archivePath, "--directory", directory},
		// -trimpath lets the build cache hit.
		append([]string{"go", "-C", directory, "build", "-trimpath", "-o", directory, "./cmd/coralreel"}, otherPackages...),
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("build version=%s: %q: %v\n%s", version, arguments, err, output)
		}
	}
	return executablePath
}
