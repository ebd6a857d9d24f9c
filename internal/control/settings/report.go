package settings

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// The keys in which a difference is drift. The others name, address or limit one process or its disks.
var (
	sharedKeys = []string{
		"delete.erase_within", "heat.half_life", "heat.max_storage_ratio", "http.access_log_sampling", config.KeyCacheMaxAge,
		config.KeyDrainPeriod, config.KeyRedirectReads, config.KeyLogLevel, config.KeyRepairDelay, config.KeyScrubInterval, config.KeyUploadMaxBytes,
		config.KeyHeadBytes, config.KeyHeadRegions, config.KeyCallbackURL, "upload.resumable_lifetime", config.KeyDeleteRetention,
	}
	// sizedKeys follow a machine's memory and disks.
	sizedKeys = []string{config.KeyCacheMemoryBytes, "http.max_connections", config.KeyRepairRate, "upload.resumable_max_bytes", "upload.resumable_max_count"}
)

// GetReport returns the effective value and the source of every key.
func (tracker *Tracker) GetReport() protocol.SettingsReport {
	current := tracker.current.Load()
	settings := current.effective.ListSettings()
	// The configuration's width is only that of the cluster's creation.
	widthIndex := slices.IndexFunc(settings, func(setting config.Setting) bool { return setting.Key == protocol.KeyStripeWidth })
	settings[widthIndex] = config.Setting{
		Key: protocol.KeyStripeWidth, Value: strconv.Itoa(tracker.store.GetMap().UploadWidth), Source: config.SourceCluster, IsLive: true,
	}
	return protocol.SettingsReport{Name: current.effective.Name, Epoch: current.epoch, Settings: settings, Rejections: current.rejections}
}

// GetSummary returns the values that the status compares. A controller must agree with the nodes on repair.delay only.
func (tracker *Tracker) GetSummary() protocol.SettingsSummary {
	current, installed := tracker.current.Load(), tracker.store.GetMap()
	summary := protocol.SettingsSummary{Shared: map[string]string{}, Sized: map[string]string{}, Rejections: current.rejections}
	self, isNode := installed.FindNode(current.effective.Name)
	if !isNode {
		summary.Shared[config.KeyRepairDelay] = current.effective.FormatValue(config.KeyRepairDelay)
		return summary
	}
	// Equal machines differ in the few MiB that their kernels reserve.
	memoryGiB := math.Round(float64(tracker.options.MemoryBytes) / (1 << 30))
	summary.Hardware = fmt.Sprintf("weight=%d memory=%.0fGiB", installed.Nodes[self].Weight, memoryGiB)
	for _, setting := range current.effective.ListSettings() {
		switch {
		case setting.Source == config.SourceClusterNode:
		case setting.Key == config.KeyRepairRate && setting.Source == config.SourceDefault && !installed.AllowsFormat(clustermap.FormatVersion4):
			// Release 0.6.0 has another default.
		case slices.Contains(sharedKeys, setting.Key):
			summary.Shared[setting.Key] = setting.Value
		case slices.Contains(sizedKeys, setting.Key):
			summary.Sized[setting.Key] = setting.Value
		}
	}
	return summary
}
