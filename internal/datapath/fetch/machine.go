package fetch

import (
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// FirstRetryDelay is the wait after a gateway's first round. Each later one is three times as long.
	FirstRetryDelay = 100 * time.Millisecond
	maxRoundCount   = 4
	// minInspectionDelay keeps a fetch that only waits for a disk or a core from inspecting the holders.
	minInspectionDelay = 100 * time.Millisecond
)

type state uint8

const (
	stateBackoff state = iota // Waits for retryAt.
	stateLocate
	stateDelegate
	stateSearch
	stateHead
	stateGather
	stateVerify
	stateInspect // The round has failed, and waits for the inspection.
	stateDone
)

// Machine is the protocol of one fetch. Its inputs are resetGoal, addWaiter, finishFetch and the methods that begin with
// "apply", and advanceState follows each of them. It allocates nothing once it has been used, unless a source fails.
type Machine struct {
	driver driver
	progress

	// These keep their memory from one fetch to the next.
	plan          plan
	shards        shardSet
	firstShards   shardSet               // Those that failed verification, while shards collects all.
	excludedNodes []clustermap.NodeIndex // They have sent wrong bytes or a refusal in this round.
	nodes         []clustermap.NodeIndex // Scratch space for a list of sources.
	indexes       []int                  // Scratch space for plan.selectSources.
	chunkRequest  wire.ReadChunksRequest
	shardRequest  wire.ReadShardsRequest
	answer        Answer // Complete in stateDone. Its Route is the current one at all times.
}

// progress is the part of a Machine that is zero at the start of a fetch. A time of 0 means never.
type progress struct {
	goal       Goal
	startedAt  time.Duration
	roundCount int
	retryAt    time.Duration
	failAt     time.Duration // See Goal.Timeout.
	// extraShardBytes counts what was requested from other regions beyond a rebuild's minimum.
	extraShardBytes int64
	diskTime        time.Duration // See recordDiskTime.
	isInspecting    bool          // An inspection can outlast its round.
	isColdStart     bool          // A gateway has asked its gate to admit the view.
	headOutcome     headOutcome
	roundProgress

	state          state
	stateStartedAt time.Duration
	sentCount      int           // The requests of this state.
	repeatReadsAt  time.Duration // See addViewer.
	// isPlanned is false until the state has its reservation and its sources.
	isPlanned, isAwaitingGrant       bool
	hasTicket                        bool // Between driver.ReserveBytes and driver.ReleaseBytes.
	isTicketRefusable, isTicketBatch bool

	// The input and the output of verifyBytes.
	verifiedState state
	verifiedIndex int // The source of the chunks, unless verifiedState is stateGather.
	verifyErr     error
	wrongShards   []erasure.BadShard
}

// roundProgress is the part of a Machine that is zero at the start of a round.
type roundProgress struct {
	round
	slots  []clustermap.Slot // Of the video's group.
	width  int
	region int

	lastErr     error
	isCommitted bool  // A resolver's source has the commit marker and no replica.
	gatherErr   error // Set once stateGather has failed.

	hasParent, isRedirected bool
	parent                  clustermap.NodeIndex
	wasRefused              bool // refusingResolver has refused, so every further request is a hedge.
	refusingResolver        clustermap.NodeIndex

	inspectAt, refreshAt time.Duration
	isRefreshing         bool
}

func (machine *Machine) resetGoal(now time.Duration, goal *Goal) {
	machine.progress = progress{goal: *goal, startedAt: now}
	if machine.isRefusable() {
		machine.enforceTimeout()
	}
	span := machine.answer.Span
	machine.answer = Answer{Route: goal.Route}
	machine.answer.Span.Chunks = span.Chunks[:0]
	machine.answer.Span.Owners = span.Owners[:0]
}

// asksDisks reports whether the fetch uses the states of a resolver.
func (machine *Machine) asksDisks() bool {
	return machine.goal.Role == RoleResolver || machine.goal.IsProbe
}

