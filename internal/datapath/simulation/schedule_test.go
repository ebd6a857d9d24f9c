package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	initialVideoCount = 4
	actionCount       = 90
	maxActionGap      = 600 * time.Millisecond
	maxFaultDuration  = 16 * time.Second
	maxAddedNodeCount = 3
	// maxRangeBytes is the most that one fetch carries. A larger video is copied and encoded in a loop.
	maxRangeBytes = wire.MaxRangeChunks * videoid.ChunkBytes
)

// schedule runs the random actions of one seed. Each action has a generator of its own, so that
// what it draws does not depend on the outcome of any other.
type schedule struct {
	*cluster
	isFaultFree bool // Only clients and planned moves run, so every read must succeed.
	// hasMultiRangeVideos makes the first upload, and the first after the initial ones, exceed maxRangeBytes.
	hasMultiRangeVideos bool
	changesVisibility   bool             // See runVisibilityClients.
	extraActions        []weightedAction // Enabled in every run.
	actions             sync.WaitGroup

	// Guarded by the cluster's mutex.
	triggers        []*trigger
	stepFaults      []*stepFault
	diskFaults      []*diskFault
	damagedRegion   int // -1 until a region is destroyed.
	damagedMachines []int
	addedNodeCount  int
	uploadCount     int
}

type weightedAction struct {
	weight int
	run    func(*rand.Rand)
}

// listActions enables a random subset of the kinds of action, and stresses some. A run with few kinds
// reaches states that the others would prevent.
func (schedule *schedule) listActions(random *rand.Rand) []weightedAction {
	actions := []weightedAction{{16, schedule.runUpload}, {12, schedule.runRead}}
	optionalActions := []weightedAction{
		{4, schedule.runDelete}, {6, schedule.runDemotion}, {3, schedule.readRepeatedly}, {2, schedule.runPin}, {3, schedule.runListing},
		{3, schedule.drainNode}, {1, schedule.addNode}, {2, schedule.delayMaps}, {1, schedule.pauseDemotion},
	}
	if !schedule.isFaultFree {
		optionalActions = append(optionalActions, []weightedAction{
			{3, schedule.crashMachine}, {1, schedule.powerOffRegions}, {3, schedule.injectPause}, {3, schedule.injectCut}, {2, schedule.injectMessageFaults},
			{3, schedule.failStepsOfRandomKind}, {6, schedule.injectAtStep}, {3, schedule.markDown}, {1, schedule.stopController},
			{2, schedule.damageMachine}, {1, schedule.destroyRegion}, {2, schedule.slowDownDisk}, {2, schedule.stallDisk}, {2, schedule.limitBandwidth},
		}...)
	}
	for _, action := range optionalActions {
		if random.IntN(3) > 0 {
			action.weight *= chooseElement(random, []int{1, 1, 1, 4})
			actions = append(actions, action)
		}
	}
	return append(actions, schedule.extraActions...)
}

// run returns once every action has ended and every fault has healed.
func (schedule *schedule) run(random *rand.Rand) {
	var choices []func(*rand.Rand)
	for _, action := range schedule.listActions(random) {
		choices = append(choices, slices.Repeat([]func(*rand.Rand){action.run}, action.weight)...)
	}
	schedule.setInterceptor(schedule.injectFaults)
	for range initialVideoCount {
		schedule.runUpload(random)
	}
	if schedule.changesVisibility {
		schedule.actions.Go(schedule.runVisibilityClients)
	}
	for range actionCount {
		schedule.startAction(random, chooseElement(random, choices))
		// Some actions follow each other within a round trip.
		time.Sleep(drawDuration(random, maxActionGap>>(3*random.IntN(2))) + maxActionGap/4*time.Duration(random.IntN(2)))
	}
	schedule.actions.Wait()
	schedule.setInterceptor(nil)
}

func (schedule *schedule) startAction(random *rand.Rand, action func(*rand.Rand)) {
	actionRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	schedule.actions.Go(func() { action(actionRandom) })
}

func chooseElement[Item any](random *rand.Rand, items []Item) Item {
	return items[random.Uint64()%uint64(len(items))]
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(limit)))
}

// sleepDuringFault draws from several scales, from below the failure detector's to beyond a lease.
func sleepDuringFault(random *rand.Rand) {
	time.Sleep(drawDuration(random, maxFaultDuration>>random.IntN(5)))
}

func (schedule *schedule) chooseNode(random *rand.Rand) *node {
	return chooseElement(random, schedule.listNodes())
}

// withVideo runs operation on a random gateway and acknowledged video, if there is one.
func (schedule *schedule) withVideo(random *rand.Rand, operation func(gateway *node, subject *video)) {
	var videos []*video
	schedule.withLock(func() { videos = slices.Clone(schedule.acknowledged) })
	if gateway := schedule.chooseNode(random); len(videos) > 0 {
		operation(gateway, chooseElement(random, videos))
	}
}

