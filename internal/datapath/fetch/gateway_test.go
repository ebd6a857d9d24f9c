package fetch

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// requireFetch runs a fetch, and checks its error and the slots that it calls, in order.
func (fake *fakeDriver) requireFetch(goal Goal, expectedErr error, expectedSlots ...int) Answer {
	fake.calls = nil
	answer := fake.runFetch(goal)
	if slots := fake.listCalledSlots(); !errors.Is(answer.Err, expectedErr) || !slices.Equal(slots, expectedSlots) {
		fake.t.Fatalf("slots=%v expectedSlots=%v err=%v expectedErr=%v", slots, expectedSlots, answer.Err, expectedErr)
	}
	return answer
}

func addReplica(changed *fakeNode) { changed.replica = wire.StatusOK }

func TestGatewayAsksSourcesInOrder(t *testing.T) {
	video := createVideo(t, testWidth, largeVideoBytes)
	for name, testCase := range map[string]struct {
		isHot         bool
		changes       map[int]func(*fakeNode)
		expectedErr   error
		expectedSlots []int
		maxLatency    time.Duration
	}{
		"a replica":    {isHot: true, expectedSlots: []int{0}},
		"a cold video": {expectedSlots: []int{0, resolverSlot}},
		"its own replica": {
			isHot: true, changes: map[int]func(*fakeNode){selfSlot: addReplica}, expectedSlots: []int{selfSlot},
		},
		"a slow primary": {
			isHot: true, changes: map[int]func(*fakeNode){0: func(node *fakeNode) { node.isSlow = true }}, expectedSlots: []int{1},
		},
		"a wrong replica": {
			isHot: true, changes: map[int]func(*fakeNode){0: func(node *fakeNode) { node.isWrong = true }}, expectedSlots: []int{0, 1},
		},
		"a tombstone": {
			isHot: true, changes: map[int]func(*fakeNode){0: func(node *fakeNode) { node.replica = wire.StatusDeleted }},
			expectedErr: videoid.ErrDeleted, expectedSlots: []int{0},
		},
		"stalled candidates and a wrong backup": {
			isHot: true, changes: map[int]func(*fakeNode){
				0: stallDisk, 1: stallDisk, 2: stallDisk, 5: func(node *fakeNode) { node.isWrong = true },
			},
			expectedSlots: []int{0, 1, 2, 5, 0, 1, 2, 6}, maxLatency: time.Second,
		},
		"a parent": {
			isHot: true, changes: map[int]func(*fakeNode){0: enableRedirects}, expectedSlots: []int{0, 2},
		},
		"a parent that waits for its child": {
			isHot: true, changes: map[int]func(*fakeNode){0: enableRedirects, 2: stallResolution},
			expectedSlots: []int{0, 2, 0}, maxLatency: 2 * parentDelay,
		},
		"a parent that refuses": {
			isHot: true, changes: map[int]func(*fakeNode){0: enableRedirects, 2: refuseResolution}, expectedSlots: []int{0, 2, 0},
		},
		"a resolver that is down": {
			changes:       map[int]func(*fakeNode){resolverSlot: func(node *fakeNode) { node.health = health.Down }},
			expectedSlots: []int{0, 0},
		},
		"one overloaded resolver": {
			changes: map[int]func(*fakeNode){resolverSlot: refuseResolution}, expectedSlots: []int{0, resolverSlot, 0},
		},
		"two overloaded resolvers": {
			changes:     map[int]func(*fakeNode){resolverSlot: refuseResolution, 0: refuseResolution},
			expectedErr: wire.ErrOverloaded, expectedSlots: []int{0, resolverSlot, 0},
		},
		"a full link": {
			changes: map[int]func(*fakeNode){
				resolverSlot: func(node *fakeNode) { node.resolutionDelay = 5 * time.Second }, 0: refuseResolution,
			},
			expectedSlots: []int{0, resolverSlot, 0, 0}, maxLatency: 6 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			fake := newFakeDriver(t, video)
			for slot := range video.clusterMap.GetPrimarySlots(0).All() {
				if testCase.isHot {
					addReplica(fake.getHolder(slot))
				}
			}
			for slot, change := range testCase.changes {
				change(fake.getHolder(slot))
			}
			goal := video.createGoal(RoleGateway, 1, 1)
			goal.Request.CanJoinTree = true
			fake.requireFetch(goal, testCase.expectedErr, testCase.expectedSlots...)
			if maxLatency := max(testCase.maxLatency, 5*localRoundTrip); fake.now > maxLatency {
				t.Errorf("latency=%v maxLatency=%v", fake.now, maxLatency)
			}
		})
	}
}

