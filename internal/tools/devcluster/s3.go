package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

const (
	s3ExecutableName = "coralreel-s3"
	s3RootAccessKey  = "root"
	maxS3Gateways    = 9
)

// S3Options describes the S3 gateways of a local cluster. A zero field keeps the stored value.
type S3Options struct {
	IsEnabled    bool
	Database     string   // the URL of a PostgreSQL database; empty: SQLite
	GatewayCount int      // at least 1; it can only grow
	Settings     []string // KEY=VALUE of the gateways' configuration files
}

// s3Manifest is the stored form of S3Options.
type s3Manifest struct {
	Database string            `json:"database,omitempty"`
	Settings map[string]string `json:"settings"`
}

// S3State describes the S3 gateways of a local cluster.
type S3State struct {
	URL       string         `json:"url"`
	URLs      []string       `json:"urls"`
	AccessKey string         `json:"access_key"`
	SecretKey string         `json:"secret_key"`
	Gateways  []GatewayState `json:"gateways"`
}

// GatewayState describes one S3 gateway. Like any client of a local cluster, it reaches every node without delay.
type GatewayState struct {
	Name       string `json:"name"`
	URL        string `json:"url"`
	MetricsURL string `json:"metrics_url"`
	PID        int    `json:"pid"`
	ConfigFile string `json:"config_file"`
	LogFile    string `json:"log_file"`
}

// getS3Directory returns the directory of the gateways' configuration files and secrets.
func (l layout) getS3Directory() string { return l.getPath("deployment", "s3") }

// findS3Executable looks beside the coralreel executable, and then in PATH.
func findS3Executable(executable string) (string, error) {
	path, err := resolveExecutable(filepath.Join(filepath.Dir(executable), s3ExecutableName))
	if err != nil {
		path, err = resolveExecutable(s3ExecutableName)
	}
	if err != nil {
		return "", fmt.Errorf(
			"%s is neither beside %q nor in PATH: build it with 'go build -o bin/ ./cmd/...'",
			s3ExecutableName,
			executable,
		)
	}
	return path, nil
}

// mergeS3Options returns stored with the changes of options, or nil for a cluster without gateways.
func mergeS3Options(stored *s3Manifest, options S3Options) (*s3Manifest, error) {
	if stored == nil && !options.IsEnabled {
		return nil, nil
	}
	stored = cmp.Or(stored, &s3Manifest{})
	merged := &s3Manifest{
		Database: cmp.Or(strings.TrimSpace(options.Database), stored.Database),
		Settings: map[string]string{},
	}
	maps.Copy(merged.Settings, stored.Settings)
	settableKeys := []string{
		"cache_bytes",
		"collection_delay",
		"day_duration",
		"extent_bytes",
		"max_connections",
		"min_part_bytes",
		"video_cache_bytes",
		"spool_bytes",
		"drain_period",
		"shutdown_timeout",
		"standby_database",
	}
	for _, setting := range options.Settings {
		key, value, hasValue := strings.Cut(setting, "=")
		if !hasValue || !slices.Contains(settableKeys, normalizeName(key)) {
			return nil, fmt.Errorf(
				"--s3-set %q: expected KEY=VALUE with one of the keys %s",
				setting,
				strings.Join(settableKeys, ", "),
			)
		}
		merged.Settings[normalizeName(key)] = strings.TrimSpace(value)
	}
	switch {
	case merged.Database != "" && !strings.Contains(merged.Database, "://"):
		return nil, errors.New("--s3-database: expected a URL such as postgres://USER@HOST/DATABASE")
	case options.GatewayCount < 0 || options.GatewayCount > maxS3Gateways:
		return nil, fmt.Errorf("--s3-gateways=%d: expected 1 to %d", options.GatewayCount, maxS3Gateways)
	case options.GatewayCount > 1 && merged.Database == "":
		return nil, fmt.Errorf(
			"--s3-gateways=%d needs --s3-database: the embedded index serves one gateway",
			options.GatewayCount,
		)
	default:
		return merged, nil
	}
}

// applyS3Options stores options. If they change the configuration, it stops the gateways that run with the old one.
func (c *Cluster) applyS3Options(ctx context.Context, m *manifest, options S3Options) error {
	merged, err := mergeS3Options(m.S3, options)
	if merged == nil {
		return err
	}
	if _, err := findS3Executable(m.Executable); err != nil {
		return err
	}
	gateways := selectKind(m.Processes, kindGateway)
	for number := len(gateways); number < max(1, options.GatewayCount); number++ {
		gateway := &process{Name: fmt.Sprintf("s3-%d", number), Kind: kindGateway, Port: m.getNextPort()}
		m.Processes = append(m.Processes, gateway)
	}
	if reflect.DeepEqual(merged, m.S3) {
		return nil
	}
	m.S3 = merged
	return c.killProcesses(ctx, gateways)
}