func (schedule *schedule) runUpload(random *rand.Rand) {
	sizeBytes := 1 + random.IntN(2000)
	if random.IntN(40) == 0 {
		sizeBytes += videoid.ChunkBytes - random.IntN(2)*sizeBytes
	}
	schedule.withLock(func() {
		if schedule.hasMultiRangeVideos && (schedule.uploadCount == 0 || schedule.uploadCount == initialVideoCount) {
			sizeBytes += maxRangeBytes
		}
		schedule.uploadCount++
	})
	if _, err := schedule.uploadVideo(schedule.chooseNode(random), random.Uint64(), sizeBytes); err != nil && schedule.isFaultFree && !errors.Is(err, errGatewayStopped) {
		schedule.fail(nil, "an upload failed without a fault: %v", err)
	}
}

func (schedule *schedule) runRead(random *rand.Rand) { schedule.withVideo(random, schedule.readOnce) }

func (schedule *schedule) readOnce(gateway *node, subject *video) {
	if err := schedule.readVideo(gateway, subject); err != nil && schedule.isFaultFree && !isRefusal(err) && !errors.Is(err, errGatewayStopped) {
		schedule.fail(subject, "gateway=%s failed a read without a fault: %v", gateway.name, err)
	}
}

// readRepeatedly makes the policy promote a cold video.
func (schedule *schedule) readRepeatedly(random *rand.Rand) {
	schedule.withVideo(random, func(gateway *node, subject *video) {
		for range 16 {
			schedule.readOnce(gateway, subject)
			time.Sleep(30 * time.Millisecond)
		}
	})
}

// runDelete reads the video through one gateway before and after, which leaves a cached copy to purge.
func (schedule *schedule) runDelete(random *rand.Rand) {
	reader := schedule.chooseNode(random)
	schedule.withVideo(random, func(gateway *node, subject *video) {
		schedule.readOnce(reader, subject)
		sleepDuringFault(random)
		_ = schedule.deleteVideo(gateway, subject) // The oracle checks either outcome, as it does below.
		time.Sleep(deletionDelay + time.Millisecond)
		schedule.readOnce(reader, subject)
	})
}

func (schedule *schedule) runDemotion(random *rand.Rand) {
	schedule.withVideo(random, func(gateway *node, subject *video) { _ = schedule.demoteVideo(gateway, subject) })
}

func (schedule *schedule) runPin(random *rand.Rand) {
	schedule.withVideo(random, func(gateway *node, subject *video) {
		_ = schedule.pinVideo(gateway, subject, drawDuration(random, 10*time.Second), random.IntN(clustermap.RegionCount))
	})
}

func (schedule *schedule) runListing(random *rand.Rand) {
	_, _ = schedule.listVideos(schedule.chooseNode(random), 2+random.IntN(20))
}

// drainNode usually cancels the drain, so that slots move back. The planner may reject either change.
func (schedule *schedule) drainNode(random *rand.Rand) {
	names := []string{schedule.chooseNode(random).name}
	if schedule.changeMap(placement.Change{Drain: names}) == nil && random.IntN(4) > 0 {
		sleepDuringFault(random)
		_ = schedule.changeMap(placement.Change{MarkUp: names})
	}
}

func (schedule *schedule) addNode(random *rand.Rand) {
	current, isAllowed := schedule.getMap(), false
	schedule.withLock(func() {
		schedule.addedNodeCount++
		isAllowed = schedule.addedNodeCount <= maxAddedNodeCount
	})
	if isAllowed {
		added := describeNode(chooseElement(random, current.Regions[:]), len(current.Nodes), len(current.Nodes))
		_ = schedule.changeMap(placement.Change{Add: []placement.NodeSpec{added}, Grow: random.IntN(30) == 0})
	}
}

// markDown reassigns the slots of a node, which may be stopped or only cut off from the controllers.
func (schedule *schedule) markDown(random *rand.Rand) {
	target := schedule.chooseNode(random)
	if random.IntN(2) == 0 {
		schedule.powerOffNodes(target)
	}
	if schedule.changeMap(placement.Change{MarkDown: []string{target.name}}) == nil {
		schedule.countEvent("node marked down")
	}
	sleepDuringFault(random)
	schedule.startNodes(target)
	_ = schedule.changeMap(placement.Change{MarkUp: []string{target.name}})
}

func (schedule *schedule) delayMaps(random *rand.Rand) {
	targets := schedule.listRegionNodes(random.IntN(clustermap.RegionCount))
	for _, isMapStale := range []bool{true, false} {
		schedule.withLock(func() {
			for _, target := range targets {
				target.isMapStale = isMapStale
			}
		})
		sleepDuringFault(random)
	}
}

func (schedule *schedule) pauseDemotion(random *rand.Rand) {
	for _, isPaused := range []bool{true, false} {
		schedule.setDemotionPaused(isPaused)
		sleepDuringFault(random)
	}
}
