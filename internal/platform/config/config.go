// Package config loads the configuration of a node or controller process.
//
// Precedence, lowest first: defaults, the TOML file, CORALREEL_SECTION_KEY
// environment variables, and KEY=VALUE overrides. Every source passes through
// the one table in keys.go, so an unknown key or an invalid value is an error
// that names the key and its source, and is never ignored.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Config holds every setting of a process. docs/configuration.md describes the keys.
type Config struct {
	Name                 string
	CredentialsDirectory string
	MapFile              string

	Network    Network
	HTTP       HTTP
	Admin      Admin
	Storage    Storage
	Controller Controller
	Heat       Heat
	Cache      Cache
	Repair     Repair
	Scrub      Scrub
	Delete     Delete
	Upload     Upload
	Stripe     Stripe
	Log        Log

	sources map[string]Source // by key; SourceDefault is absent
}

// Network configures the traffic between processes.
type Network struct {
	ListenAddress string
	SourceAddress string
}

// HTTP configures the public listener.
type HTTP struct {
	ListenAddress      string
	CacheMaxAge        time.Duration
	MaxConnections     int
	TLSCertificateFile string
	TLSKeyFile         string
	DrainPeriod        time.Duration
	RedirectsReads     bool
	AccessLogFile      string
	AccessLogSampling  int // The log has one video in this many.

	// Clients that ask for a name of this certificate get it instead of TLSCertificateFile.
	PublicCertificateFile, PublicKeyFile string
}

// Admin configures the admin listener.
type Admin struct {
	ListenAddress      string
	TLSCertificateFile string
	TLSKeyFile         string
}

// Storage configures a node's disks. A limit of 0 is the size of the file system.
type Storage struct {
	FastDirectories     []string
	CapacityDirectories []string
	FastLimitBytes      int64
	CapacityLimitBytes  int64
}

// Controller configures a controller's embedded etcd member and its metrics.
type Controller struct {
	DataDirectory        string
	PeerListenAddress    string
	MetricsListenAddress string
}

// Heat configures tiering.
type Heat struct {
	HalfLife        time.Duration // 0 means policy.GetDefaultHalfLife.
	MaxStorageRatio float64       // 0 means no limit.
}

// Cache configures the in-memory cache of video bytes.
type Cache struct{ MemoryBytes int64 }

// Repair configures the reassignment of slots and the rate of repair.
type Repair struct {
	Delay          time.Duration
	BytesPerSecond int64 // 0 means auto.
}

// Scrub configures the periodic verification of stored bytes.
type Scrub struct{ Interval time.Duration }

// Delete configures the erasure of deleted videos.
type Delete struct{ EraseWithin, Retention time.Duration }

// Upload configures the limits of uploads, and their callback.
type Upload struct {
	MaxBytes    int64
	CallbackURL string

	// These bound the unfinished resumable uploads of one node.
	ResumableLifetime time.Duration
	ResumableMaxBytes int64
	ResumableMaxCount int
}

// Stripe configures the heads of cold videos, and the erasure code of a new cluster.
type Stripe struct {
	HeadBytes int64
	// HeadRegionCount is the number of regions whose head has HeadBytes. The other heads have the minimum length.
	HeadRegionCount int

	Width int
	// IsWidthSet is false while Width is only the default, which says nothing about an existing cluster.
	IsWidthSet bool
}

// Log configures logging.
type Log struct{ Level slog.Level }

// Default returns the configuration that applies where no source sets a key.
func Default() Config {
	return Config{
		HTTP:   HTTP{CacheMaxAge: time.Hour, MaxConnections: 10_000, DrainPeriod: 3 * time.Second, AccessLogSampling: 100},
		Cache:  Cache{MemoryBytes: 256 << 20},
		Repair: Repair{Delay: 15 * time.Minute},
		Scrub:  Scrub{Interval: 14 * 24 * time.Hour},
		Delete: Delete{EraseWithin: 24 * time.Hour},
		Upload: Upload{MaxBytes: 256 << 20, ResumableLifetime: 24 * time.Hour, ResumableMaxBytes: 16 << 30, ResumableMaxCount: 4000},
		Stripe: Stripe{Width: 9, HeadBytes: minHeadBytes, HeadRegionCount: regionCount},
		Log:    Log{Level: slog.LevelInfo},
	}
}

// Load reads the file at path (none if path is empty), then applies the
// environment and the KEY=VALUE overrides. Relative paths resolve against the
// file's directory if they come from the file, else against the working directory.
func Load(path string, overrides []string) (Config, error) {
	configuration := Default()
	if path != "" {
		fileValues, err := configuration.applyFile(path)
		if err != nil {
			return Config{}, fmt.Errorf("load configuration: path=%q: %w", path, err)
		}
		configuration.recordSource(fileValues, SourceFile)
	}
	environmentValues, err := ParseEnvironment(os.Environ())
	if err != nil {
		return Config{}, err
	}
	overrideValues, err := ParseOverrides(overrides)
	if err != nil {
		return Config{}, err
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return Config{}, fmt.Errorf("load configuration: %w", err)
	}
	if err := configuration.Apply(Merge(environmentValues, overrideValues), workingDirectory); err != nil {
		return Config{}, err
	}
	if err := configuration.Validate(); err != nil {
		return Config{}, err
	}
	configuration.recordSource(environmentValues, SourceEnvironment)
	configuration.recordSource(overrideValues, SourceFlag)
	return configuration, nil
}

// applyFile returns the values of the file.
func (c *Config) applyFile(path string) (Values, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	var document map[string]any
	if err := DecodeFile(absolutePath, &document); err != nil {
		return nil, err
	}
	values, err := ParseTable(document)
	if err != nil {
		return nil, err
	}
	return values, c.Apply(values, filepath.Dir(absolutePath))
}

// Validate checks the constraints between keys. Which keys are required
// depends on the kind of process, so each process checks that itself.
func (c *Config) Validate() error {
	if (c.HTTP.TLSCertificateFile == "") != (c.HTTP.TLSKeyFile == "") {
		return errors.New("http.tls_certificate_file and http.tls_key_file must be set together")
	}
	if (c.HTTP.PublicCertificateFile == "") != (c.HTTP.PublicKeyFile == "") {
		return errors.New("http.public_certificate_file and http.public_key_file must be set together")
	}
	if (c.Admin.TLSCertificateFile == "") != (c.Admin.TLSKeyFile == "") {
		return errors.New("admin.tls_certificate_file and admin.tls_key_file must be set together")
	}
	return nil
}

// Require returns an error that names those of the given keys that are empty.
func (c *Config) Require(keys ...string) error {
	var missingKeys []string
	fields := c.getFields()
	for _, key := range keys {
		if fields[key].isEmpty() {
			missingKeys = append(missingKeys, key)
		}
	}
	if len(missingKeys) > 0 {
		return fmt.Errorf("required settings are missing: %s", strings.Join(missingKeys, ", "))
	}
	return nil
}