// advanceState does what is due at now. It must run again at checkAt, unless that is 0.
func (machine *Machine) advanceState(now time.Duration) (checkAt time.Duration) {
	for machine.state != stateVerify && machine.state != stateDone {
		switch {
		case isDue(machine.failAt, now):
			machine.expireFetch(now)
		case isDue(machine.repeatReadsAt, now):
			machine.shards.releaseShards()
			machine.enterState(now, machine.state)
		case machine.state == stateBackoff && now < machine.retryAt:
			return selectEarlier(machine.retryAt, machine.failAt)
		case machine.state == stateBackoff:
			machine.startRound(now)
		case machine.state == stateInspect:
			return machine.failAt
		case machine.isAwaitingGrant:
			return machine.runSideTasks(now)
		case !machine.isPlanned:
			machine.planState(now)
		default:
			if checkDelay := machine.askSources(now); checkDelay > 0 {
				return selectEarlier(selectEarlier(now+checkDelay, machine.repeatReadsAt), machine.runSideTasks(now))
			}
			machine.leaveExhaustedState(now)
		}
	}
	return 0
}

func isDue(dueAt, now time.Duration) bool { return dueAt != 0 && now >= dueAt }

func selectEarlier(first, second time.Duration) time.Duration {
	if first == 0 || second != 0 && second < first {
		return second
	}
	return first
}

// runSideTasks starts the calls that deliver no bytes, and returns when the next of them, or failAt, is due.
func (machine *Machine) runSideTasks(now time.Duration) (checkAt time.Duration) {
	if isDue(machine.inspectAt, now) {
		machine.startInspection()
	}
	if isDue(machine.refreshAt, now) {
		machine.refreshRoute()
	}
	return selectEarlier(machine.failAt, selectEarlier(machine.inspectAt, machine.refreshAt))
}

func (machine *Machine) startRound(now time.Duration) {
	current, err := machine.driver.BeginRound()
	if err != nil {
		machine.finishFetch(now, err)
		return
	}
	machine.roundCount++
	machine.roundProgress = roundProgress{round: current, lastErr: wire.ErrFailed}
	machine.excludedNodes = machine.excludedNodes[:0]
	if current.codec == nil && machine.goal.Role == RoleGateway {
		machine.retryRound(now, errUnknownGroup)
		return
	}
	if current.codec == nil {
		machine.finishFetch(now, wire.ErrStale)
		return
	}
	machine.slots = current.clusterMap.Groups[machine.getGroup()].Slots
	machine.width = len(machine.slots) / clustermap.RegionCount
	machine.region = current.clusterMap.Nodes[current.self].Region
	route := &machine.answer.Route
	switch {
	case machine.asksDisks() && (machine.goal.Request.IsCommitted || route.IsCommitted):
		machine.enterColdState(now)
	case machine.asksDisks():
		machine.scheduleInspection(now)
		machine.enterState(now, stateLocate)
	case machine.goal.Role == RoleGateway && now < route.expiresAt:
		machine.enterState(now, stateDelegate)
	default:
		machine.forgetRoute()
		machine.enterState(now, stateLocate)
	}
}

func (machine *Machine) getGroup() uint32 { return machine.goal.Request.Range.ID.GetGroup() }

// enterState abandons the calls of the current state, which may be next itself, and reserves what next needs.
func (machine *Machine) enterState(now time.Duration, next state) {
	if machine.isPlanned && machine.state != stateDelegate && !machine.isBatchRead() && machine.plan.isComplete() {
		machine.reportLateSources(now)
	}
	machine.driver.AbandonCalls()
	machine.isRefreshing = false
	machine.repeatReadsAt = 0
	machine.state = next
	machine.isPlanned = false
	machine.isAwaitingGrant = false
	isCold := next == stateHead || next == stateGather
	switch {
	case next == stateLocate && !machine.asksDisks() && machine.goal.Role != RoleLocator: // A locator gets no chunk.
		machine.isAwaitingGrant = !machine.driver.ReserveMemory(queueReplica)
	case next == stateDelegate && machine.isBatchRead():
		machine.isAwaitingGrant = !machine.driver.ReserveMemory(queueBatchResolver)
	case next == stateDelegate && machine.isRouteCold():
		machine.isAwaitingGrant = !machine.driver.ReserveMemory(queueColdResolver)
	case next == stateDelegate:
		machine.isAwaitingGrant = !machine.driver.ReserveMemory(queueHotResolver)
	case next == stateGather && !machine.hasTicket && machine.startBacklogRefresh():
		machine.state = stateBackoff
		machine.retryAt = now + backlogRefreshDelay
	case isCold && !machine.hasTicket && machine.lacksDiskTime():
		machine.driver.CountDiskRefusal()
		machine.finishFetch(now, wire.ErrOverloaded)
	// For a client, a video with replicas is new or hot, and so its search goes ahead of every rebuild.
	case (isCold || next == stateSearch && machine.isBackground()) && !machine.hasTicket:
		machine.hasTicket = true
		machine.isTicketRefusable, machine.isTicketBatch = machine.isRefusable(), machine.isBatchRead()
		machine.isAwaitingGrant = !machine.driver.ReserveBytes(machine.describeOperation())
	}
}

