package simulation

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// longRetention does not end during a run.
	longRetention = 24 * time.Hour
	// maxShortRetention is below maxClockOffset, and below the duration of many faults.
	maxShortRetention = 12 * time.Second
	maxClockOffset    = 40 * time.Second
	changeCount       = 24
	changedVideoCount = 3
)

var (
	blockChange   = visibility.Change{Operation: visibility.Block}
	unblockChange = visibility.Change{Operation: visibility.Unblock}
	restoreChange = visibility.Change{Operation: visibility.Restore}
)

func newDeleteChange(retention time.Duration) visibility.Change {
	return visibility.Change{Operation: visibility.Delete, Retention: retention}
}

// startChange records that a client has sent change, and returns the function that records its end.
func (cluster *cluster) startChange(gateway *node, subject *video, change visibility.Change) (endChange func(error)) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	request := visibilityhistory.Request{
		Operation: visibilityhistory.Operation(change.Operation.String()), Start: cluster.getElapsed(), End: visibilityhistory.Never,
	}
	request.EarliestExpiry = request.Start
	if !cluster.hasWrongClocksEverywhere {
		request.EarliestExpiry += change.Retention - 2*time.Millisecond // A record has whole milliseconds.
	}
	index := len(subject.changes)
	subject.changes, subject.longestRetention = append(subject.changes, request), max(subject.longestRetention, change.Retention)
	cluster.traceLocked(subject, "%s starts %+v", gateway.name, change)
	return func(err error) {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		request.End, request.IsAcknowledged = cluster.getElapsed(), err == nil
		subject.changes[index] = request
		cluster.traceLocked(subject, "%s ends operation=%s: err=%v", gateway.name, request.Operation, err)
		switch {
		case err == nil:
			cluster.checkAcknowledgedChangeLocked(subject, request)
		case errors.Is(err, videoid.ErrDeleted):
			cluster.observeErasureLocked(subject, "a change of visibility reported a live video as deleted")
		case errors.Is(err, visibility.ErrSuperseded) && !subject.changes.HasStarted(request.Operation.GetOpposite(), request.End):
			cluster.failLocked(subject, "the precondition of operation=%s failed without an opposite request", request.Operation)
		}
	}
}

func (cluster *cluster) sendChange(gateway *node, subject *video, change visibility.Change) error {
	return cluster.runOperation("visibility "+change.Operation.String(), gateway, func(running *process) error {
		return running.dataPath.ChangeVisibility(running.ctx, []videoid.ID{subject.id}, change)[0].Err
	})
}

// changeVisibility sends a request, and subjects its outcome to the oracle.
func (cluster *cluster) changeVisibility(gateway *node, subject *video, change visibility.Change) error {
	endChange := cluster.startChange(gateway, subject, change)
	err := cluster.sendChange(gateway, subject, change)
	endChange(err)
	return err
}

// addPrecondition returns change with the ballot that a client reads through gateway.
func (cluster *cluster) addPrecondition(gateway *node, subject *video, change visibility.Change) (visibility.Change, error) {
	err := cluster.runOperation("read of a ballot", gateway, func(running *process) error {
		outcome := running.dataPath.ReadVisibility(running.ctx, []videoid.ID{subject.id})[0]
		change.HasPrecondition, change.ReadBallot = true, outcome.Record.AcceptedBallot
		return outcome.Err
	})
	return change, err
}

// abandonChange is a request that waits in the socket of a paused gateway while its client gives up. resume runs it.
func (cluster *cluster) abandonChange(gateway *node, subject *video, change visibility.Change) (resume func()) {
	cluster.startChange(gateway, subject, change)(errGatewayStopped)
	return func() {
		if errors.Is(cluster.sendChange(gateway, subject, change), visibility.ErrSuperseded) {
			cluster.countEvent("superseded late request")
		}
	}
}

// setClockOffset changes the wall clocks of targets, also of their later processes.
func (cluster *cluster) setClockOffset(offset time.Duration, targets ...*node) {
	for _, target := range targets {
		target.clockOffset.Store(int64(offset))
	}
}

// runVisibilityClients changes a few videos beside the schedule's actions. Its generator is its own, so a seed has the
// same faults with and without it.
func (schedule *schedule) runVisibilityClients() {
	random := rand.New(rand.NewPCG(schedule.seed, 2))
	var wrongClocks []*node
	switch random.IntN(3) {
	case 0:
		wrongClocks = schedule.listRegionNodes(random.IntN(clustermap.RegionCount))
	case 1:
		wrongClocks = schedule.listNodes()
		schedule.withLock(func() { schedule.hasWrongClocksEverywhere = true })
	}
	for _, target := range wrongClocks {
		schedule.countEvent("clock offset")
		schedule.setClockOffset(drawDuration(random, 2*maxClockOffset)-maxClockOffset, target)
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	for range changeCount {
		clientRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		clients.Go(func() { schedule.runChange(clientRandom) })
		// Some requests overlap.
		time.Sleep(drawDuration(random, 4*time.Second>>(5*random.IntN(2))))
	}
}

// runChange reads the video through one gateway before and after a request, which leaves it a cached copy or a refusal.
func (schedule *schedule) runChange(random *rand.Rand) {
	var videos []*video
	schedule.withLock(func() {
		for _, subject := range schedule.acknowledged {
			if len(videos) < changedVideoCount && (!subject.isDeleteRequested || random.IntN(16) == 0) {
				videos = append(videos, subject)
			}
		}
	})
	if len(videos) == 0 {
		return
	}
	subject, gateway, reader := chooseElement(random, videos), schedule.chooseNode(random), schedule.chooseNode(random)
	change := chooseElement(random, []visibility.Change{
		blockChange, unblockChange, restoreChange, restoreChange, newDeleteChange(time.Millisecond + drawDuration(random, maxShortRetention)),
	})
	schedule.readOnce(reader, subject)
	if conditional, err := schedule.addPrecondition(reader, subject, change); err == nil && random.IntN(4) > 0 {
		change = conditional
	}
	if change.HasPrecondition && random.IntN(3) == 0 {
		resume := schedule.abandonChange(schedule.chooseNode(random), subject, change)
		defer resume()
	}
	if random.IntN(4) == 0 {
		schedule.disturbVotes(random)
	}
	_ = schedule.changeVisibility(gateway, subject, change) // The oracle checks every outcome.
	time.Sleep(deletionDelay + time.Millisecond)
	schedule.readOnce(reader, subject)
}

// disturbVotes briefly fails or delays one phase on about half of the nodes, which leaves promises and values on a few candidates.
func (schedule *schedule) disturbVotes(random *rand.Rand) {
	fault := &stepFault{
		method:     uint8(chooseElement(random, []wire.Method[wire.VisibilityRecords, wire.VisibilityVotes]{wire.PrepareVisibility, wire.AcceptVisibility})),
		isResponse: random.IntN(3) == 0, nodeMask: random.Uint64(), endsAt: time.Now().Add(drawDuration(random, 2*time.Second)),
		delay: chooseElement(random, []time.Duration{0, drawDuration(random, deletionDelay)}),
	}
	schedule.withLock(func() { schedule.stepFaults = append(schedule.stepFaults, fault) })
}
