package loadgen

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// sender sends and records one scheduled request. It is reused with its timer and its function values, so
// a read allocates nothing: under a backlog, the page faults of a growing heap would add to the lag.
type sender struct {
	*run
	request      arrival
	operation    operation
	sendFunction func() // sendRequest, bound once
}

func (r *run) prepareSender(request arrival) *sender {
	s, isReused := r.senders.Get().(*sender)
	if !isReused {
		s = &sender{run: r}
		s.sendFunction, s.operation.onDone = s.sendRequest, s.recordOutcome
	}
	s.request = request
	return s
}

func (s *sender) getScheduledTime() time.Duration { return s.startTime + s.request.offset }

func (s *sender) sendRequest() {
	request, o := &s.request, &s.operation
	if request.retryCount == 0 {
		request.lag = s.client.getElapsed() - s.getScheduledTime()
		if s.Workload.HasRetryBudget {
			s.retries.CountOperation()
		}
	}
	*o = operation{
		client: s.client, region: s.client.regions[request.regionIndex], video: request.video, play: request.play,
		isUpload: request.kind == KindUpload, isRange: request.isPrefix || request.prefixBytes > 0, canHedge: !s.Workload.HasRetries,
		isViral:  request.subset == KindViral || request.subset == KindViralStart,
		deadline: s.client.createdAt.Add(s.getScheduledTime() + s.timeout), onDone: o.onDone, watchdog: o.watchdog,
	}
	o.isTraced = s.traceSampling > 0 && rand.IntN(s.traceSampling) == 0
	if isRealSize := s.Library.Size == SizeReal; s.Workload.HasRetries && (!isRealSize || !o.isUpload) {
		o.deadline = time.Now().Add(attemptTimeout)
		if isRealSize {
			o.bodyTimeout = s.timeout
		}
	}
	if request.play != nil {
		if <-request.play.page.ready; request.play.page.err != nil {
			s.finishRequest(measurement{lag: request.lag, err: request.play.page.err})
			return
		}
		if s.Workload.IsCapped && !request.isView {
			request.prefixBytes = request.play.prefetchBytes
		}
	}
	switch {
	case request.retryCount > 0:
	case o.isUpload:
		o.video = &Video{Index: sectionUpload | rand.Uint64()>>8}
	case request.isRecent:
		o.video = cmp.Or(s.recentUploads.drawVideo(), request.video)
	case request.subset == KindHot && s.victim.Load().hasReplica(o.region.name, o.video):
		request.subset = KindHeld
	}
	if request.isPrefix {
		o.lengthBytes = s.client.content.GetSizeBytes(o.video.Index) / prefixDivisor
	} else if o.isRange {
		o.lengthBytes = min(s.client.content.GetSizeBytes(o.video.Index), request.prefixBytes)
	}
	if s.Workload.HasRetryBudget && !o.isUpload && !o.tryStartView(request.retryCount > 0) {
		s.recordOutcome(videoid.ID{}, errThrottled)
		s.senders.Put(s)
	} else if isReusable := o.execute(); isReusable {
		s.senders.Put(s)
	}
}

func (s *sender) recordOutcome(id videoid.ID, err error) {
	o := &s.operation
	if s.Workload.HasRetryBudget {
		o.finishThrottledView(err)
	}
	if s.Workload.HasRetries && s.request.retryCount < maxPlayerRetryCount && shouldRetry(err) {
		if delay, isAllowed := s.reserveRetry(s.request.retryCount, err); isAllowed {
			s.request.video = o.video
			s.scheduleRetry(s.request, delay)
			return
		}
	}
	if o.isUpload && err == nil {
		s.recentUploads.addVideo(&Video{o.video.Index, id})
	}
	latency := time.Duration(o.responseTime.Load()) - s.getScheduledTime()
	outcome := measurement{latency, s.request.lag, o.lengthBytes, err, o.tracedAttempt.Load().splitLatency(s.getScheduledTime(), latency), o.isHedged}
	if s.request.isView {
		outcome = s.finishView(s.request, o, outcome)
	}
	s.finishRequest(outcome)
}

func (s *sender) finishRequest(outcome measurement) {
	if outcome.err != nil {
		outcome.latency = s.client.getElapsed() - s.getScheduledTime()
	}
	s.recorder.recordRequest(s.request, outcome)
	s.request.play.endRead()
	s.inFlightCount.Add(-1)
	s.inFlight.Done()
}
