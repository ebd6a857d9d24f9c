package fetch

import (
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// A batch read's rebuild signals congestion after batchQueueingDelay, long before that of a viewer does. Its bytes
	// get time besides, at batchBytesPerSecond.
	batchQueueingDelay  = 60 * time.Millisecond
	batchBytesPerSecond = 100 << 20
)

func (machine *Machine) isBatchRead() bool { return machine.goal.Request.IsBatch }

func (machine *Machine) getJobClass() workclass.Class {
	isCold := machine.isRouteCold() || machine.verifiedState == stateGather || machine.verifiedState == stateHead
	return admission.GetJobClass(&machine.goal.Request, isCold)
}

// getDiskPriority returns the priority of the fetch's reads of shards.
func (machine *Machine) getDiskPriority() wire.Priority {
	if machine.isBatchRead() {
		return wire.PriorityBackground
	}
	return machine.goal.Request.Priority
}

func computeBatchLatency(sizeBytes int64, roundTrip time.Duration) time.Duration {
	return roundTrip + batchQueueingDelay + time.Duration(sizeBytes)*time.Second/batchBytesPerSecond
}

// admitColdView reports whether a gateway's fetch may ask a resolver. A refusal here has cost one call, to a candidate.
func (machine *Machine) admitColdView() bool {
	request := &machine.goal.Request
	if !machine.isRefusable() || !machine.isRouteCold() || request.Range.Count == 0 || machine.isColdStart {
		return true
	}
	machine.isColdStart = !request.IsBatch
	return machine.driver.AdmitColdView(admission.GetClass(request))
}

// AdmitColdView implements driver.
func (fetch *Fetch) AdmitColdView(class workclass.Class) bool {
	return fetch.fetcher.options.Gate.AdmitColdView(class)
}

// recordViewOutcome follows the end of a fetch. A timeout is no refusal, because a fault may have caused it.
func (fetch *Fetch) recordViewOutcome() {
	machine, gate := &fetch.machine, fetch.fetcher.options.Gate
	if !fetch.isForViewer {
		return
	}
	gate.AddViewerFetches(-1)
	switch err := machine.answer.Err; {
	case !machine.isColdStart && err == nil && machine.isRefusable() && !machine.isRouteCold():
		gate.RecordHotMiss()
	case !machine.isColdStart:
	case isRefusal(err) && !errors.Is(err, ErrStartTimeout):
		gate.RecordRefusedView()
	case err == nil:
		gate.RecordColdStart(fetch.loop.GetTime() - machine.startedAt - fetch.GetCrossRegionRoundTrip(machine.getGroup()))
	}
}

// addViewer ends the batch class of a fetch for which a viewer waits too. It reports whether advanceState must follow.
func (machine *Machine) addViewer(now time.Duration) (needsAdvance bool) {
	wasBatch := machine.isBatchRead()
	machine.goal.Request.IsBatch = false
	switch chunkRange := &machine.goal.Request.Range; {
	case wasBatch && machine.state == stateDelegate:
		machine.enterState(now, stateDelegate) // The repeated request joins the resolver's flight, and raises that too.
	case wasBatch && machine.isPlanned && (machine.state == stateHead || machine.state == stateGather && chunkRange.Count == 1):
		// Queued disk reads keep their class, so late ones are repeated. A longer rebuild would cost the links too much.
		roundTrip := machine.driver.GetCrossRegionRoundTrip(machine.getGroup())
		machine.repeatReadsAt = machine.stateStartedAt + computeBatchLatency(chunkRange.GetSizeBytes(), roundTrip)
	default:
		return false
	}
	return true
}
