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

	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/platform/config"
)

const (
	exitSuccess = commandline.ExitSuccess
	exitFailure = commandline.ExitFailure
	exitUsage   = commandline.ExitUsage
)

var (
	newUsageError   = commandline.NewUsageError
	newGroupCommand = commandline.NewGroupCommand
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := newRootCommand()
	exitCode := executeCommand(exitAfterInterrupt(ctx, root, os.Args[1:]), root)
	stop()
	os.Exit(exitCode)
}

// executeCommand runs root, prints any error to its stderr and returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	return commandline.ExecuteCommand(ctx, root, func(err error) string {
		if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); !isUntrusted {
			return ""
		}
		return fmt.Sprintf("To trust the cluster's CA, pass --ca-file deployment/authority/ca.crt, or set %s.\n", config.CAFileVariable)
	})
}
