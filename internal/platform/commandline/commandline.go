// Package commandline has the conventions that all commands share: exit codes, error output and command groups.
package commandline

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// The exit codes.
const (
	ExitSuccess = 0
	ExitFailure = 1
	ExitUsage   = 2
)

// ExitCodeHelp ends the usage text of every command.
const ExitCodeHelp = `
Exit codes:
  0  success
  1  failure; the cause is on stderr
  2  invalid command line
`

type usageError struct{ error }

// NewUsageError reports an invalid command line that a command detects after it has started.
func NewUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// ExecuteCommand runs root and returns the exit code. It prints an error to the stderr of root, followed by the
// text that getHint returns for it.
func ExecuteCommand(ctx context.Context, root *cobra.Command, getHint func(error) string) int {
	hasStarted := false
	observeStart(root, func() { hasStarted = true })
	output := &checkedOutput{Writer: root.OutOrStdout()}
	root.SetOut(output)
	command, err := root.ExecuteContextC(ctx)
	if writeErr := output.firstErr.Load(); err == nil && writeErr != nil {
		err, hasStarted = *writeErr, true
	}
	if err == nil {
		return ExitSuccess
	}
	root.PrintErrf("%s: %v\n%s", root.Name(), err, getHint(err))
	if _, isUsageError := errors.AsType[usageError](err); isUsageError || !hasStarted {
		if command.HasParent() && !command.HasSubCommands() {
			root.PrintErrln("Usage:", command.UseLine())
		}
		root.PrintErrf("Run '%s --help' for details.\n", command.CommandPath())
		return ExitUsage
	}
	return ExitFailure
}

// observeStart calls onStart before any RunE in the tree of command. An error
// that precedes it comes from cobra's checks of the flags and arguments.
func observeStart(command *cobra.Command, onStart func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart()
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		observeStart(subcommand, onStart)
	}
}

// NewGroupCommand returns a command that only holds subcommands. Unlike cobra's
// default, it rejects an unknown subcommand instead of printing help and succeeding.
func NewGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}
