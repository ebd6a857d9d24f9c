package latency

import (
	"cmp"
	"time"
)

const (
	// SlowResponseDelay is the age at which a request is hedged although its source is working on it. It is the latency
	// target of a cold read: a shorter delay would duplicate cold reads that make normal progress.
	SlowResponseDelay = 200 * time.Millisecond
	// maxSilenceDelay leaves a request to a hung source time for its hedge, however slow the typical source is.
	maxSilenceDelay = time.Second
	// interimMargin, plus the typical latency, is the time after which a working source sends an interim response.
	interimMargin = 4 * time.Millisecond
	// lostHedgeUseCount is the charge for a hedge that did not answer first.
	lostHedgeUseCount = 10
	// A check that is late by more than 1/maxLagDivisor of the wait shows that the caller itself was stalled.
	maxLagDivisor = 4
)

// The bursts cover the requests that are waiting for a machine when it stops. Many slow responses mean an overload, to
// which their hedges would add.
var (
	silenceLimit = BudgetLimit{BurstCount: 256, RequestsPerUse: 20, RefillInterval: 20 * time.Millisecond}
	hedgeLimits  = [hedgeCauseCount]BudgetLimit{
		causeSilence:      silenceLimit,
		causeSlowResponse: {BurstCount: 256, RequestsPerUse: 200, RefillInterval: 20 * time.Millisecond},
	}
)

// hedgeCause selects a budget. Hedges of slow responses often lose, because both wait for one rebuild, and that must not
// stop those of silent sources.
type hedgeCause uint8

const (
	causeSilence hedgeCause = iota
	causeSlowResponse
	hedgeCauseCount
)

// GetInterimDelay returns the time after which a source that is still working on a request should say so.
func (model *Model) GetInterimDelay() time.Duration {
	return min(interimMargin+model.GetTypicalLatency(), SlowResponseDelay).Truncate(time.Millisecond)
}

// Watch decides when one request is hedged. Unlike the other types, it is not safe for concurrent use.
type Watch struct {
	choice        Choice
	index         int
	fixedDelay    time.Duration
	sentAt, dueAt time.Duration
	cause         hedgeCause
}

// StartWatch takes a request to the source at index, and returns the time until the first call of CheckHedge. If fixedDelay
// is positive, the request is hedged at that age, whatever its source does.
func (choice Choice) StartWatch(index int, fixedDelay, now time.Duration) (watch Watch, delay time.Duration) {
	model := choice.Sources[index].model
	for cause := range model.hedgeBudgets {
		model.hedgeBudgets[cause].RecordRequest(hedgeLimits[cause], now)
	}
	model.probeBudget.RecordRequest(silenceLimit, now)
	watch = Watch{choice: choice, index: index, fixedDelay: fixedDelay, sentAt: now}
	delay = cmp.Or(fixedDelay, model.getSilenceDelay())
	watch.dueAt = now + delay
	return watch, delay
}

// getSilenceDelay is the time without any response after which a request is hedged.
func (model *Model) getSilenceDelay() time.Duration {
	if model.GetTypicalLatency() == 0 {
		return SlowResponseDelay
	}
	return min(model.getLateLimit(), maxSilenceDelay)
}

