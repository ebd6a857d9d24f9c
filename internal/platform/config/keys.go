package config

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Bounds of stripe.width and upload.max_bytes, which the cluster map and the video ID can represent.
const (
	minStripeWidth = 3
	maxStripeWidth = 21
	maxUploadBytes = 1 << 30
)

// maxResumableCount is half of the records of resumable uploads that a node keeps.
const maxResumableCount = 50_000

// getFields maps every key to the field of c that it sets.
func (c *Config) getFields() map[string]field {
	return map[string]field{
		"name":                              bindField(&c.Name, parseText),
		"credentials_directory":             bindPath(&c.CredentialsDirectory),
		"map_file":                          bindPath(&c.MapFile),
		"network.listen_address":            bindField(&c.Network.ListenAddress, parseListenAddress),
		"network.source_address":            bindField(&c.Network.SourceAddress, parseIPAddress),
		"http.listen_address":               bindField(&c.HTTP.ListenAddress, parseListenAddress),
		KeyCacheMaxAge:                      bindField(&c.HTTP.CacheMaxAge, newDurationParser(0)),
		"http.max_connections":              bindField(&c.HTTP.MaxConnections, newIntegerParser(1, math.MaxInt32)),
		"http.tls_certificate_file":         bindPath(&c.HTTP.TLSCertificateFile),
		"http.tls_key_file":                 bindPath(&c.HTTP.TLSKeyFile),
		"http.public_certificate_file":      bindPath(&c.HTTP.PublicCertificateFile),
		"http.public_key_file":              bindPath(&c.HTTP.PublicKeyFile),
		KeyDrainPeriod:                      bindField(&c.HTTP.DrainPeriod, newDurationParser(0)),
		KeyRedirectReads:                    bindNative(&c.HTTP.RedirectsReads, parseBoolean),
		"http.access_log_file":              bindPath(&c.HTTP.AccessLogFile),
		"http.access_log_sampling":          bindField(&c.HTTP.AccessLogSampling, newIntegerParser(1, math.MaxInt32)),
		"admin.listen_address":              bindField(&c.Admin.ListenAddress, parseListenAddress),
		"admin.tls_certificate_file":        bindPath(&c.Admin.TLSCertificateFile),
		"admin.tls_key_file":                bindPath(&c.Admin.TLSKeyFile),
		"storage.fast_directories":          bindPaths(&c.Storage.FastDirectories),
		"storage.capacity_directories":      bindPaths(&c.Storage.CapacityDirectories),
		"storage.fast_limit_bytes":          bindField(&c.Storage.FastLimitBytes, newSizeParser(0, math.MaxInt64)),
		"storage.capacity_limit_bytes":      bindField(&c.Storage.CapacityLimitBytes, newSizeParser(0, math.MaxInt64)),
		"controller.data_directory":         bindPath(&c.Controller.DataDirectory),
		"controller.peer_listen_address":    bindField(&c.Controller.PeerListenAddress, parseListenAddress),
		"controller.metrics_listen_address": bindField(&c.Controller.MetricsListenAddress, parseListenAddress),
		"heat.max_storage_ratio":            bindNative(&c.Heat.MaxStorageRatio, parseStorageRatio),
		"heat.half_life":                    bindField(&c.Heat.HalfLife, newDurationParser(time.Millisecond)),
		KeyCacheMemoryBytes:                 bindField(&c.Cache.MemoryBytes, parseCacheSize),
		KeyRepairDelay:                      bindField(&c.Repair.Delay, newDurationParser(time.Millisecond)),
		KeyRepairRate:                       bindRate(&c.Repair.BytesPerSecond),
		KeyScrubInterval:                    bindField(&c.Scrub.Interval, newDurationParser(time.Millisecond)),
		KeyDeleteRetention:                  bindField(&c.Delete.Retention, newDurationParser(0)),
		"delete.erase_within":               bindField(&c.Delete.EraseWithin, newDurationParser(time.Second)),
		KeyUploadMaxBytes:                   bindField(&c.Upload.MaxBytes, newSizeParser(1, maxUploadBytes)),
		KeyCallbackURL:                      bindField(&c.Upload.CallbackURL, parseCallbackURL),
		"upload.resumable_lifetime":         bindField(&c.Upload.ResumableLifetime, newDurationParser(time.Second)),
		"upload.resumable_max_bytes":        bindField(&c.Upload.ResumableMaxBytes, newSizeParser(1, math.MaxInt64)),
		"upload.resumable_max_count":        bindField(&c.Upload.ResumableMaxCount, newIntegerParser(1, maxResumableCount)),
		KeyHeadBytes:                        bindField(&c.Stripe.HeadBytes, newSizeParser(minHeadBytes, maxHeadBytes)),
		KeyHeadRegions:                      bindField(&c.Stripe.HeadRegionCount, newIntegerParser(1, regionCount)),
		"stripe.width":                      c.Stripe.bindWidth(),
		KeyLogLevel:                         bindField(&c.Log.Level, parseLogLevel),
	}
}

// ListKeys returns every configuration key in ascending order.
func ListKeys() []string {
	return slices.Sorted(maps.Keys(new(Config).getFields()))
}
