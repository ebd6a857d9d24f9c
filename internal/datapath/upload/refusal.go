package upload

import (
	"context"
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A refusal promises that nothing is published. That holds until the gateway sends the ID, and again once the
// tombstone is stored. In between, the outcome is unknown.

const (
	// promisedRefusalDelay is the documented time from the end of a body to its refusal.
	promisedRefusalDelay = 5 * time.Second
	// maxRefusalDelay is how long after the end of its body a failed upload waits for its candidates or its tombstones.
	maxRefusalDelay = 4500 * time.Millisecond
	// spareCandidateDelay exceeds the usual round trip between regions. A longer round trip only costs three more pings.
	spareCandidateDelay = 150 * time.Millisecond
)

// ErrOutcomeUnknown reports a failed upload that may be stored. It must not reach the client as a refusal.
var ErrOutcomeUnknown = errors.New("the video may be stored until this node reaches its holders")

// checkCandidates precedes the issue of an ID, so that an earlier fault gives a refusal and no unknown outcome. It pings
// the candidates, unless enough targets have just staged the chunks.
func (transfer *transfer) checkCandidates() error {
	transfer.mutex.Lock()
	staged := transfer.machine.active &^ transfer.machine.skipped
	transfer.mutex.Unlock()
	// If the group has changed during a slow upload, makeDurable may succeed with its new candidates.
	if transfer.isDurable(staged) || !transfer.uploader.Network.GetView().IsUnchangedSince(transfer.group, transfer.view.Epoch) {
		return nil
	}
	// As in phaseStoring, a candidate has reconnectionTimeout to reconnect, and a disconnect stops no timely upload.
	timeout := reconnectionTimeout
	if elapsed := time.Since(transfer.source.readAt); elapsed < promisedRefusalDelay { // On a full link, the appends alone take longer.
		timeout = min(timeout, maxRefusalDelay-elapsed)
	}
	for startedAt := time.Now(); ; time.Sleep(pollInterval) {
		failures, isDurable := transfer.pingCandidates()
		if isDurable {
			return nil
		}
		if time.Since(startedAt) >= timeout {
			transfer.applyEvent(func(time.Time) { transfer.machine.failures = failures })
			return transfer.getFailures().WrapError(transfer.view.Map, ErrNotDurable)
		}
	}
}

// pingCandidates reports whether the candidates that answer, and have a writable volume, are durable. It returns the
// others with the transfer's failures. It asks those that are no targets only after a failure or spareCandidateDelay.
func (transfer *transfer) pingCandidates() (failures peer.Failures, isDurable bool) {
	view, failures := transfer.view, transfer.getFailures()
	var expected, asked, answered clustermap.SlotSet
	for slot := range view.GetCandidateSlots(transfer.group).All() {
		node := transfer.getNode(slot)
		if _, hasFailed := failures[node]; !hasFailed || view.IsResponsive(node) {
			expected = expected.With(slot)
		}
	}
	outcomes := make(chan outcome, expected.Count())
	askSlots := func(slots clustermap.SlotSet) {
		for slot := range (slots &^ asked).All() {
			transfer.startDiskCheck(slot, outcomes)
		}
		asked |= slots
	}
	askSlots(expected & transfer.targets)
	spareTimer := time.NewTimer(spareCandidateDelay)
	defer spareTimer.Stop()
	for !transfer.isDurable(answered) && transfer.isDurable(expected) {
		if len(failures) > 0 {
			askSlots(expected)
		}
		select {
		case <-spareTimer.C:
			askSlots(expected)
		case received := <-outcomes:
			if received.status == wire.StatusOK {
				answered = answered.With(received.slot)
			} else {
				expected = expected.Without(received.slot)
				failures.SetStatus(transfer.getNode(received.slot), received.status)
			}
		}
	}
	failures.AddUnresponsive(view, transfer.group, view.GetCandidateSlots(transfer.group)&^answered)
	return failures, transfer.isDurable(answered)
}

func (chosen destination) startDiskCheck(slot int, outcomes chan<- outcome) {
	request, options := &wire.PingRequest{ChecksDisks: true}, peer.Options{Timeout: minWriteTimeout}
	peer.Start(chosen.view, chosen.getNode(slot), wire.Ping, request, options, func(response *wire.PingResponse, err error) {
		if err != nil {
			outcomes <- outcome{slot, peer.GetCallStatus(err)}
		} else {
			outcomes <- outcome{slot, response.DiskStatus}
		}
	})
}

// confirmRefusal reports whether the candidates that store the tombstone of id by deadline are durable. A candidate
// whose disk is too full for a tombstone counts too, because it had no space for the video.
func confirmRefusal(view peer.View, id videoid.ID, deadline time.Time) bool {
	// abortUpload has already waited abortWaitTimeout, and a second such wait could exceed the 5 s of a refusal.
	ctx, cancel := context.WithTimeout(context.Background(), max(time.Until(deadline), abortWaitTimeout/2))
	defer cancel()
	confirmed, expected := clustermap.SlotSet(0), view.GetCandidateSlots(id.GetGroup())
	for target, status := range peer.WriteFlags(ctx, view, wire.PutTombstones, []videoid.ID{id}, peer.Options{Timeout: minWriteTimeout}) {
		if status == wire.StatusOK || status == wire.StatusDiskFull {
			confirmed = confirmed.With(target.Slot)
		} else {
			expected = expected.Without(target.Slot)
		}
		if view.AreReplicasDurable(id.GetGroup(), confirmed) || !view.AreReplicasDurable(id.GetGroup(), expected) {
			break
		}
	}
	return view.AreReplicasDurable(id.GetGroup(), confirmed)
}
