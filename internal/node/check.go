package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// CheckConfiguration returns the error that the configuration, or a file that it names, would cause at a start with options.
// It writes, locks and binds nothing, so the node may be running.
func CheckConfiguration(configuration config.Config, options RunOptions, logger *slog.Logger) error {
	process := &process{configuration: configuration, logger: logger}
	if err := process.loadCredentials(); err != nil {
		return err
	}
	_, certificateErr := process.loadListenerCertificates()
	return errors.Join(certificateErr, configuration.CheckNodeListeners(), checkStorage(configuration, options))
}

func checkStorage(configuration config.Config, options RunOptions) error {
	bootstrapMap, err := readMap(configuration.MapFile)
	if err != nil {
		return err
	}
	storeOptions := blobstore.Options{
		FastDirectories: configuration.Storage.FastDirectories, CapacityDirectories: configuration.Storage.CapacityDirectories,
		ClusterID: bootstrapMap.ClusterID, NodeName: configuration.Name,
	}
	if err := blobstore.CheckDirectories(storeOptions); err != nil || options.Initialize || options.Replace || options.FormatEmpty {
		return err
	}
	return blobstore.CheckIdentities(storeOptions)
}

// loadCredentials first checks that the required settings are present, and last that they agree with the map.
func (process *process) loadCredentials() (err error) {
	configuration := process.configuration
	if err := configuration.Require("name", "credentials_directory", "map_file", "network.listen_address",
		"http.listen_address", "admin.listen_address", "storage.fast_directories", "storage.capacity_directories"); err != nil {
		return err
	}
	if process.credentials, err = secrets.LoadCredentials(configuration.CredentialsDirectory); err != nil {
		return err
	}
	if name := process.credentials.GetName(); name != configuration.Name {
		return fmt.Errorf("credentials_directory=%q was issued to %q, not to name=%q",
			configuration.CredentialsDirectory, name, configuration.Name)
	}
	return checkStripeWidth(configuration)
}

func checkStripeWidth(configuration config.Config) error {
	bootstrapMap, err := readMap(configuration.MapFile)
	if err != nil {
		return err
	}
	err = configuration.Stripe.CheckWidth(bootstrapMap.ListWidths())
	// The width may have been raised since the bootstrap map was written.
	hasMatchingMap := func(directory string) bool {
		storedMap, err := readMap(filepath.Join(directory, mapDirectoryName, mapstore.FileName))
		return err == nil && configuration.Stripe.CheckWidth(storedMap.ListWidths()) == nil
	}
	directories := slices.Concat(configuration.Storage.FastDirectories, configuration.Storage.CapacityDirectories)
	if err != nil && slices.ContainsFunc(directories, hasMatchingMap) {
		return nil
	}
	return err
}
