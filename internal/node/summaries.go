package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/datapath/summary"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// startSummaries precedes the first request. The summaries outlive ctx, because they report that the node drains.
func (backend *backend) startSummaries(ctx context.Context, registerer prometheus.Registerer) (stop func()) {
	backend.summaries = summary.NewService(summary.Options{
		Network: backend.Network, GetOwnCondition: backend.getCondition, GetCacheBytes: backend.Cache.GetLimitBytes, Registerer: registerer,
	})
	ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
	go backend.summaries.Run(ctx)
	return stop
}

func (backend *backend) getCondition() routing.Condition {
	gate, disks := backend.Gate, backend.Local.Blobs
	isRefusingViews := gate.IsRefusing(workclass.NewCold) || gate.IsLimitingLargeViews() || gate.HasMemoryShortage()
	hasStalledDisk := disks.GetResponsiveInventory() != nil
	switch {
	case backend.CheckHealth() != nil:
		return routing.Draining
	case isRefusingViews || hasStalledDisk || disks.CheckWritable() != nil:
		return routing.Slow
	}
	return routing.Healthy
}
