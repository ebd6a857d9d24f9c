package deletion

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The deletions that a node has missed can take longer than deliveryDeadline to arrive. So a node whose confirmation is
// overdue asks its senders in other regions for samples of their logs. If a sampled deletion does not arrive within
// sampleTimeout, the node has a backlog, and serves neither its cache nor its records. A late confirmation alone
// is no such evidence: it also occurs in an isolated region, and on a congested link without any deletion.

const (
	// samplingAge is the age of a confirmation from which on a node asks for samples.
	samplingAge = 2 * pullInterval
	// sampleTimeout ends within deliveryDeadline of the last confirmation, or of a reconnection.
	sampleTimeout = 2 * time.Second
	// backlogDelay is how long after a cut a transfer of over maxSampleCount deletions waits, so that no sample queues behind it.
	backlogDelay = 750 * time.Millisecond
)

// sampledSource is what the samples of one sender have shown.
type sampledSource struct {
	missingIDs             []videoid.ID // Those of the latest sample that this node lacks.
	sampledAt, reachableAt time.Time
	isReconnected          bool // It has returned after a cut, and has not been sampled since.
	isSampling, isAhead    bool
}

// backlogDetector is the state of runBacklogDetection.
type backlogDetector struct {
	*Feed
	senderEpoch clustermap.Epoch
	senders     []clustermap.NodeIndex
	// Except after a cut, one sender is sampled per pullInterval, in rotation, so that samples add little to a congestion.
	requestedAt     time.Time
	nextSenderIndex int

	sourcesMutex sync.Mutex // Guards the fields of each of sources.
	sources      map[clustermap.NodeIndex]*sampledSource
}

// HasBacklog reports whether this node lacks overdue deletions that a reachable node has.
func (feed *Feed) HasBacklog() bool { return feed.hasBacklog.Load() }

func (feed *Feed) runBacklogDetection(ctx context.Context) {
	state := backlogDetector{Feed: feed, sources: map[clustermap.NodeIndex]*sampledSource{}}
	for interval := pullInterval; feed.sampleTrigger.Wait(ctx, computeTimeUntilTick(interval)); {
		age, hasBacklog := time.Since(feed.getCoverage().until), false
		if interval = pullInterval; age > samplingAge-resendInterval {
			interval, hasBacklog = resendInterval, state.checkSamples(feed.Network.GetView(), age)
		} else {
			clear(state.sources)
		}
		if hadBacklog := feed.hasBacklog.Swap(hasBacklog); hadBacklog || hasBacklog {
			feed.SuspendCache(hasBacklog)
		}
	}
}

// checkSamples requests samples of the given age, and reports whether a sender is ahead of this node.
func (state *backlogDetector) checkSamples(view peer.View, age time.Duration) (hasBacklog bool) {
	if state.senderEpoch != view.Epoch {
		state.senderEpoch, state.senders = view.Epoch, listRemoteSenders(view.Map, view.Self)
	}
	// A region that is isolated again serves its replicas.
	maps.DeleteFunc(state.sources, func(sender clustermap.NodeIndex, source *sampledSource) bool {
		return !view.IsResponsive(sender) && time.Since(source.reachableAt) > maxConfirmationAge
	})
	firstIndex := state.nextSenderIndex
	for offset := range state.senders {
		sender := state.senders[(firstIndex+offset)%len(state.senders)]
		if view.IsResponsive(sender) {
			if state.sources[sender] == nil {
				state.sources[sender] = &sampledSource{isReconnected: age > maxConfirmationAge}
			}
			state.sources[sender].reachableAt = time.Now()
		}
		if source := state.sources[sender]; source != nil {
			isAhead, isIdle := state.evaluateSample(source)
			if hasBacklog = hasBacklog || isAhead; isIdle && (source.isReconnected || time.Since(state.requestedAt) >= pullInterval) {
				source.isReconnected, state.requestedAt, state.nextSenderIndex = false, time.Now(), firstIndex+offset+1
				state.requestSample(view, sender, source, age)
			}
		}
	}
	return hasBacklog
}

// evaluateSample keeps a source ahead until one of its samples arrives within sampleTimeout.
func (state *backlogDetector) evaluateSample(source *sampledSource) (isAhead, isIdle bool) {
	state.sourcesMutex.Lock()
	defer state.sourcesMutex.Unlock()
	source.missingIDs = slices.DeleteFunc(source.missingIDs, state.IsDeleted)
	isComplete, isOverdue := len(source.missingIDs) == 0, time.Since(source.sampledAt) >= sampleTimeout
	if isComplete != isOverdue {
		source.isAhead = isOverdue
	}
	return source.isAhead, isComplete && !source.isSampling
}

func (state *backlogDetector) requestSample(view peer.View, sender clustermap.NodeIndex, source *sampledSource, age time.Duration) {
	state.sourcesMutex.Lock()
	source.isSampling = true
	state.sourcesMutex.Unlock()
	request := &wire.DescribeLogRequest{SampleAgeMillis: age.Milliseconds()}
	peer.Start(view, sender, wire.DescribeLog, request, peer.Options{Timeout: announceTimeout}, func(description *wire.LogDescription, err error) {
		state.sourcesMutex.Lock()
		defer state.sourcesMutex.Unlock()
		if source.isSampling = false; err == nil {
			source.missingIDs, source.sampledAt = description.SampledIDs, time.Now()
		}
	})
}
