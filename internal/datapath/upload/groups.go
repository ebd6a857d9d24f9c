package upload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// cellSampleCount samples prefer the gateway's cell, and the others ignore it. Together they find a usable
	// group almost surely while one in twenty is usable.
	cellSampleCount = 32
	maxSampleCount  = 256
	// fullNodeRetention is how long uploads avoid a node that had no room.
	fullNodeRetention = 30 * time.Second
)

// groupSampler draws the groups of a gateway's uploads. It is safe for concurrent use.
type groupSampler struct {
	network *peer.Network

	mutex  sync.Mutex
	random *rand.Rand
	fullAt map[clustermap.NodeIndex]time.Time
}

func newGroupSampler(network *peer.Network) *groupSampler {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	return &groupSampler{network: network, random: random, fullAt: map[clustermap.NodeIndex]time.Time{}}
}

// drawGroup returns a usable group, and outlasts a pause that has made peers unresponsive for a moment. If no
// group is usable without the nodes that were full, it includes them: they may have room by now.
func (sampler *groupSampler) drawGroup(ctx context.Context) (destination, error) {
	for startedAt := time.Now(); ; {
		drawn := sampler.sampleGroup(fullNodeRetention)
		if drawn.targets == 0 {
			drawn = sampler.sampleGroup(0)
		}
		if drawn.targets != 0 || time.Since(startedAt) >= blockedTimeout || !wait.Sleep(ctx, pollInterval) {
			return drawn, drawn.checkUsable()
		}
	}
}

// sampleGroup returns a group that is usable without the nodes that were full within maxFullAge, or else the
// last group sampled.
func (sampler *groupSampler) sampleGroup(maxFullAge time.Duration) (sampled destination) {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	view := sampler.network.GetView()
	gateway := view.Self
	for sampleCount := 0; sampled.targets == 0 && sampleCount < maxSampleCount; sampleCount++ {
		if sampleCount == cellSampleCount {
			gateway = clustermap.NoNode
		}
		group, candidates := view.SampleUploadGroup(gateway, sampler.random), view.GetCandidateSlots()
		for slot := range candidates.All() {
			if fullAt, wasFull := sampler.fullAt[view.GetNode(group, slot)]; wasFull && time.Since(fullAt) < maxFullAge {
				candidates = candidates.Without(slot)
			}
		}
		sampled = selectDestination(view, group, candidates)
	}
	return sampled
}

// recordFullNodes notes the nodes of failures that had no room, and reports whether there is one.
func (sampler *groupSampler) recordFullNodes(failures peer.Failures) (hasFullNode bool) {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	for node, status := range failures {
		if status == wire.StatusDiskFull {
			sampler.fullAt[node], hasFullNode = time.Now(), true
		}
	}
	return hasFullNode
}
