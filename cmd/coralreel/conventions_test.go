package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/config"
)

func TestEveryCommandFollowsTheConventions(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	serverCommands := []string{"coralreel node", "coralreel controller"} // They print logs, and no result.
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		path, isLeaf := command.CommandPath(), !command.HasSubCommands()
		for problem, hasProblem := range map[string]bool{
			"has no example":          !strings.Contains(command.Example, "coralreel "),
			"lists no exit codes":     !strings.Contains(command.UsageString(), "Exit codes:"),
			"has no --json":           isLeaf && command.Flag("json") == nil && !slices.Contains(serverCommands, path),
			"has no shell completion": isLeaf && command.ValidArgsFunction == nil,
			"is not in docs/cli.md":   command.HasParent() && !command.Parent().HasParent() && !strings.Contains(string(manual), "`"+command.Name()),
		} {
			if hasProblem && !command.Hidden {
				t.Errorf("%q %s", path, problem)
			}
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}

func TestShellCompletion(t *testing.T) {
	fixture, directory := &videoCommandFixture{t: t}, t.TempDir()
	t.Setenv(config.DirectoryVariable, directory)
	state := `{"regions": ["east"], "nodes": [{"name": "east-0"}], "controllers": [{"name": "east-controller-0"}]}`
	if err := os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(state), 0o600); err != nil {
		t.Fatal(err)
	}
	// The last word is cobra's directive: 0 completes files, 4 nothing else, and 16 directories.
	for commandLine, expected := range map[string]string{
		"status --node":              "east-0 :4",
		"status --dir absent --node": ":4",
		"promote --region":           "east :4",
		"dev kill":                   "east east-0 east-controller-0 :4",
		"cluster drain":              "east-0 :4",
		"explain":                    ":4",
		"upload":                     ":0",
		"download -o":                ":0",
		"export":                     ":16",
		"list --dir":                 ":16",
	} {
		output, _ := fixture.runCommand(exitSuccess, slices.Concat([]string{"__complete"}, strings.Fields(commandLine), []string{""})...)
		if actual := strings.Join(strings.Fields(output), " "); actual != expected {
			t.Errorf("%q: completions=%q expected=%q", commandLine, actual, expected)
		}
	}
}
