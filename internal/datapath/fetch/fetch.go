package fetch

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Fetch is the driver of one Machine. It belongs to the loop that started it, and is valid until its answer.
// calls.go has its calls, and reserve.go its admission.
type Fetch struct {
	peer.View // That of the current round.

	fetcher   *Fetcher
	loop      *eventloop.Loop // nil while the fetch is pooled.
	receiver  Receiver
	machine   Machine
	timer     eventloop.Timer
	ticket    admission.Ticket
	grantedAt time.Duration

	// Calls, inspections and memory waits are detached when the machine ends. The answer waits for these two.
	isVerifying, isTicketQueued bool
	isForViewer                 bool // The gate counts the fetch.
	isCanceled                  bool
	// hasJobPanicked belongs to the verification job. A fetch that has panicked is never pooled.
	hasPanicked, hasJobPanicked bool

	calls          []*call // The outstanding calls of the current state.
	abandonedCalls []*call // To be canceled at the end of this step.
	inspection     *inspection
	memoryWait     *memoryWait
}

// A Fetch is several tasks, each of which needs a type of its own.
type (
	timerTask       Fetch
	answerTask      Fetch
	verificationJob Fetch
)

func newFetch(fetcher *Fetcher) *Fetch {
	fetch := &Fetch{fetcher: fetcher}
	fetch.machine.driver = fetch
	fetch.timer.Task = (*timerTask)(fetch)
	return fetch
}

// AddWaiter implements Handle.
func (fetch *Fetch) AddWaiter(priority wire.Priority, isHot bool) {
	if fetch.machine.state == stateDone {
		return
	}
	fetch.runCallerStep(func() {
		previousRefreshAt := fetch.machine.refreshAt
		fetch.machine.addWaiter(fetch.loop.GetTime(), priority, isHot)
		needsAdvance := fetch.machine.addViewer(fetch.loop.GetTime())
		fetch.raiseTicket()
		if needsAdvance {
			fetch.advanceMachine()
		} else if fetch.machine.refreshAt != previousRefreshAt && !fetch.isVerifying {
			fetch.loop.SetTimer(&fetch.timer, fetch.loop.GetTime())
		}
	})
}

// CancelFetch implements Handle.
func (fetch *Fetch) CancelFetch() {
	if fetch.machine.state == stateDone {
		return
	}
	fetch.isCanceled = true
	fetch.runCallerStep(fetch.advanceMachine)
}

// advanceMachine follows each input of the machine, in the same step.
func (fetch *Fetch) advanceMachine() {
	machine := &fetch.machine
	now := fetch.loop.GetTime()
	if fetch.isCanceled && !fetch.isVerifying && machine.state != stateDone {
		machine.finishFetch(now, context.Canceled)
	}
	if checkAt := machine.advanceState(now); checkAt != 0 {
		fetch.loop.SetTimer(&fetch.timer, checkAt)
	} else {
		fetch.loop.StopTimer(&fetch.timer)
	}
	fetch.cancelAbandonedCalls()
	phase := readtrace.PhasePeer
	if machine.isAwaitingGrant {
		phase = readtrace.PhaseAdmission
	} else if fetch.isVerifying {
		phase = readtrace.PhaseDecode
	}
	machine.answer.Trace.EnterPhase(phase, now)
}

// runCallerStep is runStep for a method of Fetcher or Handle, inside which the receiver must not be called.
func (fetch *Fetch) runCallerStep(step func()) {
	if fetch.runStep(step) {
		fetch.loop.Post((*answerTask)(fetch))
	}
}

// runEventStep is runStep for a completion or a timer, from which the receiver may be called directly.
func (fetch *Fetch) runEventStep(step func()) {
	if fetch.runStep(step) {
		fetch.deliverAnswer()
	}
}

func (fetch *Fetch) deliverAnswer() {
	answer := &fetch.machine.answer
	if fetch.inspection != nil {
		fetch.inspection.fetch = nil
		fetch.inspection.cancel()
		fetch.inspection = nil
	}
	if answer.Err != nil {
		fetch.releaseMemory()
	}
	if fetch.machine.extraShardBytes > 0 {
		fetch.fetcher.extraShardBytes.Add(float64(fetch.machine.extraShardBytes))
	}
	if outcome := fetch.machine.headOutcome; outcome != headUnused && !fetch.machine.isBackground() {
		fetch.fetcher.headReadCounts[outcome].Inc()
	}
	fetch.recordViewOutcome()
	answer.Class = fetch.machine.getJobClass()
	source := readtrace.SourceReplica
	if answer.Route.IsCommitted || fetch.machine.verifiedState == stateGather || fetch.machine.verifiedState == stateHead {
		source = readtrace.SourceRebuild
	}
	answer.Trace.RecordSource(source)
	answer.Trace.EndPhase(fetch.loop.GetTime())
	fetch.receiver.HandleAnswer(fetch.loop, answer)
	clear(answer.Span.Chunks)
	clear(answer.Span.Owners)
	fetch.loop = nil
	fetch.receiver = nil
	if !fetch.hasPanicked {
		fetch.fetcher.fetches.Put(fetch)
	}
}

// RunOnLoop implements eventloop.Task.
func (task *timerTask) RunOnLoop(*eventloop.Loop) {
	fetch := (*Fetch)(task)
	fetch.runEventStep(fetch.advanceMachine)
}

// RunOnLoop implements eventloop.Task.
func (task *answerTask) RunOnLoop(*eventloop.Loop) { (*Fetch)(task).deliverAnswer() }

