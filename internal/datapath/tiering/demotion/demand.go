package demotion

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxFailureDuration is the time for which repair waits for a node whose demotions fail. It covers the start of a region.
const maxFailureDuration = 30 * time.Second

func (demoter *Demoter) recordBatchOutcome(videos []*demotion) {
	if slices.ContainsFunc(videos, func(video *demotion) bool { return video.err == nil || errors.Is(video.err, ErrPinned) }) {
		demoter.failingSince.Store(nil)
	} else if len(videos) > 0 {
		demoter.failingSince.CompareAndSwap(nil, new(time.Now()))
	}
}

// handleDescribeDemand tells repair which replicas are not worth copying.
func (demoter *Demoter) handleDescribeDemand(_ context.Context, _ peer.Origin, request *wire.IDList) (*wire.ReplicaDemands, error) {
	view, now, failingSince := demoter.Network.GetView(), time.Now(), demoter.failingSince.Load()
	isDemoting := !view.IsDemotionPaused && (failingSince == nil || now.Sub(*failingSince) < maxFailureDuration)
	response := &wire.ReplicaDemands{Demands: make([]wire.ReplicaDemand, len(request.IDs))}
	for index, id := range request.IDs {
		if !view.HasGroup(id.GetGroup()) {
			continue
		}
		replica, hasReplica := demoter.Local.FindReplica(id)
		response.Demands[index] = wire.ReplicaDemand{
			Status: wire.StatusOK, HasReplica: hasReplica, IsWatched: demoter.Heat.IsInDemand(id), ViewsPerSecond: demoter.Heat.GetViewRate(id),
			IsDue: isDemoting && hasReplica && view.IsActingPrimary(id.GetGroup()) && demoter.Heat.ShouldRelease(replica, now),
		}
	}
	return response, nil
}
