package main

import (
	"go/build"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestEveryPropertyTestHasADefaultSeed(t *testing.T) {
	const moduleDirectory, seedPackage = "../..", "github.com/coralreel/coralreel/internal/testutil/propertyseed"
	testNames, err := findPropertyTests(os.DirFS(moduleDirectory))
	testsupport.RequireSuccess(t, err)
	if len(testNames["internal/core/placement"]) == 0 {
		t.Fatalf("testNames=%v lacks the property tests of package placement", testNames)
	}
	for directory := range testNames {
		tested, err := build.ImportDir(filepath.Join(moduleDirectory, directory), 0)
		testsupport.RequireSuccess(t, err)
		if !slices.Contains(slices.Concat(tested.TestImports, tested.XTestImports), seedPackage) {
			t.Errorf("directory=%s has property tests, so one of its test files needs: import _ %q", directory, seedPackage)
		}
	}
}

func TestReplayCommandsAreFoundInOutput(t *testing.T) {
	const output = "--- FAIL: TestA (0.1s)\n    a_test.go:1: replay: go test ./a -seed 7\n    --- FAIL: TestA/b (0.1s)\n" +
		"replay: go test ./a -seed 7\n--- FAIL: TestB (0.1s)\n"
	commands := simulation{}.describeSuite("", "").listReplayCommands(7, output)
	if expected := []string{"go test ./a -seed 7"}; !slices.Equal(commands, expected) {
		t.Errorf("commands=%q, expected %q", commands, expected)
	}
	commands = describeProperties("./p", "", nil).listReplayCommands(7, output)
	expected := []string{"go test ./p -run '^TestA$' -rapid.seed 7", "go test ./p -run '^TestB$' -rapid.seed 7"}
	if !slices.Equal(commands, expected) {
		t.Errorf("commands=%q, expected %q", commands, expected)
	}
}
