package controller

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/logging"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// CheckConfiguration returns the error that the configuration, or a file that it names, would cause at a start with options.
// It writes, locks and binds nothing, so the controller may be running.
func CheckConfiguration(configuration config.Config, options RunOptions, logger *slog.Logger) error {
	_, err := openController(configuration, options, logger)
	if err == nil { // A start prefers the stored map, but a replacement needs this one.
		_, err = mapstore.ReadMapFile(configuration.MapFile)
	}
	return errors.Join(err, configuration.CheckControllerListeners())
}

// loadController returns a controller that has only its credentials and its map.
func loadController(configuration config.Config, logger *slog.Logger) (*controller, error) {
	if err := configuration.Require("name", "credentials_directory", "map_file", "network.listen_address",
		"controller.data_directory", "controller.peer_listen_address"); err != nil {
		return nil, err
	}
	credentials, err := secrets.LoadCredentials(configuration.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	if credentials.GetName() != configuration.Name {
		return nil, fmt.Errorf("credentials_directory=%q belongs to %q, not to name=%q",
			configuration.CredentialsDirectory, credentials.GetName(), configuration.Name)
	}
	c := &controller{configuration: configuration, credentials: credentials}
	c.logLevel.Set(configuration.Log.Level)
	c.logger = logging.WithLevel(logger, &c.logLevel)
	c.store, err = mapstore.Open(mapstore.Options{
		BootstrapMapPath: configuration.MapFile, Directories: []string{configuration.Controller.DataDirectory}, Logger: c.logger,
		RaiseDiskVersion: func(version clustermap.FormatVersion) error { return c.directory.raiseFormat(version) },
		// etcd has made every map durable, so a full or stalled disk must not keep this controller on an old one.
		// Only the generation must survive a restart, because it selects the etcd cluster.
		IsPersistenceOptional: func(next *clustermap.Map) bool {
			return next.Epoch.GetGeneration() == c.store.GetMap().Epoch.GetGeneration()
		},
	})
	if err != nil {
		return nil, err
	}
	current := c.store.GetMap()
	if err := configuration.Stripe.CheckWidth(current.ListWidths()); err != nil {
		return nil, err
	}
	if !c.isController(configuration.Name) {
		return nil, fmt.Errorf("name=%q is not a controller in the cluster map of epoch=%d: it was removed, or map_file=%q predates its addition",
			configuration.Name, current.Epoch, configuration.MapFile)
	}
	return c, nil
}
