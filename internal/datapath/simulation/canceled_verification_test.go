package simulation

import (
	"context"
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/datapath/flight"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A primary that has the video in its cache verifies it without a call, which would have noticed the cancellation.
func TestCanceledVerificationStopsReadingLocalReplica(t *testing.T) {
	settings := getScenarioSettings()
	settings.cacheBytes = 16 << 20
	runSimulation(t, settings, func(cluster *cluster) {
		subject, primary := cluster.createHotVideo(), cluster.getProcess(cluster.getHolder(0)).dataPath
		for chunkRange := range wire.SplitVideo(subject.id) {
			span, err := primary.Demoter.Local.ReadReplica(chunkRange)
			cluster.requireSuccess(err)
			flight.AddToCache(primary.Cache, chunkRange, span)
			span.Release()
		}
		ctx, cancel := context.WithCancel(cluster.ctx)
		cancel()
		if err := primary.VerifyVideo(ctx, subject.id); !errors.Is(err, context.Canceled) {
			t.Errorf("err=%v, expected context.Canceled", err)
		}
	})
}
