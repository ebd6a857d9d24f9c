// Command coralreel-s3 runs and administers the S3 gateway of a Coralreel cluster.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/platform/commandline"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := commandline.ExecuteCommand(ctx, newRootCommand(), getHint)
	stop()
	os.Exit(exitCode)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "coralreel-s3",
		Short: "S3 gateway of a Coralreel cluster",
		Example: `  coralreel dev up --s3
  coralreel-s3 serve --config s3.toml`,
		Version:       status.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetUsageTemplate(root.UsageTemplate() + commandline.ExitCodeHelp)
	flags := addGlobalFlags(root)
	root.AddCommand(newServeCommand(flags), newKeyCommand(flags), newBucketCommand(flags), newLocateCommand(flags))
	root.AddCommand(newIndexCommands(flags)...)
	return root
}

func getHint(err error) string {
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		return "To trust the cluster's CA, set ca_file to a copy of deployment/authority/ca.crt.\n"
	}
	return ""
}
