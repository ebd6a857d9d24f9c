package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Source says where the value of a key comes from.
type Source string

// The sources, in ascending order of precedence.
const (
	SourceDefault     Source = "default"
	SourceFile        Source = "file"
	SourceEnvironment Source = "environment"
	SourceFlag        Source = "flag"
	SourceCluster     Source = "cluster"      // The cluster map, for every process.
	SourceClusterNode Source = "cluster_node" // The cluster map, for this node.
)

// The live keys, which a running process can change.
const (
	KeyCacheMemoryBytes = "cache.memory_bytes"
	KeyDeleteRetention  = "delete.retention"
	KeyCacheMaxAge      = "http.cache_max_age"
	KeyDrainPeriod      = "http.drain_period"
	KeyRedirectReads    = "http.redirect_reads"
	KeyLogLevel         = "log.level"
	KeyRepairRate       = "repair.bytes_per_second"
	KeyRepairDelay      = "repair.delay"
	KeyScrubInterval    = "scrub.interval"
	KeyHeadBytes        = "stripe.head_bytes"
	KeyHeadRegions      = "stripe.head_regions"
	KeyCallbackURL      = "upload.callback_url"
	KeyUploadMaxBytes   = "upload.max_bytes"
)

// ListLiveKeys returns the live keys in ascending order.
func ListLiveKeys() []string {
	return []string{
		KeyCacheMemoryBytes, KeyDeleteRetention, KeyCacheMaxAge, KeyDrainPeriod, KeyRedirectReads, KeyLogLevel, KeyRepairRate, KeyRepairDelay,
		KeyScrubInterval, KeyHeadBytes, KeyHeadRegions, KeyCallbackURL, KeyUploadMaxBytes,
	}
}

// IsLiveKey reports whether a running process can change key.
func IsLiveKey(key string) bool { return slices.Contains(ListLiveKeys(), key) }

// Setting is the effective value of one key. No value is a secret: keys only name the files that hold secrets.
type Setting struct {
	Key    string `json:"key"`
	Value  string `json:"value"`
	Source Source `json:"source"`
	IsLive bool   `json:"live"`
}

// ListSettings returns every key in ascending order. Equal values have equal text, however their sources spell them.
func (c *Config) ListSettings() (settings []Setting) {
	fields := c.getFields()
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		source := cmp.Or(c.sources[key], SourceDefault)
		settings = append(settings, Setting{Key: key, Value: fields[key].format(), Source: source, IsLive: IsLiveKey(key)})
	}
	return settings
}

// FormatValue returns the Setting.Value of a known key.
func (c *Config) FormatValue(key string) string { return c.getFields()[key].format() }

// WithValue returns a copy of c in which key has a value from source.
func (c *Config) WithValue(key, value string, source Source) (*Config, error) {
	next := *c
	next.recordSource(Values{key: value}, source)
	return &next, next.Apply(Values{key: value}, "")
}

// recordSource replaces c.sources, which copies of c share.
func (c *Config) recordSource(values Values, source Source) {
	sources := maps.Collect(maps.All(c.sources))
	for key := range values {
		sources[key] = source
	}
	c.sources = sources
}

// formatValue returns text that the parser of the value's field maps back to it. Every int64 of a Config is a size.
func formatValue(value any) string {
	switch typedValue := value.(type) {
	case int64:
		return FormatSize(typedValue)
	case time.Duration:
		return formatDuration(typedValue)
	case fmt.Stringer:
		return strings.ToLower(typedValue.String())
	}
	return fmt.Sprint(value)
}

// FormatSize uses the largest unit that divides sizeBytes, so it never rounds.
func FormatSize(sizeBytes int64) string {
	for _, unit := range []struct {
		name      string
		sizeBytes int64
	}{{"TiB", 1 << 40}, {"TB", 1e12}, {"GiB", 1 << 30}, {"GB", 1e9}, {"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}} {
		if sizeBytes > 0 && sizeBytes%unit.sizeBytes == 0 {
			return fmt.Sprintf("%d%s", sizeBytes/unit.sizeBytes, unit.name)
		}
	}
	return fmt.Sprint(sizeBytes)
}

// formatDuration drops the trailing zero units of "2h0m0s" and "15m0s".
func formatDuration(duration time.Duration) string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(duration.String())
}
