package upload

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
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
	// maxSlowSampleCount samples may be rejected for their slow targets. With a fifth of the nodes slow, 1.5% of the uploads
	// then still wait for one.
	maxSlowSampleCount = 4
	// maxUndemotableSampleCount samples may be rejected because their groups cannot hold a stripe at present. Two absent
	// machines are in a third of a cell's groups. The limit keeps a few groups from getting all uploads in a larger outage.
	maxUndemotableSampleCount = 8
	// fullNodeRetention is how long uploads avoid a node that had no room.
	fullNodeRetention = 30 * time.Second
)

// groupSampler draws the groups of a gateway's uploads. It is safe for concurrent use.
type groupSampler struct {
	network *peer.Network
	aborts  *abortQueue

	mutex  sync.Mutex
	random *rand.Rand
	fullAt map[clustermap.NodeIndex]time.Time
}

func newGroupSampler(network *peer.Network, aborts *abortQueue) *groupSampler {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	return &groupSampler{network: network, aborts: aborts, random: random, fullAt: map[clustermap.NodeIndex]time.Time{}}
}

// drawGroup returns a usable group, and outlasts a pause that has made peers unresponsive for a moment. If no
// group is usable without the nodes that were full, it includes them: they may have room by now.
func (sampler *groupSampler) drawGroup(ctx context.Context) (destination, error) {
	for startedAt := time.Now(); ; {
		drawn := sampler.sampleGroup(fullNodeRetention, nil)
		if drawn.targets == 0 {
			drawn = sampler.sampleGroup(0, nil)
		}
		if drawn.targets != 0 || time.Since(startedAt) >= reconnectionTimeout || !wait.Sleep(ctx, pollInterval) {
			return drawn, drawn.checkUsable()
		}
	}
}

// drawConnectedGroup is drawGroup, but prefers another group if targets of unknown health, such as the nodes of a new
// cell, do not answer.
func (sampler *groupSampler) drawConnectedGroup(ctx context.Context) (destination, error) {
	drawn, err := sampler.drawGroup(ctx)
	if err != nil {
		return drawn, err
	}
	if failures := drawn.pingTargets(ctx, drawn.getUnconnectedTargets()); failures != nil {
		if other := sampler.drawOtherGroup(ctx, failures); other.targets != 0 {
			return other, nil
		}
	}
	return drawn, nil
}

// drawOtherGroup is a restartDrawer. It returns only targets that have just answered. Like drawGroup, it includes the nodes
// that refused earlier uploads if it must, but not once this upload has met a full disk: a full cluster then refuses it in time.
func (sampler *groupSampler) drawOtherGroup(ctx context.Context, failures peer.Failures) destination {
	avoided := peer.Failures{}
	for startedAt := time.Now(); time.Since(startedAt) < reconnectionTimeout; {
		maps.Copy(avoided, failures)
		drawn := sampler.sampleGroup(fullNodeRetention, avoided)
		if drawn.targets == 0 && !slices.Contains(slices.Collect(maps.Values(avoided)), wire.StatusDiskFull) {
			drawn = sampler.sampleGroup(0, avoided)
		}
		if failures = drawn.pingTargets(ctx, drawn.targets); failures == nil {
			return drawn
		}
	}
	return destination{}
}

// sampleGroup returns a group that is usable without the nodes of avoided and those that were full within maxFullAge,
// or else the last group sampled. A group with a backlog of aborts is not usable. One that release 0.6.0 gave to a joining
// node is the last choice, because that node counts as a failed machine. One that needs a slow target, or that could
// not demote the video, is sampled again.
func (sampler *groupSampler) sampleGroup(maxFullAge time.Duration, avoided peer.Failures) (sampled destination) {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	view := sampler.network.GetView()
	gateway, hasAbortBacklog := view.Self, false
	var fallback destination
	undemotableCount := 0
	for sampleCount := 0; sampled.targets == 0 && sampleCount < maxSampleCount; sampleCount++ {
		if sampleCount == cellSampleCount {
			gateway = clustermap.NoNode
		}
		sampled = selectDestination(view, view.SampleUploadGroup(gateway, sampler.random), func(node clustermap.NodeIndex) bool {
			fullAt, wasFull := sampler.fullAt[node]
			_, isAvoided := avoided[node]
			return isAvoided || view.Nodes[node].IsJoining || wasFull && time.Since(fullAt) < maxFullAge
		})
		if sampled.targets != 0 && sampler.aborts.hasBacklog(sampled.group) {
			sampled.targets, hasAbortBacklog = 0, true
		}
		if sampled.targets != 0 && hasJoiningHolder(view.Map, sampled.group) {
			fallback = sampled
			sampled.targets = 0
		}
		if sampled.targets != 0 && sampleCount < maxUndemotableSampleCount && !sampled.canHoldStripe() {
			sampled.targets = 0
			undemotableCount++
		}
		if sampled.targets != 0 && sampleCount-undemotableCount < maxSlowSampleCount && sampled.needsSlowTarget() {
			sampled.targets = 0
		}
	}
	if sampled.targets == 0 && fallback.targets != 0 {
		sampled = fallback
	}
	sampled.hasAbortBacklog = hasAbortBacklog
	return sampled
}

func hasJoiningHolder(clusterMap *clustermap.Map, group uint32) bool {
	return slices.ContainsFunc(clusterMap.Groups[group].Slots, func(slot clustermap.Slot) bool { return clusterMap.Nodes[slot.Node].IsJoining })
}

// hasFullTarget reports whether a target of drawn had no room or no working disk within fullNodeRetention.
func (sampler *groupSampler) hasFullTarget(drawn destination) bool {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	for slot := range drawn.targets.All() {
		if fullAt, wasFull := sampler.fullAt[drawn.getNode(slot)]; wasFull && time.Since(fullAt) < fullNodeRetention {
			return true
		}
	}
	return false
}

// recordFullNodes notes the nodes of failures that had no room or no working disk, and reports whether one was full.
func (sampler *groupSampler) recordFullNodes(failures peer.Failures) (hasFullNode bool) {
	sampler.mutex.Lock()
	defer sampler.mutex.Unlock()
	for node, status := range failures {
		if status == wire.StatusDiskFull || status == wire.StatusDiskFailed {
			sampler.fullAt[node] = time.Now()
		}
		hasFullNode = hasFullNode || status == wire.StatusDiskFull
	}
	return hasFullNode
}
