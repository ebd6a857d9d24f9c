package fetch

import (
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// ticketTask takes the gate's decision on a ticket that has waited.
type ticketTask Fetch

// ReserveBytes implements driver.
func (fetch *Fetch) ReserveBytes(operation admission.Operation) (isGranted bool) {
	options := &fetch.fetcher.options
	request := &fetch.machine.goal.Request
	fetch.ticket = admission.Ticket{
		Class: admission.GetClass(request), Operation: operation, Loop: fetch.loop, Task: (*ticketTask)(fetch),
	}
	fetch.grantedAt = fetch.loop.GetTime()
	fetch.isTicketQueued = !options.Gate.ReserveBytes(&fetch.ticket)
	return !fetch.isTicketQueued
}

// RunOnLoop implements eventloop.Task.
func (task *ticketTask) RunOnLoop(loop *eventloop.Loop) {
	fetch := (*Fetch)(task)
	fetch.isTicketQueued = false
	fetch.grantedAt = loop.GetTime()
	fetch.runEventStep(func() {
		if machine := &fetch.machine; machine.state != stateDone {
			machine.applyGrant(loop.GetTime(), fetch.ticket.Err)
			if machine.state == stateDone && !machine.isBackground() && machine.goal.Request.Range.Count > 0 {
				fetch.fetcher.shedCount.Inc()
			}
		}
		fetch.advanceMachine()
	})
}

func (fetch *Fetch) raiseTicket() {
	if fetch.isTicketQueued {
		request := &fetch.machine.goal.Request
		fetch.fetcher.options.Gate.RaiseClass(&fetch.ticket, admission.GetClass(request))
	}
}

// ReleaseBytes implements driver.
func (fetch *Fetch) ReleaseBytes(err error) {
	fetch.fetcher.options.Gate.ReleaseBytes(&fetch.ticket, fetch.loop.GetTime()-fetch.grantedAt-fetch.machine.diskTime, err)
}

// TrySpendRetry implements driver.
func (fetch *Fetch) TrySpendRetry() bool { return fetch.fetcher.options.Gate.TrySpendRetry() }

// LacksCores implements driver.
func (fetch *Fetch) LacksCores() bool {
	gate := fetch.fetcher.options.Gate
	return gate.IsRefusing(workclass.Upload) || gate.IsOverloaded()
}

// RefundRetry implements driver.
func (fetch *Fetch) RefundRetry() { fetch.fetcher.options.Gate.RefundRetry() }

// ReserveMemory implements driver.
func (fetch *Fetch) ReserveMemory(queue memoryQueue) (isGranted bool) {
	budget := &fetch.fetcher.budgets[queue]
	answer := &fetch.machine.answer
	if answer.Reservation.budget == budget {
		return true
	}
	fetch.releaseMemory()
	chunkBytes := fetch.machine.goal.Request.Range.ID.GetChunkBytes(0)
	answer.Reservation, fetch.memoryWait = budget.reserveMemory(fetch, int64(chunkBytes))
	return fetch.memoryWait == nil
}

func (fetch *Fetch) handleMemoryGrant(reservation Reservation) {
	fetch.memoryWait = nil
	fetch.machine.answer.Reservation = reservation
	if fetch.machine.state != stateDone {
		fetch.runEventStep(func() {
			fetch.machine.applyGrant(fetch.loop.GetTime(), nil)
			fetch.advanceMachine()
		})
	}
}

func (fetch *Fetch) releaseMemory() {
	if fetch.memoryWait != nil {
		fetch.memoryWait.cancelWait()
		fetch.memoryWait = nil
	}
	fetch.machine.answer.Reservation.Release()
}
