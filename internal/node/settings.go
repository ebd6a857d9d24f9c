package node

import (
	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/coralreel/coralreel/internal/api/gateway"
	"github.com/coralreel/coralreel/internal/api/resumable"
	"github.com/coralreel/coralreel/internal/control/settings"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// trackSettings connects the live keys to the parts of the node, and applies the values of the stored map.
// It precedes the first request.
func (process *process) trackSettings(publicServer *gateway.Server, resumableUploads *resumable.Service) *settings.Tracker {
	dataPath := process.dataPath.Load()
	setters := map[string]settings.Setter{
		config.KeyCacheMemoryBytes: func(next *config.Config) error { return dataPath.Cache.SetCapacity(next.Cache.MemoryBytes) },
	}
	// In the argument of a setter, only its own key is sure to have the cluster's value.
	layout := dataPath.GetHeadLayout()
	setHeadBytes := func(next *config.Config) {
		layout.SizeBytes = next.Stripe.HeadBytes
		dataPath.Local.SetHeadLayout(layout)
	}
	setHeadRegions := func(next *config.Config) {
		layout.RegionCount = next.Stripe.HeadRegionCount
		dataPath.Local.SetHeadLayout(layout)
	}
	for key, setValue := range map[string]func(*config.Config){
		config.KeyCacheMaxAge:     func(next *config.Config) { publicServer.SetCacheMaxAge(next.HTTP.CacheMaxAge) },
		config.KeyCallbackURL:     func(next *config.Config) { resumableUploads.SetCallbackURL(next.Upload.CallbackURL) },
		config.KeyDeleteRetention: func(next *config.Config) { publicServer.SetDeleteRetention(next.Delete.Retention) },
		config.KeyHeadBytes:       setHeadBytes,
		config.KeyHeadRegions:     setHeadRegions,
		config.KeyRedirectReads:   func(next *config.Config) { publicServer.SetRedirectsReads(next.HTTP.RedirectsReads) },
		config.KeyLogLevel:        func(next *config.Config) { process.logLevel.Set(next.Log.Level) },
		config.KeyRepairRate:      func(next *config.Config) { dataPath.SetRepairRate(next.Repair.BytesPerSecond) },
		config.KeyRepairDelay:     func(next *config.Config) { process.store.SetMaxStallDuration(next.Repair.Delay) },
		config.KeyScrubInterval:   func(next *config.Config) { dataPath.SetScrubInterval(next.Scrub.Interval) },
		config.KeyUploadMaxBytes:  func(next *config.Config) { publicServer.SetMaxUploadBytes(next.Upload.MaxBytes) },
	} {
		setters[key] = settings.NewInfallibleSetter(setValue)
	}
	memoryBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		process.logger.Warn("cannot read the memory limit, so the cluster's cache.memory_bytes is not checked", "error", err)
	}
	return process.agent.TrackSettings(settings.Options{
		Local: process.configuration, Setters: setters, MemoryBytes: int64(memoryBytes), Logger: process.logger,
	})
}
