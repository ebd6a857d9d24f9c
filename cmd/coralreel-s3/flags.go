package main

import (
	"cmp"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/commandline"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/settings"
)

const (
	configVariable    = "CORALREEL_S3_CONFIG"
	tokenVariable     = "CORALREEL_TOKEN"
	defaultConfigPath = "/etc/coralreel/s3/s3.toml"
)

// globalFlags locate the configuration of a command.
type globalFlags struct {
	configPath string
	adminToken string
}

func addGlobalFlags(root *cobra.Command) *globalFlags {
	flags := &globalFlags{}
	root.PersistentFlags().StringVar(&flags.configPath, "config", cmp.Or(os.Getenv(configVariable), defaultConfigPath),
		"configuration `FILE` (or set "+configVariable+")")
	return flags
}

// requireAdminToken marks a command that lists the store. It then uses the admin token instead of the gateway token.
func (flags *globalFlags) requireAdminToken(command *cobra.Command) {
	command.Flags().StringVar(&flags.adminToken, "token", "", "the cluster's admin `TOKEN` (or set "+tokenVariable+")")
}

func (flags *globalFlags) loadSettings() (*settings.Settings, error) {
	return settings.Load(flags.configPath)
}

func (flags *globalFlags) readToken(command *cobra.Command, loaded *settings.Settings) (string, error) {
	if command.Flags().Lookup("token") == nil {
		return loaded.ReadSecret(secrets.GatewayTokensFile)
	}
	token := cmp.Or(flags.adminToken, os.Getenv(tokenVariable))
	if token == "" {
		return "", commandline.NewUsageError(
			"this command needs the admin token: pass --token, or set %s",
			tokenVariable,
		)
	}
	return token, nil
}

// buildIndexOptions returns the options of a process that is not a gateway. Its Store is an index.ClientStore.
func (flags *globalFlags) buildIndexOptions(command *cobra.Command, loaded *settings.Settings) (index.Options, error) {
	options, err := flags.buildOptionsWithoutKey(command, loaded)
	if err != nil {
		return index.Options{}, err
	}
	namesKey, err := loaded.ReadSecret(settings.NamesKeyFile)
	options.NamesKey = []byte(namesKey)
	return options, err
}

func (flags *globalFlags) buildOptionsWithoutKey(command *cobra.Command, loaded *settings.Settings) (index.Options, error) {
	token, err := flags.readToken(command, loaded)
	if err != nil {
		return index.Options{}, err
	}
	storeClient, err := loaded.NewClient(token)
	return index.Options{
		Database:        loaded.Database,
		Store:           index.ClientStore{Client: storeClient},
		CacheBytes:      int(loaded.CacheBytes),
		CollectionDelay: loaded.CollectionDelay.Duration,
		DayDuration:     loaded.DayDuration.Duration,
		Logger:          slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
	}, err
}

func (flags *globalFlags) loadIndexOptions(command *cobra.Command) (index.Options, error) {
	loaded, err := flags.loadSettings()
	if err != nil {
		return index.Options{}, err
	}
	return flags.buildIndexOptions(command, loaded)
}

// runWithIndex opens the index for the duration of action. It works beside running gateways.
func (flags *globalFlags) runWithIndex(command *cobra.Command, action func(*index.Index) error) error {
	options, err := flags.loadIndexOptions(command)
	if err != nil {
		return err
	}
	names, err := index.Open(command.Context(), options)
	if err != nil {
		return err
	}
	return cmp.Or(action(names), names.Close())
}