// BeginRound implements driver.
func (fetch *Fetch) BeginRound() (round, error) {
	options := &fetch.fetcher.options
	id := fetch.machine.goal.Request.Range.ID
	generation := options.Freshness.GetGeneration()
	// A later deletion removes the caller's flight. After an earlier one, that flight would move its chunks to the cache.
	if options.IsDeleted(id) {
		return round{}, videoid.ErrDeleted
	}
	// The same holds for a record that hides the video, but repair and promotions need its bytes.
	if options.Freshness.IsHidden(id) {
		generation = cache.StaleGeneration
	}
	fetch.View = options.Network.GetView()
	current := round{clusterMap: fetch.Map, self: fetch.Self, generation: generation, headLayout: options.GetHeadLayout()}
	current.hasReplica = !fetch.machine.asksDisks() && options.HasReplica(id)
	if fetch.HasGroup(id.GetGroup()) {
		current.codec = fetch.GetCodec(id.GetGroup())
	}
	return current, nil
}

// EstimateLink implements driver.
func (fetch *Fetch) EstimateLink(node clustermap.NodeIndex, sizeBytes int64) linkEstimate {
	link := fetch.GetLink(node)
	return linkEstimate{link.RoundTrip, link.PredictLatency(sizeBytes), link.GetLatencyLimit(sizeBytes)}
}

// IsLinkMeasured implements driver.
func (fetch *Fetch) IsLinkMeasured(node clustermap.NodeIndex) bool {
	return time.Since(fetch.GetLink(node).GetLastReadTime()) < health.DownTimeout
}

// RecordBeatenResolver implements driver.
func (fetch *Fetch) RecordBeatenResolver(node clustermap.NodeIndex, sentAt time.Duration) {
	fetch.fetcher.beatenResolver.Store(&call{node: node, sentAt: sentAt})
}

// GetResolverHealth implements driver.
func (fetch *Fetch) GetResolverHealth(node clustermap.NodeIndex) health.State {
	peerHealth := fetch.GetHealth(node)
	if beaten := fetch.fetcher.beatenResolver.Load(); beaten != nil && beaten.node == node {
		elapsed := fetch.loop.GetTime() - beaten.sentAt
		if elapsed < health.UnresponsiveTimeout && fetch.GetSilenceDuration(node) >= elapsed {
			return max(peerHealth, health.Suspect)
		}
	}
	return peerHealth
}

// StartInspection implements driver.
func (fetch *Fetch) StartInspection() {
	job := &inspection{fetcher: fetch.fetcher, fetch: fetch, view: fetch.View, id: fetch.machine.goal.Request.Range.ID}
	job.ctx, job.cancel = context.WithCancel(fetch.fetcher.ctx)
	fetch.inspection = job
	fetch.loop.StartJob(job, eventloop.JobLong)
}

func (fetch *Fetch) handleInspection(isAbsent bool) {
	fetch.inspection = nil
	if fetch.machine.state != stateDone {
		fetch.runEventStep(func() {
			fetch.machine.applyInspection(fetch.loop.GetTime(), isAbsent)
			fetch.advanceMachine()
		})
	}
}

// StartVerification implements driver.
func (fetch *Fetch) StartVerification() {
	fetch.isVerifying = true
	chunkRange := &fetch.machine.goal.Request.Range
	fetch.loop.RunSized((*verificationJob)(fetch), int(chunkRange.GetSizeBytes())+chunkRange.ID.GetManifestBytes(), fetch.machine.getJobClass())
}

// RunOffLoop implements eventloop.Job.
func (job *verificationJob) RunOffLoop() {
	job.hasJobPanicked = job.fetcher.runRecovering(func() { job.machine.verifyBytes(&job.fetcher.buffers) })
}

// RunOnLoop implements eventloop.Job.
func (job *verificationJob) RunOnLoop(loop *eventloop.Loop) {
	fetch := (*Fetch)(job)
	fetch.isVerifying = false
	fetch.hasPanicked = fetch.hasPanicked || fetch.hasJobPanicked
	fetch.runEventStep(func() {
		fetch.machine.applyVerification(loop.GetTime())
		fetch.advanceMachine()
	})
}

// ReportWrongReplica implements driver. Unless a gateway asks, a holder verifies its replica itself, and discards it if
// the bytes on its disk are wrong.
func (fetch *Fetch) ReportWrongReplica(node clustermap.NodeIndex) {
	request := &wire.ReadChunksRequest{Range: fetch.machine.goal.Request.Range}
	peer.Notify(fetch.View, node, wire.ReadChunks, request, fetch.machine.getDiskOptions(false))
}

// ReportWrongHead implements driver.
func (fetch *Fetch) ReportWrongHead(node clustermap.NodeIndex, slot int) {
	report := &wire.BadShardReport{ID: fetch.machine.goal.Request.Range.ID, Fragment: slot}
	peer.Notify(fetch.View, node, wire.ReportBadHead, report, peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout})
}

// ReportWrongShard implements driver.
func (fetch *Fetch) ReportWrongShard(wrong erasure.BadShard) {
	id := fetch.machine.goal.Request.Range.ID
	view := fetch.View
	logger := fetch.fetcher.options.Logger
	slots := clustermap.SlotSet(0).With(wrong.Fragment)
	if holder, exists := fetch.machine.codec.FindStartShardHolder(id, wrong.Fragment); exists && wrong.Chunk == 0 {
		slots = slots.With(holder)
	}
	report := &wire.BadShardReport{ID: id, Fragment: wrong.Fragment, Chunk: wrong.Chunk, ExpectedDigest: wrong.ExpectedDigest}
	for _, node := range view.GetHolders(id.GetGroup(), slots) {
		peer.Notify(view, node, wire.ReportBadShard, report, peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout})
	}
	go logger.Warn("fragment differs from its stripe", "video", id.GetLabel(), "fragment", wrong.Fragment)
}
