package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
)

// CheckConfiguration returns the error that the configuration, or a file that it names, would cause at a start with options.
// It writes, locks and binds nothing, so the node may be running.
func CheckConfiguration(configuration config.Config, options RunOptions, logger *slog.Logger) error {
	process := &process{configuration: configuration, logger: logger}
	if err := process.loadCredentials(); err != nil {
		return err
	}
	certificates, certificateErr := process.loadListenerCertificates()
	if certificates.publicCertificate != nil {
		certificateErr = errors.Join(certificateErr, checkPublicHost(configuration, certificates.publicCertificate))
	}
	return errors.Join(certificateErr, configuration.CheckNodeListeners(), checkStorage(configuration, options))
}

// checkPublicHost fails if certificate lacks the host of the node's URL, for which a running node only logs an error.
// A URL without https or a DNS name is no public URL, and precedes `cluster set-urls`.
func checkPublicHost(configuration config.Config, certificate *secrets.PublicCertificate) error {
	bootstrapMap, err := readMap(configuration.MapFile)
	if err != nil {
		return err
	}
	latestMap := slices.MaxFunc(append(readStoredMaps(configuration), bootstrapMap), func(left, right *clustermap.Map) int {
		return cmp.Compare(left.Epoch, right.Epoch)
	})
	index, isMember := latestMap.FindNode(configuration.Name)
	if !isMember {
		return nil
	}
	publicURL, err := url.Parse(latestMap.Nodes[index].URL)
	if err != nil || publicURL.Scheme != "https" || net.ParseIP(publicURL.Hostname()) != nil {
		return err
	}
	if _, err := certificate.Renew(publicURL.Hostname()); err != nil {
		return fmt.Errorf("%w; replace the certificate, or change url=%q with `cluster set-urls`", err, publicURL)
	}
	return nil
}

// readStoredMaps returns the readable copies of the cluster map on the node's volumes.
func readStoredMaps(configuration config.Config) (storedMaps []*clustermap.Map) {
	for _, directory := range slices.Concat(configuration.Storage.FastDirectories, configuration.Storage.CapacityDirectories) {
		if storedMap, err := readMap(filepath.Join(directory, mapDirectoryName, mapstore.FileName)); err == nil {
			storedMaps = append(storedMaps, storedMap)
		}
	}
	return storedMaps
}

func checkStorage(configuration config.Config, options RunOptions) error {
	bootstrapMap, err := readMap(configuration.MapFile)
	if err != nil {
		return err
	}
	storeOptions := diskstore.Options{
		FastDirectories: configuration.Storage.FastDirectories, CapacityDirectories: configuration.Storage.CapacityDirectories,
		ClusterID: bootstrapMap.ClusterID, NodeName: configuration.Name,
	}
	if err := diskstore.CheckDirectories(storeOptions); err != nil || options.Initialize || options.Replace || options.FormatEmpty {
		return err
	}
	return diskstore.CheckIdentities(storeOptions)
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
	hasWidth := func(storedMap *clustermap.Map) bool {
		return configuration.Stripe.CheckWidth(storedMap.ListWidths()) == nil
	}
	if err != nil && slices.ContainsFunc(readStoredMaps(configuration), hasWidth) {
		return nil
	}
	return err
}
