// Command coralreel runs, administers and uses a Coralreel video storage cluster.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/config"
)

const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// usageError marks an invalid command line that a command detects after it has started.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := newRootCommand()
	exitCode := executeCommand(exitAfterInterrupt(ctx, root, os.Args[1:]), root)
	stop()
	os.Exit(exitCode)
}

// executeCommand runs root, prints any error to its stderr and returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	hasStarted := false
	observeStart(root, func() { hasStarted = true })
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	root.PrintErrln("coralreel:", err)
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		root.PrintErrf("To trust the cluster's CA, pass --ca-file deployment/authority/ca.crt, or set %s.\n", config.CAFileVariable)
	}
	if _, isUsageError := errors.AsType[usageError](err); isUsageError || !hasStarted {
		if command.HasParent() && !command.HasSubCommands() {
			root.PrintErrln("Usage:", command.UseLine())
		}
		root.PrintErrf("Run '%s --help' for details.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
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
