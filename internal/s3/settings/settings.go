// Package settings reads the configuration file and the secrets of coralreel-s3, which docs/s3.md describes.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/s3/access"
)

const (
	// AmazonMinPartBytes is S3's limit, and the highest value of Settings.MinPartBytes.
	AmazonMinPartBytes = 5 << 20
	lowestMinPartBytes = 1 << 20
)

var (
	accessKeyPattern = regexp.MustCompile(`^[\w.-]{3,128}$`)
	domainPattern    = regexp.MustCompile(`^([a-z0-9-]+\.)*[a-z][a-z0-9-]*$`)
)

// Duration is a time.Duration that TOML spells as a string, such as "15m".
type Duration struct{ time.Duration }

// UnmarshalText accepts only a positive duration.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = config.ParseDuration(string(text))
	if err != nil || d.Duration <= 0 {
		return fmt.Errorf("%q is not a positive duration in ms, s, min, h or d, such as \"15min\"", text)
	}
	return nil
}

// AddressRange is a netip.Prefix that TOML spells as a CIDR range or a single address.
type AddressRange struct{ netip.Prefix }

// UnmarshalText accepts the forms of a policy's aws:SourceIp.
func (r *AddressRange) UnmarshalText(text []byte) (err error) {
	r.Prefix, err = access.ParseAddressRange(strings.TrimSpace(string(text)))
	return err
}

// Settings is the content of the configuration file. Load makes its paths relative to that file's directory.
type Settings struct {
	// Endpoints are the public URLs of the nodes in the gateway's region.
	Endpoints []string `toml:"endpoints"`
	CAFile    string   `toml:"ca_file"`
	// Database is the path of a SQLite file, or the postgres:// URL of the primary.
	Database         string `toml:"database"`
	StandbyDatabase  string `toml:"standby_database"`
	SecretsDirectory string `toml:"secrets_directory"`
	RootAccessKey    string `toml:"root_access_key"`

	ListenAddress        string `toml:"listen_address"`
	MetricsListenAddress string `toml:"metrics_listen_address"`
	TLSCertificateFile   string `toml:"tls_certificate_file"`
	TLSKeyFile           string `toml:"tls_key_file"`
	// Domain enables virtual-hosted addresses of the form BUCKET.DOMAIN.
	Domain string `toml:"domain"`
	// TrustedProxies is nil if the file does not say whether the gateway has proxies.
	TrustedProxies []AddressRange `toml:"trusted_proxies"`
	// IsPlaintext permits a ListenAddress other than loopback without TLS.
	IsPlaintext    bool `toml:"plaintext"`
	MaxConnections int  `toml:"max_connections"`
	// After SIGTERM, the health check fails for DrainPeriod. Requests then have ShutdownTimeout to end.
	DrainPeriod     Duration `toml:"drain_period"`
	ShutdownTimeout Duration `toml:"shutdown_timeout"`

	MinPartBytes config.ByteCount `toml:"min_part_bytes"`
	ExtentBytes  config.ByteCount `toml:"extent_bytes"`
	// SpoolBytes and VideoCacheBytes may be 0.
	SpoolBytes      config.ByteCount `toml:"spool_bytes"`
	VideoCacheBytes config.ByteCount `toml:"video_cache_bytes"`
	// Zero selects the default of package index.
	CacheBytes      config.ByteCount `toml:"cache_bytes"`
	CollectionDelay Duration         `toml:"collection_delay"`
	DayDuration     Duration         `toml:"day_duration"`
}

// Load reads and validates the configuration file at path.
func Load(path string) (*Settings, error) {
	s := &Settings{
		Database:             "index.db",
		SecretsDirectory:     ".",
		RootAccessKey:        "root",
		ListenAddress:        "127.0.0.1:7480",
		MetricsListenAddress: "127.0.0.1:7481",
		MaxConnections:       10_000,
		MinPartBytes:         lowestMinPartBytes,
		ExtentBytes:          64 << 20,
		SpoolBytes:           2 << 30,
		VideoCacheBytes:      256 << 20,
		DrainPeriod:          Duration{3 * time.Second},
		ShutdownTimeout:      Duration{20 * time.Second},
	}
	err := config.DecodeFile(path, s)
	s.Domain = strings.Trim(strings.ToLower(s.Domain), ". ")
	if err := cmp.Or(err, validateDatabase("database", s.Database), validateDatabase("standby_database", s.StandbyDatabase),
		s.validateValues()); err != nil {
		return nil, fmt.Errorf("read configuration: path=%q: %w", path, err)
	}
	for _, value := range []*string{&s.CAFile, &s.Database, &s.SecretsDirectory, &s.TLSCertificateFile, &s.TLSKeyFile} {
		if *value != "" && !filepath.IsAbs(*value) && !strings.Contains(*value, "://") {
			*value = filepath.Join(filepath.Dir(path), *value)
		}
	}
	return s, nil
}

// ListTrustedProxies returns nil only if trusted_proxies is not set.
func (s *Settings) ListTrustedProxies() []netip.Prefix {
	if s.TrustedProxies == nil {
		return nil
	}
	proxies := make([]netip.Prefix, len(s.TrustedProxies))
	for proxyIndex, proxy := range s.TrustedProxies {
		proxies[proxyIndex] = proxy.Prefix
	}
	return proxies
}

func (s *Settings) validateValues() error {
	host, _, err := net.SplitHostPort(s.ListenAddress)
	isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback()
	switch {
	case len(s.Endpoints) == 0:
		return errors.New("endpoints is empty: list the public URLs of the nodes in this region")
	case s.Database == "" || s.SecretsDirectory == "" || s.MetricsListenAddress == "":
		return errors.New("database, secrets_directory and metrics_listen_address must not be empty")
	case err != nil:
		return fmt.Errorf("listen_address: %w", err)
	case (s.TLSCertificateFile == "") != (s.TLSKeyFile == ""):
		return errors.New("tls_certificate_file and tls_key_file must be set together")
	case s.TLSCertificateFile == "" && !isLoopback && !s.IsPlaintext:
		return fmt.Errorf(
			"listen_address=%q needs tls_certificate_file and tls_key_file, or plaintext = true",
			s.ListenAddress,
		)
	case !accessKeyPattern.MatchString(s.RootAccessKey):
		return fmt.Errorf(
			"root_access_key=%q must have 3 to 128 letters, digits, dots, hyphens or underscores",
			s.RootAccessKey,
		)
	case s.Domain != "" && !domainPattern.MatchString(s.Domain):
		return fmt.Errorf("domain=%q must be a DNS name without a scheme or port, such as s3.example.com", s.Domain)
	case s.MinPartBytes < lowestMinPartBytes || s.MinPartBytes > AmazonMinPartBytes:
		return fmt.Errorf(
			"min_part_bytes=%d is outside %d to %d",
			s.MinPartBytes,
			lowestMinPartBytes,
			AmazonMinPartBytes,
		)
	case s.ExtentBytes < lowestMinPartBytes:
		return fmt.Errorf("extent_bytes=%d is below %d", s.ExtentBytes, lowestMinPartBytes)
	case s.MaxConnections < 1:
		return fmt.Errorf("max_connections=%d is not positive", s.MaxConnections)
	case s.VideoCacheBytes < 0 || s.SpoolBytes < 0:
		return fmt.Errorf("video_cache_bytes=%d or spool_bytes=%d is negative", s.VideoCacheBytes, s.SpoolBytes)
	case s.CacheBytes < 0:
		return fmt.Errorf("cache_bytes=%d is negative", s.CacheBytes)
	default:
		return nil
	}
}
