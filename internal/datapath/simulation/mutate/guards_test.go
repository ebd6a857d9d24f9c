package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestEveryGuardMatchesTheSource(t *testing.T) {
	descriptions := map[string]bool{}
	for _, listed := range listAllGuards() {
		if _, err := combineMutants("../../../..", []guard{listed}); err != nil {
			t.Error(err)
		}
		if descriptions[listed.description] {
			t.Errorf("guard=%q: expected a unique description, because that selects its mutant", listed.description)
		}
		descriptions[listed.description] = true
	}
}

func TestCombinedExecutableRemovesOnlyTheSelectedGuard(t *testing.T) {
	t.Chdir(t.TempDir())
	files := map[string]string{"main.go": `package main
type limit[T any] int
func (limit limit[T]) add(_ T, values ...int) (sum int) { return int(limit) + values[0] + values[1] }
func convert[From, To ~int](value From, _, _ bool) To { return To(value) }
func main() { print(convert[int, int](limit[bool](1).add(true, 20, 300), true, true)) }
`}
	writeFiles := func() (paths []string) {
		for path, content := range files {
			if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
			paths = append(paths, path)
		}
		return paths
	}
	writeFiles()
	files, err := combineMutants(".", []guard{
		{description: "first", path: "main.go", original: "values[0]", replacement: "0"},
		{description: "second", path: "main.go", original: "values[1]", replacement: "0"},
		{description: "sign", path: "main.go", original: "To(value)", replacement: "To(-value)"},
	})
	if err != nil {
		t.Fatal(err)
	}
	executable := filepath.Join(t.TempDir(), "combined")
	if output, err := exec.CommandContext(t.Context(), "go", append([]string{"build", "-o", executable}, writeFiles()...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for description, expected := range map[string]string{"": "321", "first": "301", "second": "21", "sign": "-321"} {
		command := exec.CommandContext(t.Context(), executable)
		command.Env = []string{mutantVariable + "=" + description}
		if output, err := command.CombinedOutput(); err != nil || string(output) != expected {
			t.Errorf("description=%q output=%q err=%v, expected %q", description, output, err, expected)
		}
	}
}