func stallDisk(node *fakeNode)        { node.diskDelay = time.Hour }
func stallResolution(node *fakeNode)  { node.resolutionDelay = time.Hour }
func refuseResolution(node *fakeNode) { node.resolution = wire.StatusOverloaded }
func enableRedirects(node *fakeNode)  { node.redirects = true }

func TestRouteSavesTheCandidateUntilItExpires(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, largeVideoBytes))
	goal := fake.createGoal(RoleGateway, 1, 1)
	goal.Route = fake.requireFetch(fake.createGoal(RoleLocator, 1, 0), wire.ErrCommitted, 0).Route
	fake.requireFetch(goal, nil, resolverSlot)
	fake.now += routeLifetime
	fake.requireFetch(goal, nil, 0, resolverSlot)
}

func TestOnlyHedgeAcrossRegionsReplacesTheResolver(t *testing.T) {
	for first, expectedSlot := range []int{resolverSlot, 0} {
		fake := newFakeDriver(t, createVideo(t, testWidth, largeVideoBytes))
		stallResolution(fake.getHolder(resolverSlot))
		next := fake.createGoal(RoleGateway, 2, 1)
		next.Route = fake.requireFetch(fake.createGoal(RoleGateway, first, 1), nil, 0, resolverSlot, 0).Route
		if hedge := fake.calls[2]; !hedge.chunks.IsHedge || (hedge.at < remoteRoundTrip/2) != (first == 0) {
			t.Errorf("first=%d hedge=%+v", first, hedge)
		}
		fake.getHolder(resolverSlot).resolutionDelay = 0
		fake.now += routeLifetime
		fake.requireFetch(next, nil, 0, expectedSlot)
	}
}

func TestSuspectResolverIsReplacedOnlyForVideoOfOneChunk(t *testing.T) {
	for sizeBytes, expectedSlots := range map[int][]int{oneChunkVideoBytes: {0, resolverSlot, 0}, largeVideoBytes: {0, resolverSlot}} {
		fake := newFakeDriver(t, createVideo(t, testWidth, sizeBytes))
		resolver := fake.getHolder(resolverSlot)
		resolver.resolutionDelay = time.Second
		fake.scheduleEvent(remoteRoundTrip, func() { resolver.health = health.Suspect })
		fake.requireFetch(fake.createGoal(RoleGateway, len(fake.chunks)-1, 1), nil, expectedSlots...)
	}
}

func TestRefusedStartNeedsTheNextChunkFromAnotherResolver(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, largeVideoBytes))
	refuseResolution(fake.getHolder(resolverSlot))
	fake.requireFetch(fake.createGoal(RoleGateway, 0, 1), nil, 0, resolverSlot, 0)
	if hedge := fake.calls[2].chunks; !hedge.IsHedge || hedge.Range.Count != 2 {
		t.Errorf("hedge=%+v, expected IsHedge and two chunks", hedge)
	}
}

func TestGatewayRebuildsStartItselfIfNoResolverIsNamed(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, largeVideoBytes))
	fake.isOwnerLate = true
	fake.requireFetch(fake.createGoal(RoleGateway, 0, 1), nil, 0, selfSlot)
	refuseResolution(fake.getHolder(selfSlot))
	fake.requireFetch(fake.createGoal(RoleGateway, 0, 1), wire.ErrOverloaded, 0, selfSlot)
}

func TestRefusalOfSmallVideoIsFinalIfGatewayLacksCores(t *testing.T) {
	fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
	refuseResolution(fake.getHolder(resolverSlot))
	fake.requireFetch(fake.createGoal(RoleGateway, 0, 1), nil, 0, resolverSlot, 0)
	fake.lacksCores = true
	fake.requireFetch(fake.createGoal(RoleGateway, 0, 1), wire.ErrOverloaded, 0, resolverSlot)
}