// saveS3Options returns a function that undoes a later applyS3Options, and reports that as an error. So the options
// with which gateways fail to start do not affect the next Up.
func (c *Cluster) saveS3Options(ctx context.Context, saved *manifest) func(*manifest) error {
	savedOptions := saved.S3
	savedCount := len(selectKind(saved.Processes, kindGateway))
	if savedOptions == nil { // A rebuild of the index needs one gateway's configuration.
		savedOptions, savedCount = &s3Manifest{Settings: map[string]string{}}, 1
	}
	return func(m *manifest) error {
		gateways := selectKind(m.Processes, kindGateway)
		if reflect.DeepEqual(savedOptions, m.S3) && len(gateways) == savedCount {
			return nil
		}
		err := c.killProcesses(ctx, gateways)
		isAdded := func(p *process) bool { return slices.Contains(gateways[savedCount:], p) }
		m.Processes = slices.DeleteFunc(m.Processes, isAdded)
		m.S3 = savedOptions
		return errors.Join(errors.New("the values of the --s3-* flags were not stored"), err)
	}
}

// writeGatewayFiles writes the secrets that come from the authority, and each gateway's configuration.
func (c *Cluster) writeGatewayFiles(m *manifest, gateways []*process) error {
	authority, err := secrets.LoadAuthority(provision.GetAuthorityDirectory(c.layout.getDeploymentDirectory()))
	if err != nil {
		return err
	}
	if err := authority.WriteGatewaySecrets(c.layout.getS3Directory()); err != nil {
		return err
	}
	for _, gateway := range gateways {
		content, err := toml.Marshal(m.buildGatewayConfig(gateway))
		if err != nil {
			return err
		}
		if err := renameio.WriteFile(c.layout.getConfigPath(gateway), content, 0o600); err != nil {
			return err
		}
	}
	return os.MkdirAll(c.layout.getPath("data", "s3"), 0o700)
}

func (m *manifest) buildGatewayConfig(gateway *process) map[string]any {
	var endpoints []string
	for _, node := range selectKind(selectMembers(m.Processes), kindNode) {
		endpoints = append(endpoints, node.getURL())
	}
	values := map[string]any{
		"endpoints":              endpoints,
		"database":               cmp.Or(m.S3.Database, "../../data/s3/index.db"),
		"root_access_key":        s3RootAccessKey,
		"listen_address":         gateway.getAddress(nodePublicOffset),
		"metrics_listen_address": gateway.getAddress(nodeAdminOffset),
		"drain_period":           "1ms", // A gateway must stop before its nodes do.
	}
	if m.UsesTLS {
		values["ca_file"] = "../authority/ca.crt"
	}
	for key, text := range m.S3.Settings {
		values[key] = text
		if number, err := strconv.ParseInt(text, 10, 64); err == nil {
			values[key] = number
		}
	}
	return values
}

// startGateways creates the index if it is absent, for which the nodes must accept uploads.
func (c *Cluster) startGateways(ctx context.Context, gateways []*process) error {
	if len(gateways) == 0 {
		return nil
	}
	if err := c.updateManifest(ctx, func(m *manifest) error { return c.writeGatewayFiles(m, gateways) }); err != nil {
		return err
	}
	state, stateErr := ReadState(string(c.layout))
	executable, err := findS3Executable(c.executable)
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	command := exec.CommandContext(
		ctx,
		executable,
		"init",
		"--if-absent",
		"--config",
		c.layout.getConfigPath(gateways[0]),
	)
	command.Env = append(os.Environ(), "CORALREEL_TOKEN="+state.Token)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("create the S3 index: %w: %s", err, bytes.TrimSpace(output))
	}
	if err := c.updateManifest(ctx, func(m *manifest) error { return c.startProcesses(ctx, m, gateways) }); err != nil {
		return err
	}
	return c.waitUntilServing(ctx, gateways)
}

// addGateway appends a gateway to state.S3.
func (c *Cluster) addGateway(state *State, gateway *process, pid int) {
	if state.S3 == nil {
		// The file is absent until the index is created.
		rootSecrets, _ := secrets.ReadTokens(filepath.Join(c.layout.getS3Directory(), "root.secret"))
		state.S3 = &S3State{URL: gateway.getURL(), AccessKey: s3RootAccessKey, SecretKey: cmp.Or(rootSecrets...)}
	}
	state.S3.URLs = append(state.S3.URLs, gateway.getURL())
	state.S3.Gateways = append(state.S3.Gateways, GatewayState{
		Name:       gateway.Name,
		URL:        gateway.getURL(),
		MetricsURL: gateway.getAdminURL() + "/metrics",
		PID:        pid,
		ConfigFile: c.layout.getConfigPath(gateway),
		LogFile:    c.layout.getLogPath(gateway),
	})
}
