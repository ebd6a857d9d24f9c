package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// fetchStart returns the regions whose heads were asked, and whether any holder was asked for shards.
func (fake *fakeDriver) fetchStart(t *testing.T, first, count int) (headRegions []int, hasGathered bool) {
	goal := fake.createGoal(RoleResolver, first, count)
	goal.Request.IsCommitted = true
	if answer := fake.runFetch(goal); answer.Err != nil {
		t.Fatal(answer.Err)
	}
	for _, sent := range fake.calls {
		if hasGathered = hasGathered || !sent.isHead; sent.isHead {
			headRegions = append(headRegions, sent.slot/testWidth)
		}
	}
	return headRegions, hasGathered
}

func TestHeadFallsBackToAnotherRegionAndThenToStripe(t *testing.T) {
	video := createVideoWithHeads(t, head.Layout{})
	stall := func(node *fakeNode) { node.diskDelay = time.Hour }
	for name, testCase := range map[string]struct {
		change             func(*fakeNode)
		changedRegionCount int
		expectedHeadCount  int
		expectsGather      bool
		maxLatency         time.Duration
	}{
		"healthy":          {stall, 0, 1, false, localRoundTrip},
		"short disk queue": {func(node *fakeNode) { node.diskDelay = 35 * time.Millisecond }, 1, 1, false, 40 * time.Millisecond},
		"stalled disk":     {stall, 1, 2, false, 150 * time.Millisecond},
		"two stalled":      {stall, 2, 3, false, 300 * time.Millisecond},
		"suspect":          {func(node *fakeNode) { stall(node); node.health = health.Suspect }, 1, 2, false, remoteRoundTrip},
		"down":             {func(node *fakeNode) { node.health = health.Down }, 1, 1, false, remoteRoundTrip},
		"replaced disk":    {func(node *fakeNode) { node.fragment = wire.StatusMissing }, 1, 2, false, remoteRoundTrip + localRoundTrip},
		"wrong bytes":      {func(node *fakeNode) { node.isWrong = true }, 1, 2, false, remoteRoundTrip + localRoundTrip},
		"start shards":     {func(node *fakeNode) { node.lacksHead = true }, 3, 1, true, 2 * localRoundTrip},
		"all down":         {func(node *fakeNode) { node.health = health.Down }, 3, 0, true, remoteRoundTrip},
		"all stalled":      {stall, 3, 3, true, time.Second},
	} {
		fake := newFakeDriver(t, video)
		remoteRegion := 1 + int(video.id.GetHash()%2) // The first that is asked.
		for _, region := range []int{0, remoteRegion, 3 - remoteRegion}[:testCase.changedRegionCount] {
			testCase.change(fake.getHolder(region*testWidth + head.GetPosition(video.id)))
		}
		headRegions, hasGathered := fake.fetchStart(t, 0, 1)
		if len(headRegions) != testCase.expectedHeadCount || hasGathered != testCase.expectsGather || fake.now > testCase.maxLatency {
			t.Errorf("%s: headRegions=%v hasGathered=%t latency=%v", name, headRegions, hasGathered, fake.now)
		}
	}
}

func TestRangeUsesOnlyHeadsThatCoverIt(t *testing.T) {
	video := createVideoWithHeads(t, head.Layout{SizeBytes: 1 << 20, RegionCount: 1})
	longRegion := slices.IndexFunc([]int{0, 1, 2}, func(region int) bool { return video.headLayout.GetChunkCount(video.id, region) == 4 })
	for _, testCase := range []struct {
		first, count    int
		expectedRegions []int
	}{{0, 1, []int{0}}, {1, 3, []int{longRegion}}, {0, 4, []int{longRegion}}, {3, 2, nil}} {
		headRegions, hasGathered := newFakeDriver(t, video).fetchStart(t, testCase.first, testCase.count)
		if !slices.Equal(headRegions, testCase.expectedRegions) || hasGathered != (headRegions == nil) {
			t.Errorf("testCase=%+v: headRegions=%v hasGathered=%t", testCase, headRegions, hasGathered)
		}
	}
}