func TestOnlyHedgesThatLoseSpendTheBudget(t *testing.T) {
	video := createVideo(t, testWidth, smallVideoBytes)
	for name, testCase := range map[string]struct {
		hasBudget, hedgeWins bool
		expectedTokenCount   int
	}{"it wins": {true, true, 0}, "it loses": {true, false, 1}, "there is no token": {false, true, 0}} {
		fake := newFakeDriver(t, video)
		fake.hasBudget = testCase.hasBudget
		*fake.getHolder(0) = fakeNode{replica: wire.StatusOK, diskDelay: 20 * time.Millisecond}
		*fake.getHolder(1) = fakeNode{replica: wire.StatusOK, diskDelay: 10 * time.Millisecond}
		if testCase.hedgeWins {
			stallDisk(fake.getHolder(0))
		}
		fake.requireFetch(video.createGoal(RoleGateway, 0, 1), nil, 0, 1)
		isOverdue := fake.calls[1].at >= overdueFactor*fake.EstimateLink(fake.self, 0).latencyLimit
		if fake.tokenCount != testCase.expectedTokenCount || isOverdue == testCase.hasBudget {
			t.Errorf("%s: tokenCount=%d hedgeAt=%v", name, fake.tokenCount, fake.calls[1].at)
		}
	}
}

func TestGatewayRetries(t *testing.T) {
	video := createVideo(t, testWidth, smallVideoBytes)
	for name, testCase := range map[string]struct {
		prepare            func(*fakeDriver, *Goal)
		expectedErr        error
		expectedRoundCount int
	}{
		"every round fails": {func(*fakeDriver, *Goal) {}, wire.ErrFailed, maxRoundCount},
		"a resolver recovers": {func(fake *fakeDriver, _ *Goal) {
			fake.scheduleEvent(2*FirstRetryDelay, func() { fake.getHolder(1).resolution = wire.StatusOK })
		}, nil, 3},
		"the video is deleted": {func(fake *fakeDriver, _ *Goal) {
			fake.scheduleEvent(FirstRetryDelay/2, func() { fake.roundErr = videoid.ErrDeleted })
		}, videoid.ErrDeleted, 2},
		"the map lacks the group": {func(fake *fakeDriver, _ *Goal) {
			fake.testVideo = new(*video)
			fake.codec = nil
		}, errUnknownGroup, maxRoundCount},
		"the video is absent": {removeVideo, errAbsent, 1},
		"the video is absent and the resolvers are slow": {func(fake *fakeDriver, goal *Goal) {
			removeVideo(fake, goal)
			stallResolution(fake.getHolder(1))
			goal.Timeout = time.Second
		}, errAbsent, 1},
		"a failure starts the timeout": {func(fake *fakeDriver, goal *Goal) {
			stallResolution(fake.getHolder(0))
			goal.Timeout = time.Second
		}, ErrStartTimeout, 1},
		"a wait does not start the timeout": {func(fake *fakeDriver, goal *Goal) {
			*fake.getHolder(resolverSlot) = fakeNode{resolution: wire.StatusOK, resolutionDelay: time.Minute}
			goal.Timeout = time.Second
		}, nil, 1},
	} {
		fake := newFakeDriver(t, video)
		fake.changeAllNodes(func(node *fakeNode) { node.resolution = wire.StatusFailed })
		goal := video.createGoal(RoleGateway, 0, 1)
		goal.Request.Priority = wire.PriorityStarted
		testCase.prepare(fake, &goal)
		if err := fake.runFetch(goal).Err; !errors.Is(err, testCase.expectedErr) || fake.roundCount != testCase.expectedRoundCount {
			t.Errorf("%s: roundCount=%d err=%v", name, fake.roundCount, err)
		}
	}
}

func removeVideo(fake *fakeDriver, _ *Goal) {
	fake.isAbsent = true
	fake.changeAllNodes(func(node *fakeNode) { node.replica = wire.StatusMissing })
}

func TestWaiterMovesFetchOutOfTheColdQueue(t *testing.T) {
	for expectedQueue, change := range map[memoryQueue]func(*fakeNode){
		queueReplica: addReplica, queueHotResolver: func(node *fakeNode) { node.isPopular = true },
	} {
		fake := newFakeDriver(t, createVideo(t, testWidth, smallVideoBytes))
		stallResolution(fake.getHolder(resolverSlot))
		fake.scheduleEvent(refreshDelay/2, func() { fake.machine.addWaiter(fake.now, wire.PriorityNew, false) })
		fake.scheduleEvent(2*refreshDelay, func() {
			change(fake.getHolder(0))
			fake.getHolder(resolverSlot).resolutionDelay = 0
		})
		err := fake.runFetch(fake.createGoal(RoleGateway, 0, 1)).Err
		expected := []memoryQueue{queueReplica, queueColdResolver, expectedQueue}
		if err != nil || fake.now > 3*refreshDelay || !slices.Equal(fake.queues, expected) {
			t.Errorf("latency=%v queues=%v expected=%v err=%v", fake.now, fake.queues, expected, err)
		}
	}
}
