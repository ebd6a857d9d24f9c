package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (fakePeers) GetDiskBacklog(clustermap.NodeIndex) time.Duration { return 0 }

func (fake *fakeDriver) GetDiskBacklog(node clustermap.NodeIndex) time.Duration {
	return fake.nodes[node].diskBacklog
}
func (fake *fakeDriver) RecordBusySlots(_ *videoid.ID, slots clustermap.SlotSet) {
	fake.busySlots = slots
}
func (fake *fakeDriver) GetBusySlots(*videoid.ID) clustermap.SlotSet { return fake.busySlots }
func (*fakeDriver) RefreshDiskBacklogs([]clustermap.Slot) bool       { return false }
func (*fakeDriver) CountDiskRefusal()                                {}

func (fake *fakeDriver) HasDiskBacklogs() bool {
	return slices.ContainsFunc(fake.nodes, func(node fakeNode) bool { return node.diskBacklog > 0 })
}

func (fake *fakeDriver) setDiskBacklog(backlog time.Duration, slots ...int) {
	for _, slot := range slots {
		fake.getHolder(slot).diskBacklog = backlog
	}
}

func (video *testVideo) createStartedGoal(first, count int) Goal {
	goal := video.createRebuildGoal(first, count)
	goal.Request.Priority = wire.PriorityStarted
	return goal
}

func TestSaturatedDisksRefuseOnlyNewColdViews(t *testing.T) {
	video := createVideo(t, testWidth, largeVideoBytes)
	start, hotStart := video.createRebuildGoal(0, 1), video.createRebuildGoal(0, 1)
	hotStart.Request.IsHot = true
	localSlots := []int{0, 1, 2, 3, 4}
	for name, testCase := range map[string]struct {
		goal           Goal
		saturatedSlots []int
		expectedErr    error
		expectedSlots  []int
	}{
		"two local disks":    {start, []int{0, 1}, wire.ErrOverloaded, nil},
		"most remote disks":  {start, []int{5, 6, 7, 8}, wire.ErrOverloaded, nil},
		"replaceable disks":  {start, []int{0, 5, 6, 7}, nil, localSlots},
		"the unused region":  {start, []int{10, 11, 12, 13, 14}, nil, localSlots},
		"a popular video":    {hotStart, localSlots, nil, localSlots},
		"a view in progress": {video.createStartedGoal(1, 2), localSlots, nil, []int{0, 1, 2, 3, 4, 5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			fake := newFakeDriver(t, video)
			fake.avoidThirdRegion()
			fake.setDiskBacklog(time.Second, testCase.saturatedSlots...)
			fake.requireFetch(testCase.goal, testCase.expectedErr, testCase.expectedSlots...)
		})
	}
}

func TestViewKeepsTheHoldersThatWereLeastBusyAtItsStart(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, largeVideoBytes))
	fake.avoidThirdRegion()
	fake.setDiskBacklog(100*time.Millisecond, 5, 8, 9)
	fake.requireFetch(fake.createRebuildGoal(0, 1), nil, 0, 1, 2, 3, 4)

	fake.calls = nil
	fake.setDiskBacklog(0, 5, 8, 9)
	fake.setDiskBacklog(100*time.Millisecond, 6)
	fake.requireFetch(fake.createStartedGoal(1, 2), nil, 0, 1, 2, 3, 4, 6, 7)
}

func TestHedgeAvoidsBusyDisksUntilTheRequestIsOverdue(t *testing.T) {
	video := createVideo(t, testWidth, largeVideoBytes)
	for name, testCase := range map[string]struct {
		backlog, diskDelay time.Duration
		expectedCallCount  int
	}{
		"idle disks":               {0, 50 * time.Millisecond, 8},
		"busy disks":               {100 * time.Millisecond, 450 * time.Millisecond, 7},
		"busy disks and one stall": {100 * time.Millisecond, 3 * time.Second, 8},
	} {
		fake := newFakeDriver(t, video)
		fake.changeAllNodes(func(node *fakeNode) { node.diskBacklog = testCase.backlog })
		fake.getHolder(0).diskDelay = testCase.diskDelay
		answer := fake.runFetch(video.createStartedGoal(1, 2))
		if answer.Err != nil || len(fake.calls) != testCase.expectedCallCount || fake.now > time.Second {
			t.Errorf("%s: err=%v calledSlots=%v latency=%v", name, answer.Err, fake.listCalledSlots(), fake.now)
		}
	}
}
