// Package admission decides which work a node starts, so that overload queues or refuses it before it has cost
// anything, instead of slowing hot reads and timing out half done.
//
// The decisions are state machines without I/O, which take the time as an argument. Gate adds the lock, the clock
// and the delivery of decisions.
package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Gate is the admission controller of one node. It is safe for concurrent use, and never blocks.
type Gate struct {
	coreGate
	memoryGate
	retryBudget
	clients clientTable

	mutex sync.Mutex
	// Popular videos have their own window, so that they wait for no cold one. So do batch reads, so that no viewer
	// waits for them.
	coldWindow, hotWindow, batchWindow window
	isTimerSet                         bool // For the expiry of a queued ticket.
}

// NewGate returns a Gate with no work in progress.
func NewGate() *Gate {
	gate := &Gate{coreGate: coreGate{origin: time.Now()}, coldWindow: newWindow(), hotWindow: newWindow(), batchWindow: newWindow()}
	gate.batchWindow.precedingWindow = &gate.coldWindow
	gate.views.limiter.processorCount = runtime.GOMAXPROCS(0)
	gate.isSaturated = func() bool { return false }
	for _, class := range []workclass.Class{workclass.Hot, workclass.Started, workclass.Upload, workclass.Batch} {
		gate.pacers[class] = NewPacer(class, gate.getViewersDelay)
	}
	return gate
}

// ReserveBytes asks for the bytes of ticket.Operation. If it returns false, ticket.Task runs later, also after an
// immediate refusal, for which ticket.Err is wire.ErrOverloaded.
func (gate *Gate) ReserveBytes(ticket *Ticket) (isGranted bool) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	ticket.Err = nil
	return gate.addTicketLocked(ticket, time.Now())
}

// RaiseClass moves a waiting ticket to class, if that has a higher priority. It ignores any other ticket.
func (gate *Gate) RaiseClass(ticket *Ticket, class workclass.Class) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if ticket.state != ticketQueued || class >= ticket.Class {
		return
	}
	ticket.window.setState(ticket, ticketIdle)
	ticket.Class = class
	ticket.Operation.Priority = wire.PriorityStarted
	if class == workclass.NewCold {
		ticket.Operation.Priority = wire.PriorityNew
	} else {
		ticket.Operation.FollowingBytes = 0
	}
	isGranted := gate.addTicketLocked(ticket, time.Now())
	if isGranted {
		deliverDecision(ticket, nil)
	}
}

// ReleaseBytes ends the operation of a granted ticket, which took latency since its grant and ended with err. For a
// waiting ticket it ends the wait, and Task still runs, with context.Canceled. It ignores any other ticket.
func (gate *Gate) ReleaseBytes(ticket *Ticket, latency time.Duration, err error) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	switch ticket.state {
	case ticketQueued:
		ticket.window.setState(ticket, ticketIdle)
		deliverDecision(ticket, context.Canceled)
	case ticketGranted:
		now := time.Now()
		operation := ticket.Operation
		if ticket.Class != workclass.Batch {
			operation.TargetLatency += gate.getCoreWaitAllowance(operation, now.Sub(gate.origin))
		}
		ticket.window.recordLatency(operation, latency, err, now)
		ticket.window.setState(ticket, ticketIdle)
		deliverDecisions(ticket.window, now)
	}
}

// getCoreWaitAllowance returns the time that operation may have waited for cores, to which a smaller window would only
// add its queue. For a small operation that includes the cores of peers, which have viewers whenever this node has.
func (gate *Gate) getCoreWaitAllowance(operation Operation, now time.Duration) time.Duration {
	switch {
	case gate.stall.isActive(now):
		return stallAllowance
	case operation.SizeBytes <= videoid.SmallBytes && gate.viewers.isActive(now):
		return peerStallAllowance
	}
	return 0
}

// HasRoom reports whether a client's operation would be granted at once, after others of precedingBytes.
func (gate *Gate) HasRoom(class workclass.Class, precedingBytes int64) bool {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	window := gate.selectWindow(class)
	return window.getClientBytes()+precedingBytes < window.getLimitBytes()
}

// IsCongested reports whether operations of class wait, or many recent ones were slow. A hedge would add to the cause.
func (gate *Gate) IsCongested(class workclass.Class) bool {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return gate.selectWindow(class).isCongested(time.Now())
}

func (gate *Gate) selectWindow(class workclass.Class) *window {
	switch {
	case class <= workclass.Hot:
		return &gate.hotWindow
	case class == workclass.Batch:
		return &gate.batchWindow
	}
	return &gate.coldWindow
}

// addTicketLocked delivers a refusal, but leaves a grant to its caller.
func (gate *Gate) addTicketLocked(ticket *Ticket, now time.Time) (isGranted bool) {
	gate.selectWindow(ticket.Class).addTicket(ticket, now, ticket.Class == workclass.NewCold && gate.IsOverloaded())
	switch ticket.state {
	case ticketGranted:
		return true
	case ticketQueued:
		gate.setTimerLocked(now)
	default:
		deliverDecision(ticket, wire.ErrOverloaded)
	}
	return false
}

// setTimerLocked keeps one timer for the earliest expiry. All tickets have one timeout, so a later one never precedes it.
// Only a new read expires, and the window of popular videos has none.
func (gate *Gate) setTimerLocked(now time.Time) {
	expiresAt, exists := gate.coldWindow.getExpiry()
	if batchExpiresAt, batchExists := gate.batchWindow.getExpiry(); batchExists && (!exists || batchExpiresAt.Before(expiresAt)) {
		expiresAt, exists = batchExpiresAt, true
	}
	if exists && !gate.isTimerSet {
		gate.isTimerSet = true
		time.AfterFunc(expiresAt.Sub(now), gate.expireTickets)
	}
}

func (gate *Gate) expireTickets() {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	now := time.Now()
	gate.isTimerSet = false
	deliverDecisions(&gate.coldWindow, now)
	deliverDecisions(&gate.batchWindow, now)
	gate.setTimerLocked(now)
}

func deliverDecisions(window *window, now time.Time) {
	for ticket := window.decideNextTicket(now); ticket != nil; ticket = window.decideNextTicket(now) {
		if ticket.state == ticketGranted {
			deliverDecision(ticket, nil)
		} else {
			deliverDecision(ticket, wire.ErrOverloaded)
		}
	}
}

// deliverDecision returns ticket to its owner, who may reuse it at once.
func deliverDecision(ticket *Ticket, err error) {
	ticket.Err = err
	ticket.Loop.Post(ticket.Task)
}
