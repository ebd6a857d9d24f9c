// Package replay builds test executables in which a seed determines everything that happens in a
// bubble of testing/synctest: the order of goroutines, select cases and equal timers, the iteration
// order of maps, and the output of math/rand and crypto/rand.
//
// It patches the standard library through `go test -overlay`, so it changes no installed file, and
// no other build. Bubbles still run in parallel, and the garbage collector and the race detector work.
// A run replays with the same source, Go release and processor architecture.
package replay

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

//go:embed _overlay/*.go
var overlayFiles embed.FS

const packageDirectory = "internal/testutil/replay"

// Build describes a test executable. Its paths are relative to the module's root.
type Build struct {
	Package       string
	DetectsRaces  bool
	Tags          string            // The value of -tags.
	ReplacedFiles map[string]string // Content by path, for example a mutant.
}

type goEnvironment struct{ GOROOT, GOMOD, GOVERSION string }

// BuildTest compiles build with the overlay in the empty outputDirectory, and returns the executable's path.
func BuildTest(ctx context.Context, build Build, outputDirectory string) (string, error) {
	environment, err := readGoEnvironment(ctx)
	if err != nil {
		return "", err
	}
	// The go command refuses to overlay a path in the module cache, which holds downloaded toolchains.
	goRoot := filepath.Join(outputDirectory, "goroot")
	if err := os.Symlink(environment.GOROOT, goRoot); err != nil {
		return "", err
	}
	contents, err := patchLibrary(filepath.Join(goRoot, "src"), listPatches())
	if err != nil {
		return "", fmt.Errorf("the overlay for exact replay does not fit goVersion=%s, so update %s/patches.go: %w",
			environment.GOVERSION, packageDirectory, err)
	}
	moduleDirectory := filepath.Dir(environment.GOMOD)
	for name, directory := range listAddedFiles() {
		contents[filepath.Join(goRoot, "src", directory, "replay.go")] = readOverlayFile(name)
	}
	contents[filepath.Join(moduleDirectory, packageDirectory, "seed.go")] = readOverlayFile("seed.go")
	for path, content := range build.ReplacedFiles {
		contents[filepath.Join(moduleDirectory, path)] = content
	}
	overlayPath, err := writeOverlay(outputDirectory, contents)
	if err != nil {
		return "", err
	}
	executable := filepath.Join(outputDirectory, "replay.test")
	command := exec.CommandContext(ctx, filepath.Join(goRoot, "bin", "go"), "test", "-c", "-vet=off", "-trimpath",
		"-race="+strconv.FormatBool(build.DetectsRaces), "-tags="+build.Tags,
		"-overlay", overlayPath, "-o", executable, build.Package)
	command.Dir = moduleDirectory
	command.Env = append(command.Environ(), "GOROOT="+goRoot, "GOTOOLCHAIN=local")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("compile package=%s with goVersion=%s and the overlay of %s: %w\n%s",
			build.Package, environment.GOVERSION, packageDirectory, err, output)
	}
	return executable, nil
}

func readGoEnvironment(ctx context.Context) (environment goEnvironment, err error) {
	output, err := exec.CommandContext(ctx, "go", "env", "-json", "GOROOT", "GOMOD", "GOVERSION").Output()
	if err != nil {
		return environment, fmt.Errorf("run go env: %w", err)
	}
	err = json.Unmarshal(output, &environment)
	return environment, err
}

func readOverlayFile(name string) string {
	content, err := overlayFiles.ReadFile("_overlay/" + name)
	if err != nil {
		panic(err) // The names are constants.
	}
	return string(content)
}

// patchLibrary returns the new content of each file of sourceDirectory that patches change, by path.
func patchLibrary(sourceDirectory string, patches []patch) (map[string]string, error) {
	contents := map[string]string{}
	for _, patch := range patches {
		paths, err := filepath.Glob(filepath.Join(sourceDirectory, patch.pattern))
		if err != nil {
			return nil, err
		}
		matchCount := 0
		for _, path := range paths {
			if _, isLoaded := contents[path]; !isLoaded {
				original, err := os.ReadFile(path)
				if err != nil {
					return nil, err
				}
				contents[path] = string(original)
			}
			matchCount += strings.Count(contents[path], patch.original)
			contents[path] = strings.ReplaceAll(contents[path], patch.original, patch.replacement)
		}
		if matchCount == 0 || matchCount > 1 && !patch.isRepeated {
			return nil, fmt.Errorf("pattern=%s has matchCount=%d of %q", patch.pattern, matchCount, patch.original)
		}
	}
	return contents, nil
}

// writeOverlay stores contents in directory, and returns the path of the file that -overlay takes.
func writeOverlay(directory string, contents map[string]string) (string, error) {
	replacements := map[string]string{}
	for path, content := range contents {
		storedPath := filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		if err := os.WriteFile(storedPath, []byte(content), 0o600); err != nil {
			return "", err
		}
		replacements[path] = storedPath
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
