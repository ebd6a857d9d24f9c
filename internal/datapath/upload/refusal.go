package upload

import (
	"context"
	"errors"
	"slices"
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
			transfer.applyEvent(func(time.Time) {
				transfer.machine.failures = failures
				transfer.machine.parkTargets() // A successor may need their chunks.
			})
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
			transfer.startDiskCheck(slot, func(received outcome) { outcomes <- received })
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
				forgetStall(failures, transfer.getNode(received.slot))
			} else {
				expected = expected.Without(received.slot)
				failures.SetStatus(transfer.getNode(received.slot), received.status)
			}
		}
	}
	failures.AddUnresponsive(view, transfer.group, view.GetCandidateSlots(transfer.group)&^answered)
	return failures, transfer.isDurable(answered)
}

// startDiskCheck asks the holder of slot whether it has a writable volume, and gives the answer to the machine and then
// to handleOutcome.
func (transfer *transfer) startDiskCheck(slot int, handleOutcome func(outcome)) {
	request, options := &wire.PingRequest{ChecksDisks: true}, peer.Options{Timeout: minWriteTimeout}
	peer.Start(transfer.view, transfer.getNode(slot), wire.Ping, request, options, func(response *wire.PingResponse, err error) {
		received := outcome{slot: slot}
		if err != nil {
			received.status = peer.GetCallStatus(err)
		} else {
			received.status = response.DiskStatus
		}
		transfer.applyEvent(func(time.Time) { transfer.machine.handleDiskCheck(received) })
		handleOutcome(received)
	})
}

// confirmRefusal reports whether, by deadline, the candidates that store the tombstone of id are durable. Full disks can
// prevent that. It then suffices that no node which was sent the ID can have the video: each has the tombstone, or is
// too full for one and has no bytes of the video.
func confirmRefusal(view peer.View, id videoid.ID, receivers []clustermap.NodeIndex, deadline time.Time) bool {
	// abortUpload has already waited abortWaitTimeout, and a second such wait could exceed the 5 s of a refusal.
	ctx, cancel := context.WithTimeout(context.Background(), max(time.Until(deadline), abortWaitTimeout/2))
	defer cancel()
	group, options := id.GetGroup(), peer.Options{Timeout: minWriteTimeout}
	var stored, full clustermap.SlotSet
	expected := view.GetCandidateSlots(group)
	unconfirmed := map[clustermap.NodeIndex]bool{}
	for _, node := range receivers {
		unconfirmed[node] = true
	}
	fullNodes := map[clustermap.NodeIndex]*wire.IDList{}
	for target, status := range peer.WriteFlags(ctx, view, wire.PutTombstones, []videoid.ID{id}, options) {
		switch node := view.GetNode(group, target.Slot); {
		case status == wire.StatusOK:
			stored = stored.With(target.Slot)
			delete(unconfirmed, node)
		case status != wire.StatusDiskFull:
			expected = expected.Without(target.Slot)
		default:
			full = full.With(target.Slot)
			if unconfirmed[node] {
				fullNodes[node] = &wire.IDList{IDs: []videoid.ID{id}}
			}
		}
		if view.AreReplicasDurable(group, stored) {
			return true
		}
		if !view.AreReplicasDurable(group, expected) {
			return false
		}
		if !view.AreReplicasDurable(group, expected&^full) && len(fullNodes) == len(unconfirmed) {
			break // No further answer can change the result.
		}
	}
	for reply := range peer.Broadcast(ctx, view, wire.FindBytes, fullNodes, options) {
		if reply.Err == nil && slices.Equal(reply.Response.Statuses, []wire.Status{wire.StatusMissing}) {
			delete(unconfirmed, reply.Node)
		}
	}
	return len(unconfirmed) == 0
}
