package main

import (
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/demo"
)

func newDemoCommand() *cobra.Command {
	var isJSON bool
	var basePort int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a temporary cluster through uploads, tiering, a viral video and a lost region",
		Long: `Start 30 nodes in a temporary directory on free ports, upload videos, let them cool, make one
go viral, lose a region plus two machines, and print what was measured. It takes about a
minute and 1 GB of disk, and fails if any byte that is read differs from its upload.`,
		Example: "  coralreel demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := notifyOnHangup(command.Context())
			defer stop()
			return demo.Run(ctx, command.OutOrStdout(), isJSON, basePort)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print each result as a JSON object on its own line")
	command.Flags().IntVar(&basePort, "base-port", 0, "first port; each process uses 4 (default: a free range)")
	return command
}
