package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/config"
)

func newUploadURLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upload-url",
		Short: "Print an expiring URL with which a client uploads without a token",
		Long: `Print the path of a URL that accepts uploads through any node or proxy until it
expires. With --resumable it is the endpoint of a tus client, and creates one
upload. It needs the upload token.`,
		Example: `  coralreel upload-url --resumable --max-bytes 60000000 --reference post-17`,
		Args:    cobra.NoArgs,
	}
	flags, options := addClientFlags(command), client.UploadURLOptions{Lifetime: 15 * time.Minute}
	command.Flags().Var((*config.DurationFlag)(&options.Lifetime), "expires-in", "lifetime of the URL, from 1s to 7d")
	command.Flags().Int64Var(&options.MaxBytes, "max-bytes", 0, "largest upload in `BYTES` (default: upload.max_bytes)")
	command.Flags().BoolVar(&options.IsResumable, "resumable", false, "create one resumable upload")
	command.Flags().StringVar(&options.Reference, "reference", "", "`TEXT` that upload.callback_url receives with the ID")
	command.Flags().StringVar(&options.Region, "region", "", "`REGION` that keeps the unfinished upload")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Lifetime < time.Second {
			return newUsageError("--expires-in=%s must be at least 1s", options.Lifetime)
		}
		cluster, err := flags.newClient(true)
		if err != nil {
			return err
		}
		defer cluster.Close()
		created, err := cluster.CreateUploadURL(command.Context(), options)
		if err != nil {
			return err
		}
		return flags.printLine(command.OutOrStdout(), created, created.Path)
	}
	return command
}