func (machine *Machine) reportLateSources(now time.Duration) {
	for index := range machine.plan.sources {
		asked := &machine.plan.sources[index]
		if asked.state == sourcePending && !asked.isParent && machine.plan.isLate(now, asked) {
			machine.driver.RecordResponse(asked.node, true)
		}
	}
}

func (machine *Machine) isBackground() bool {
	return machine.goal.Request.Priority == wire.PriorityBackground
}

func (machine *Machine) isRefusable() bool { return machine.goal.Request.Priority == wire.PriorityNew }

// applyGrant ends the wait for a reservation. err is its refusal.
func (machine *Machine) applyGrant(now time.Duration, err error) {
	machine.isAwaitingGrant = false
	if err == nil {
		return
	}
	// A waiter has joined since the refusal.
	if machine.isTicketRefusable && !machine.isRefusable() || machine.isTicketBatch && !machine.isBatchRead() {
		machine.releaseTicket(err)
		machine.enterState(now, machine.state)
		return
	}
	machine.finishFetch(now, err)
}

func (machine *Machine) releaseTicket(err error) {
	if machine.hasTicket {
		machine.hasTicket = false
		machine.driver.ReleaseBytes(err)
	}
}

func (machine *Machine) planState(now time.Duration) {
	machine.isPlanned = true
	machine.stateStartedAt = now
	machine.sentCount = 0
	machine.plan = plan{
		sources: machine.plan.sources[:0], requiredCount: 1, failedHealth: health.Unresponsive,
		localNode: machine.self, localRegion: machine.region,
	}
	switch machine.state {
	case stateLocate:
		machine.planLocate()
	case stateDelegate:
		machine.planDelegate()
		machine.scheduleInspection(now)
	case stateSearch:
		machine.planSearch()
	case stateHead:
		machine.planHead()
	default:
		machine.planGather()
	}
}

// askSources sends the requests that the hedge rule calls for. checkDelay is 0 if no source is left.
func (machine *Machine) askSources(now time.Duration) (checkDelay time.Duration) {
	machine.indexes, checkDelay = machine.plan.selectSources(now, machine.driver, machine.indexes[:0])
	if checkDelay > 0 && machine.needsBackups(now) {
		machine.addBackups()
		machine.indexes, checkDelay = machine.plan.selectSources(now, machine.driver, machine.indexes)
	}
	for _, index := range machine.indexes {
		switch machine.state {
		case stateGather:
			machine.requestShards(index)
		case stateHead:
			machine.requestHead(index)
		default:
			machine.requestChunks(now, index)
		}
		machine.sentCount++
	}
	machine.shards.isBatched = false // A hedge leaves at once.
	if machine.state == stateHead && machine.shouldLeaveHeads(now) {
		return 0
	}
	return checkDelay
}

// receiveParts is plan.receiveParts, with the records that a reply changes.
func (machine *Machine) receiveParts(now time.Duration, index int, parts clustermap.SlotSet) (needsDecision bool) {
	replied := &machine.plan.sources[index]
	if parts != 0 && replied.isCharged {
		machine.driver.RefundRetry()
	}
	// A resolver and a parent wait for other nodes, so a late reply is not their fault.
	if parts != 0 && machine.state != stateDelegate && !replied.isParent && !machine.isTimed() && !machine.isBatchRead() {
		machine.driver.RecordResponse(replied.node, machine.plan.isLate(now, replied))
	}
	return machine.plan.receiveParts(now, index, parts)
}

// leaveExhaustedState follows a state that has no source left.
//
// A resolver gathers once: as soon as the stripe is known to be committed, or else after the last replica source. After
// a failure it asks all replica sources again. Replicas are released only after the stripe is committed, so a move
// between tiers cannot hide both.
func (machine *Machine) leaveExhaustedState(now time.Duration) {
	hasGathered := machine.gatherErr != nil
	switch {
	case machine.state == stateHead:
		machine.leaveHeads(now)
	case machine.state == stateGather:
		machine.endGather(now)
	case machine.state == stateDelegate && machine.wasRefused:
		machine.finishFetch(now, wire.ErrOverloaded)
	case machine.state == stateDelegate:
		machine.failRound(now, machine.lastErr)
	case !machine.asksDisks():
		machine.followRoute(now)
	case machine.state == stateLocate && (hasGathered || !machine.isCommitted):
		machine.enterState(now, stateSearch)
	case hasGathered:
		machine.failRound(now, machine.gatherErr)
	default:
		machine.releaseTicket(machine.lastErr)
		machine.enterColdState(now)
	}
}

