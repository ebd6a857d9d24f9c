package fetch

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func drawFrom[Value any](t *rapid.T, label string, values ...Value) Value {
	return rapid.SampledFrom(values).Draw(t, label)
}

func drawNode(t *rapid.T) fakeNode {
	delays := []time.Duration{0, 0, 0, 30 * time.Millisecond, 3 * time.Second, time.Hour}
	return fakeNode{
		replica:    drawFrom(t, "replica", wire.StatusCommitted, wire.StatusMissing, wire.StatusNotReady),
		fragment:   drawFrom(t, "fragment", wire.StatusOK, wire.StatusOK, wire.StatusMissing, wire.StatusDiskFailed),
		resolution: drawFrom(t, "resolution", wire.StatusFailed, wire.StatusOK, wire.StatusOverloaded),
		health:     drawFrom(t, "health", health.Responsive, health.Responsive, health.Suspect, health.Unresponsive, health.Down),
		diskDelay:  drawFrom(t, "diskDelay", delays...), resolutionDelay: drawFrom(t, "resolutionDelay", delays...),
		isSlow: drawFrom(t, "isSlow", false, false, true), redirects: drawFrom(t, "redirects", false, false, true),
		lacksHead: drawFrom(t, "lacksHead", false, false, true),
	}
}

func drawGoal(t *rapid.T, video *testVideo) Goal {
	first := rapid.IntRange(0, min(len(video.chunks)-1, 1)).Draw(t, "first")
	count := min(drawFrom(t, "count", 1, 2, 0), len(video.chunks)-first)
	goal := video.createGoal(drawFrom(t, "role", RoleResolver, RoleGateway), first, count)
	goal.IsProbe = drawFrom(t, "isProbe", false, false, true)
	goal.Request.CanJoinTree = true
	goal.Request.Priority = drawFrom(t, "priority", wire.PriorityNew, wire.PriorityStarted)
	if goal.Role == RoleResolver {
		goal.Request.IsCommitted = rapid.Bool().Draw(t, "isCommitted")
		goal.Request.Priority = drawFrom(t, "resolverPriority", goal.Request.Priority, wire.PriorityBackground)
	}
	return goal
}

// hasEnoughSources is the reference for the machine: it knows every node, and ignores order and time.
func (fake *fakeDriver) hasEnoughSources(goal Goal) bool {
	asksDisks := goal.Role == RoleResolver || goal.IsProbe
	width := fake.clusterMap.GetWidth(0)
	fragmentCount := 0
	var hasReplica, hasMarker, hasResolver, hasRefusal bool
	for slot := range 3 * width {
		holder := fake.getHolder(slot)
		isCandidate := slot%width < clustermap.CandidateCount
		hasMarker = hasMarker || slot < clustermap.CandidateCount && holder.replica == wire.StatusCommitted
		hasRefusal = hasRefusal || slot < width && holder.resolution == wire.StatusOverloaded
		if holder.health >= health.Unresponsive || holder.isWrong {
			continue
		}
		if slot < width && (isCandidate || fake.getNode(slot) == fake.self) && holder.resolutionDelay < ResolverTimeout {
			hasResolver = hasResolver || holder.resolution == wire.StatusOK
		}
		if holder.diskDelay >= DiskTimeout {
			continue
		}
		hasReplica = hasReplica || isCandidate && holder.replica == wire.StatusOK && (asksDisks || slot < width)
		if holder.fragment == wire.StatusOK {
			fragmentCount++
		}
	}
	if !asksDisks {
		return hasReplica && !hasMarker || hasResolver && !hasRefusal
	}
	return hasReplica || fragmentCount >= fake.clusterMap.GetDataFragmentCount(0) ||
		goal.Request.Range.Count == 0 && !goal.IsProbe && fragmentCount > 0
}

// runFetch checks that the machine ends, that its bytes are right, and that it releases every buffer and ticket.
func TestMachineSucceedsWheneverEnoughSourcesAnswer(t *testing.T) {
	videos := []*testVideo{
		createVideo(t, testWidth, smallVideoBytes), createVideo(t, testWidth, largeVideoBytes),
		createVideo(t, 3, oneChunkVideoBytes), createVideo(t, 9, smallVideoBytes),
		createVideoWithHeads(t, head.Layout{}), createVideoWithHeads(t, head.Layout{SizeBytes: 1 << 20, RegionCount: 1}),
	}
	rapid.Check(t, func(t *rapid.T) {
		var reused Machine
		for range 3 {
			fake := newFakeDriver(t, videos[rapid.IntRange(0, len(videos)-1).Draw(t, "videoIndex")])
			reused.driver = fake
			fake.machine = reused
			isStale := rapid.Bool().Draw(t, "isStale")
			fake.changeAllNodes(func(changed *fakeNode) { *changed = drawNode(t); changed.isStale = isStale })
			slots := rapid.IntRange(0, len(fake.stripe.Fragments)-1)
			for _, slot := range rapid.SliceOfN(slots, 0, 2).Draw(t, "replicaSlots") {
				fake.getHolder(slot).replica = wire.StatusOK
			}
			fake.getHolder(slots.Draw(t, "wrongSlot")).isWrong = rapid.Bool().Draw(t, "isWrong")
			fake.nodes[fake.self].health = health.Responsive
			fake.isOwnerLate = rapid.Bool().Draw(t, "isOwnerLate")
			fake.hasBudget = rapid.Bool().Draw(t, "hasBudget")
			fake.grantDelay = drawFrom(t, "grantDelay", 0, time.Second)
			fake.scheduleEvent(drawFrom(t, "waiterDelay", time.Hour, 0, time.Second), func() {
				fake.machine.addWaiter(fake.now, wire.PriorityNew, false)
			})
			fake.scheduleEvent(drawFrom(t, "cancelDelay", time.Hour, time.Hour, time.Hour, 10*time.Millisecond), func() {
				if fake.machine.state != stateVerify {
					fake.machine.finishFetch(fake.now, context.Canceled)
				}
			})
			goal := drawGoal(t, fake.testVideo)
			answer := fake.runFetch(goal)
			if answer.Err != nil && !errors.Is(answer.Err, context.Canceled) && fake.hasEnoughSources(goal) {
				t.Fatalf("calledSlots=%v err=%v", fake.listCalledSlots(), answer.Err)
			}
			if answer.Err == nil && (answer.Span.Generation == cache.StaleGeneration) != isStale {
				t.Fatalf("generation=%d isStale=%t", answer.Span.Generation, isStale)
			}
			isCorrect := func(node clustermap.NodeIndex) bool { return !fake.nodes[node].isWrong }
			if errors.Is(answer.Err, videoid.ErrDeleted) || slices.ContainsFunc(fake.wrongNodes, isCorrect) {
				t.Fatalf("wrongNodes=%v err=%v", fake.wrongNodes, answer.Err)
			}
			reused = fake.machine
		}
	})
}
