package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/platform/logging"
)

// processFlags are the flags of the commands that run a node or a controller.
type processFlags struct {
	logOutput  fsutil.LogWriter
	command    *cobra.Command
	configPath string
	overrides  []string
	format     formatOptions
	permitPath string
	isCheck    bool
}

// formatOptions converts to node.RunOptions.
type formatOptions struct{ Initialize, Replace, FormatEmpty, FormatOnly bool }

func addProcessFlags(command *cobra.Command, initializeUsage, replaceUsage string) *processFlags {
	flags := &processFlags{command: command}
	command.Flags().StringVar(&flags.configPath, "config", "", "configuration `FILE`, as written by 'coralreel init'")
	command.Flags().StringArrayVar(&flags.overrides, "set", nil, "override a setting, as `KEY=VALUE` (repeatable)")
	command.Flags().BoolVar(&flags.format.Initialize, "initialize", false, initializeUsage)
	command.Flags().BoolVar(&flags.format.Replace, "replace", false, replaceUsage)
	command.Flags().BoolVar(&flags.format.FormatOnly, "format-only", false, "exit after --initialize, --replace or --format-permit has formatted")
	command.Flags().StringVar(&flags.permitPath, "format-permit", "",
		"for every start: format empty directories as lost disks between the RFC 3339 times ISSUED/EXPIRY in `FILE`, until the next boot")
	command.Flags().BoolVar(&flags.isCheck, "check", false,
		"only check the configuration and the files that it names; the process may be running")
	return flags
}

// load returns the configuration and a logger that writes structured lines to stderr.
// The caller ends with logOutput.Flush.
func (flags *processFlags) load() (config.Config, *slog.Logger, error) {
	if err := flags.validateFormatFlags(); err != nil {
		return config.Config{}, nil, err
	}
	if flags.configPath == "" {
		return config.Config{}, nil, newUsageError("--config is required; 'coralreel init' writes one file per process")
	}
	configuration, err := config.Load(flags.configPath, flags.overrides)
	if err != nil {
		return config.Config{}, nil, err
	}
	if role := detectRole(configuration); role != "" && role != flags.command.Name() {
		return config.Config{}, nil, fmt.Errorf("--config=%q belongs to a %s: run 'coralreel %[2]s'", flags.configPath, role)
	}
	// etcd would send the controllers' traffic through the proxy that a machine has for its downloads.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return config.Config{}, nil, fmt.Errorf("set NO_PROXY: %w", err)
	}
	flags.logOutput.Output = flags.command.ErrOrStderr()
	// The process applies log.level itself, because the cluster can change it.
	logger := logging.NewLogger(&flags.logOutput, min(configuration.Log.Level, slog.LevelDebug))
	return configuration, logger.With("process", configuration.Name), nil
}

// reportCheck ends a run with --check, whose outcome is checkErr.
func (flags *processFlags) reportCheck(checkErr error) error {
	if checkErr == nil {
		fmt.Fprintf(flags.command.OutOrStdout(), "%s is valid.\n", flags.configPath)
	}
	return checkErr
}

// detectRole returns the command whose listener alone the configuration has, or "".
func detectRole(configuration config.Config) string {
	switch isNode, isController := configuration.HTTP.ListenAddress != "", configuration.Controller.PeerListenAddress != ""; {
	case isNode == isController:
		return ""
	case isNode:
		return "node"
	}
	return "controller"
}

// applyFormatPermit sets format.FormatEmpty if --format-permit names a valid permit.
func (flags *processFlags) applyFormatPermit(logger *slog.Logger) {
	if flags.permitPath == "" {
		return
	}
	bootTime, err := getBootTime()
	if err := cmp.Or(err, checkFormatPermit(flags.permitPath, time.Now(), bootTime)); err != nil {
		logger.Info("an empty directory is not formatted, because --format-permit names no valid permit", "reason", err)
		return
	}
	flags.format.FormatEmpty = true
}

// validateFormatFlags rejects the combinations that mean nothing.
func (flags *processFlags) validateFormatFlags() error {
	options := flags.format
	hasPermit := flags.permitPath != ""
	switch {
	case options.Initialize && options.Replace:
		return newUsageError("--initialize and --replace exclude each other")
	case hasPermit && (options.Initialize || options.Replace):
		return newUsageError("--format-permit excludes --initialize and --replace")
	case options.FormatOnly && !options.Initialize && !options.Replace && !hasPermit:
		return newUsageError("--format-only needs --initialize or --replace, or --format-permit")
	}
	return nil
}