// mayBeAbsent reports whether the fetch should check that the video exists. A gateway would otherwise try every
// resolver, each of which asks every holder, until its timeout blames an overload.
func (machine *Machine) mayBeAbsent() bool {
	return machine.goal.Role == RoleGateway && !machine.answer.Route.IsCommitted
}

// scheduleInspection leaves the two round trips in which a video that another region has is normally found.
func (machine *Machine) scheduleInspection(now time.Duration) {
	if machine.mayBeAbsent() {
		machine.inspectAt = now + max(2*machine.driver.GetCrossRegionRoundTrip(machine.getGroup()), minInspectionDelay)
	}
}

func (machine *Machine) startInspection() {
	machine.inspectAt = 0
	if !machine.isInspecting {
		machine.isInspecting = true
		machine.driver.StartInspection()
	}
}

// applyInspection takes the result of isAbsent.
func (machine *Machine) applyInspection(now time.Duration, isAbsent bool) {
	machine.isInspecting = false
	if isAbsent && machine.state != stateVerify {
		machine.finishFetch(now, errAbsent)
	} else if machine.state == stateInspect {
		machine.retryRound(now, machine.lastErr)
	}
}

func (machine *Machine) failRound(now time.Duration, err error) {
	machine.releaseTicket(err)
	if !machine.mayBeAbsent() {
		machine.retryRound(now, err)
		return
	}
	machine.lastErr = err
	machine.enterState(now, stateInspect)
	machine.startInspection()
}

// retryRound is the retry rule. A gateway repeats its round under a fresh map, which outlasts a restart, a move or a
// failover.
func (machine *Machine) retryRound(now time.Duration, err error) {
	if machine.goal.Role != RoleGateway {
		machine.finishFetch(now, err)
		return
	}
	machine.forgetRoute()
	machine.lastErr = fmt.Errorf("no source has the video's bytes: attemptCount=%d: %w", machine.roundCount, err)
	if machine.roundCount == maxRoundCount {
		machine.finishFetch(now, machine.lastErr)
		return
	}
	delay := FirstRetryDelay
	for range machine.roundCount - 1 {
		delay *= 3
	}
	machine.retryAt = now + delay
	machine.enforceTimeout()
	machine.enterState(now, stateBackoff)
}

func (machine *Machine) enforceTimeout() {
	if machine.goal.Timeout > 0 {
		machine.failAt = machine.startedAt + machine.goal.Timeout
	}
}

// getRemainingTime returns how much longer a new read waits, or 0 for a fetch without a deadline.
func (machine *Machine) getRemainingTime(now time.Duration) time.Duration {
	if !machine.isRefusable() {
		return 0
	}
	return max(machine.startedAt+machine.goal.Timeout-now, 0)
}

func (machine *Machine) expireFetch(now time.Duration) {
	if machine.state == stateBackoff {
		machine.finishFetch(now, machine.lastErr)
	} else {
		machine.finishFetch(now, ErrStartTimeout)
	}
}

// finishFetch completes the answer. The driver also calls it to cancel a fetch, outside stateVerify.
func (machine *Machine) finishFetch(now time.Duration, err error) {
	machine.enterState(now, stateDone)
	machine.releaseTicket(err)
	machine.shards.releaseShards()
	machine.firstShards.releaseShards()
	machine.answer.Err = err
}

// addWaiter raises the goal to that of another request which waits for the fetch.
func (machine *Machine) addWaiter(now time.Duration, priority wire.Priority, isHot bool) {
	request := &machine.goal.Request
	if !machine.asksDisks() {
		machine.scheduleRefresh(now)
	} else if isHot {
		request.IsHot = true
		request.Priority = wire.PriorityStarted
	}
	if priority == wire.PriorityStarted {
		request.Priority = priority
	}
}

func isRefusal(err error) bool { return errors.Is(err, wire.ErrOverloaded) }
