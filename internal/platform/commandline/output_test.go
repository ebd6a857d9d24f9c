package commandline

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestFailedOutputFailsTheCommand(t *testing.T) {
	root := &cobra.Command{Use: "root", RunE: func(command *cobra.Command, _ []string) error {
		fmt.Fprintln(command.OutOrStdout(), "result")
		return nil
	}}
	reader, writer := io.Pipe()
	_ = reader.Close()
	var stderr strings.Builder
	root.SetArgs([]string{})
	root.SetOut(writer)
	root.SetErr(&stderr)
	exitCode := ExecuteCommand(t.Context(), root, func(error) string { return "" })
	if exitCode != ExitFailure || !strings.Contains(stderr.String(), io.ErrClosedPipe.Error()) {
		t.Errorf("exitCode=%d stderr=%q, expected the error of the write", exitCode, &stderr)
	}
}