// CheckHedge takes a request that has no final response yet. It returns the index of the source that must get the hedge
// now, or else NoIndex and the time until the next call. isProcessing says that the request has had an interim response.
//
// A request is hedged if its source is silent, or after SlowResponseDelay. It is not hedged while the caller may be at
// fault: if this call is late, or if no other source is expected to answer sooner.
func (watch *Watch) CheckHedge(isProcessing bool, now time.Duration) (hedgeIndex int, delay time.Duration) {
	source, age := watch.choice.Sources[watch.index], now-watch.sentAt
	model := source.model
	silenceDelay := model.getSilenceDelay()
	slowDelay := cmp.Or(watch.fixedDelay, max(SlowResponseDelay, silenceDelay))
	silence := watch.measureSilence(isProcessing, silenceDelay, now)
	isSilent := silence >= silenceDelay
	waitTime := age
	watch.cause, delay = causeSlowResponse, max(silenceDelay, age)
	if isSilent {
		watch.cause, waitTime = causeSilence, silence
	}
	switch {
	case model.shareLag(now-watch.dueAt, silenceDelay/2, now)*maxLagDivisor > waitTime: // The response may have arrived, and be unread.
		delay = silenceDelay / 2
	case isSilent || age >= slowDelay:
		hedgeIndex = watch.choice.Select(watch.index, now)
		if hedgeIndex != watch.index && watch.choice.Sources[hedgeIndex].PredictLatency(now) <= waitTime/2 &&
			model.hedgeBudgets[watch.cause].TryUse(hedgeLimits[watch.cause], now) {
			return hedgeIndex, 0
		}
	case silence >= silenceDelay/2: // A shorter one is the usual gap between two responses.
		delay = min(max(silenceDelay-silence, silenceDelay/4), slowDelay-age)
	default:
		delay = min(delay, slowDelay-age)
	}
	watch.dueAt = now + delay
	return NoIndex, delay
}

// measureSilence returns the time for which the source has owed a response.
func (watch *Watch) measureSilence(isProcessing bool, silenceDelay, now time.Duration) time.Duration {
	source := watch.choice.Sources[watch.index]
	switch {
	case watch.fixedDelay > 0:
		return 0
	case !source.model.hasInterimResponses.Load():
		return source.probeSilence(silenceDelay, now)
	case isProcessing:
		return source.GetSilence(now) // Other requests show whether it has stopped since.
	}
	return now - watch.sentAt
}

// shareLag returns the longest lag of the checks of the last period. A check can be on time just after a stall that others have seen.
func (model *Model) shareLag(lag, period, now time.Duration) time.Duration {
	if recentLag := time.Duration(model.lagNanoseconds.Load()); recentLag >= lag && model.laggedAt.getAge(now, never) < period {
		return recentLag
	}
	model.lagNanoseconds.Store(int64(lag))
	model.laggedAt.setTime(now)
	return lag
}

// probeSilence replaces interim responses. It returns the age of the source's unanswered probe, and starts one after silenceDelay.
func (source *Source) probeSilence(silenceDelay, now time.Duration) time.Duration {
	silence := source.GetSilence(now)
	if probeAge := source.probedAt.getAge(now, never); probeAge <= silence {
		return probeAge
	}
	if silence >= silenceDelay && source.probe != nil && source.model.probeBudget.TryUse(silenceLimit, now) {
		source.probedAt.setTime(now)
		source.probe()
	}
	return 0
}

// IsDuplicate reports whether the original source will probably still serve the request, so that the hedge must not count
// as a view. One that has answered nothing lately may never do so, and new callers would keep asking it first.
func (watch *Watch) IsDuplicate(now time.Duration) bool {
	return watch.choice.Sources[watch.index].HasRespondedWithin(time.Minute, now)
}

// RecordOutcome takes the end of a race. A hedge that loses uses up the budget ten times as fast. One that wins makes the
// time so far a sample of the original source, whose response the caller may never see.
func (watch *Watch) RecordOutcome(hasHedgeWon bool, now time.Duration) {
	source, age := watch.choice.Sources[watch.index], now-watch.sentAt
	if !hasHedgeWon {
		source.model.hedgeBudgets[watch.cause].chargeUses(lostHedgeUseCount-1, hedgeLimits[watch.cause], now)
		return
	}
	source.addSample(age, now)
	if watch.cause == causeSilence { // The age of a cold read includes the hedge's rebuild, which is not the source's fault.
		source.own.addLoss(min(age, 2*source.model.getLateLimit()))
		source.machine.addLoss(min(age, 2*source.model.getLateLimit()))
	}
}
