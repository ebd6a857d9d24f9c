package deletion

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A node does not rely on announcements. Each pullInterval it confirms that it has every deletion: it pulls
// what a node of another region has logged since the previous confirmation. That source counts if it has just
// been confirmed itself, or the two regions have enough logs (regional.go), and if its log reaches back far enough.
// If the logs are too short, the node has a gap. If no other region answers, it catches up when one does.
//
// Each response also carries its source's map epoch, which tells a removed node of its removal.

const (
	// pullInterval leaves time for a few pulls within deliveryDeadline.
	pullInterval = time.Second
	// deliveryDeadline is the time in which a deletion reaches every connected node.
	deliveryDeadline = 5 * time.Second
	// maxConfirmationAge is how long after a confirmation a node can confirm others.
	maxConfirmationAge = 3 * pullInterval
	// maxPullDuration bounds how late a source may have handled a pull that confirms.
	maxPullDuration = 10 * time.Second
	// pullMargin extends a pull into the past: a source may have logged a deletion up to deliveryDeadline before the previous source did.
	pullMargin = deliveryDeadline + maxPullDuration
	// reconnectionDelay is how long after a cut a gap waits for the sources that reconnect later than a short one.
	reconnectionDelay = 1500 * time.Millisecond
)

// coverage is the interval of time whose deletions a node's log has.
type coverage struct{ since, until time.Time }

// sourceReport describes the log of a node of another region.
type sourceReport struct {
	completeSince time.Time
	// uncertainty is the duration of a late pull, by which completeSince may be too late. It is zero for any other pull.
	uncertainty   time.Duration
	isBehind      bool
	regionalSince []time.Time // The source's regionalLogs.completeSince.
}

// sourceCursor is a position in the log of a source.
type sourceCursor struct {
	position  uint64
	skippedAt time.Time // When position last passed deletions that this node did not get.
	// As of pulledAt, this node had every deletion that the source logged after completeSince.
	completeSince, pulledAt time.Time
	// sourceConfirmedAt is at most the end of the source's own coverage as of that pull. It is zero if the source was behind.
	sourceConfirmedAt time.Time
	// extraMargin extends both pullMargin and maxPullDuration for the pull that repeats a late one.
	extraMargin time.Duration
}

// confirmer is the state of runConfirmations.
type confirmer struct {
	*Feed
	senderEpoch    clustermap.Epoch
	senders        []clustermap.NodeIndex
	pullCount      int
	budget         callBudget
	cursors        map[clustermap.NodeIndex]sourceCursor
	disconnectedAt time.Time                          // When this node last lacked an answer from another region.
	answeredAt     time.Time                          // Zero until another region has answered this process.
	resumedAt      time.Time                          // When this process last resumed from a pause.
	silentAt       map[clustermap.NodeIndex]time.Time // When each sender in this region last missed a pull.
	isGapPending   bool                               // A log was too short, and no source has confirmed since.
	wasRefused     bool                               // A source has refused this process in the current confirmation.
	wasSuperseded  bool                               // One in another region has, with rpc.ErrSuperseded.
}

// runConfirmations confirms the log each pullInterval, and when a peer recovers, until ctx ends.
func (feed *Feed) runConfirmations(ctx context.Context) {
	state := confirmer{Feed: feed, cursors: map[clustermap.NodeIndex]sourceCursor{}, silentAt: map[clustermap.NodeIndex]time.Time{}}
	state.budget = newCallBudget()
	idleSince := time.Now()
	for timeout := time.Duration(0); feed.pullTrigger.Wait(ctx, timeout); timeout = computeTimeUntilTick(pullInterval) {
		state.detectPause(idleSince.Add(pullInterval))
		if view := feed.Network.GetView(); view.Nodes[view.Self].State != clustermap.StateRemoved {
			state.confirmLog(ctx, view)
		}
		idleSince = time.Now()
	}
}

// computeTimeUntilTick returns the time until the next multiple of interval on the wall clock.
func computeTimeUntilTick(interval time.Duration) time.Duration {
	return time.Until(time.Now().Truncate(interval).Add(interval))
}

func (state *confirmer) confirmLog(ctx context.Context, view peer.View) {
	if state.senderEpoch != view.Epoch {
		state.senderEpoch, state.senders = view.Epoch, listSenders(view.Map, view.Self)
	}
	startedAt, confirmedAt := time.Now(), state.getCoverage().until
	if startedAt.Sub(state.answeredAt) > maxConfirmationAge {
		state.disconnectedAt = startedAt
	}
	// After a cut between all regions every node is behind. By deliveryDeadline they have exchanged what they know.
	hasCaughtUp := startedAt.Sub(state.disconnectedAt) >= deliveryDeadline && !state.isGapPending
	ownMissingCount := countMissingLogs(nil, confirmedAt)
	isTooShort := func(report sourceReport) bool { return report.completeSince.After(confirmedAt) }
	provesGap := func(report sourceReport) bool { return report.completeSince.Sub(confirmedAt) > report.uncertainty }
	confirms := func(report sourceReport) bool {
		hasTwoRegions := ownMissingCount+countMissingLogs(report.regionalSince, confirmedAt) <= maxMissingLogCount
		return !isTooShort(report) && (!report.isBehind || hasCaughtUp || hasTwoRegions)
	}

	state.wasRefused, state.wasSuperseded = false, false
	reports := state.pullDeletions(ctx, view, state.selectNextSender(view), confirmedAt)
	if !slices.ContainsFunc(reports, confirms) {
		substitutes := state.listSubstitutes(view)
		// An isolated node keeps its regional logs current for the end of the cut, and its budget full.
		isIsolated := !reachesOtherRegion(view, slices.Concat(state.senders, substitutes))
		pullFromAll := func(sources []clustermap.NodeIndex) []sourceReport {
			if !isIsolated {
				state.budget.chargeCalls(countResponsiveNodes(view, sources))
			}
			return state.pullDeletions(ctx, view, sources, confirmedAt)
		}
		// The verdict on a gap needs every sender, so it does not wait for the budget.
		if isIsolated || state.budget.hasTokens() || state.isGapPending || len(reports) > 0 && isTooShort(reports[0]) {
			reports = pullFromAll(state.senders)
			ownMissingCount = countMissingLogs(state.recordRegionalLogs(view, startedAt), confirmedAt)
			if len(reports) == 0 {
				reports = pullFromAll(substitutes)
			}
		}
	}
	if len(reports) > 0 {
		state.answeredAt = time.Now()
		state.Network.SetSuperseded(false)
		state.Freshness.UpdateState((*freshness.State).RecordAdmission)
	} else {
		if state.wasRefused {
			state.handleRefusal(ctx, view)
		}
		state.monitorTrigger.Fire() // This node may be isolated.
	}
	switch {
	case slices.ContainsFunc(reports, confirms):
		state.isGapPending = false
		state.extendCoverage(startedAt)
		if state.hasHistory() {
			state.Freshness.UpdateState(func(tracked *freshness.State) { tracked.RecordCatchUp(time.Now(), startedAt) })
		}
	case state.isGapPending || slices.ContainsFunc(reports, provesGap): // A complete log that is behind may have been cut off with this node.
		state.isGapPending = ownMissingCount <= maxMissingLogCount && time.Since(state.disconnectedAt) < reconnectionDelay
		if !state.isGapPending {
			state.handleGap(findEarliestStart(reports))
		}
	}
}

// findEarliestStart returns the time from which on the sources have supplied every deletion.
func findEarliestStart(reports []sourceReport) time.Time {
	earliest := time.Now()
	for _, report := range reports {
		if !report.isBehind && report.completeSince.Before(earliest) {
			earliest = report.completeSince
		}
	}
	return earliest
}

// selectNextSender returns one responsive sender of another region, in rotation, if there is one.
// While the budget allows no pull from all substitutes, they replace unresponsive senders in that rotation.
func (state *confirmer) selectNextSender(view peer.View) []clustermap.NodeIndex {
	sources := state.senders
	if !state.budget.hasTokens() && !reachesOtherRegion(view, sources) {
		sources = state.listSubstitutes(view)
	}
	for range sources {
		state.pullCount++
		if sender := sources[state.pullCount%len(sources)]; view.Nodes[sender].Region != view.Region && view.IsResponsive(sender) {
			return []clustermap.NodeIndex{sender}
		}
	}
	return nil
}

// listSubstitutes returns the nodes of the cell that are no senders.
func (state *confirmer) listSubstitutes(view peer.View) (substitutes []clustermap.NodeIndex) {
	for region := range clustermap.RegionCount {
		substitutes = append(substitutes, view.GetCellPeers(region)...)
	}
	return slices.DeleteFunc(substitutes, func(node clustermap.NodeIndex) bool { return slices.Contains(state.senders, node) })
}

// pullDeletions applies what the responsive sources have logged, and returns the reports of those in other regions.
func (state *confirmer) pullDeletions(ctx context.Context, view peer.View, sources []clustermap.NodeIndex, confirmedAt time.Time) (reports []sourceReport) {
	sentAt := time.Now()
	age := sentAt.Sub(confirmedAt) + pullMargin
	requests := map[clustermap.NodeIndex]*wire.PullDeletionsRequest{}
	for _, source := range sources {
		if view.IsResponsive(source) {
			cursor := state.cursors[source]
			requests[source] = &wire.PullDeletionsRequest{AgeMillis: (age + cursor.extraMargin).Milliseconds(), Cursor: cursor.position}
		}
	}
	for reply := range peer.Broadcast(ctx, view, wire.PullDeletions, requests, peer.Options{Timeout: announceTimeout}) {
		if reply.Err != nil {
			state.wasRefused = state.wasRefused || errors.Is(reply.Err, rpc.ErrRefused)
			state.wasSuperseded = state.wasSuperseded || errors.Is(reply.Err, rpc.ErrSuperseded) && view.Nodes[reply.Node].Region != view.Region
			continue
		}
		pulled := reply.Response
		state.applyDeletions(&pulled.Pending)
		previous := state.cursors[reply.Node]
		// A source that handled the pull late has applied its age to a later time, and may have skipped deletions that
		// it still has. That is no gap: the next pull asks for them.
		isContiguous := pulled.Cursor-uint64(countEntries(&pulled.Pending)) == previous.position
		if duration := time.Since(sentAt); duration > maxPullDuration+previous.extraMargin && !isContiguous && !pulled.Pending.HasGap {
			previous.extraMargin = 2 * duration
			state.cursors[reply.Node] = previous
			continue
		}
		cursor := sourceCursor{position: pulled.Cursor, skippedAt: previous.skippedAt, pulledAt: sentAt}
		if pulled.Pending.HasGap {
			cursor.skippedAt = time.Now()
		}
		if cursor.completeSince = getStartTime(pulled.UptimeMillis); cursor.skippedAt.After(cursor.completeSince) {
			cursor.completeSince = cursor.skippedAt
		}
		if !pulled.IsBehind {
			cursor.sourceConfirmedAt = sentAt.Add(-time.Duration(pulled.UnconfirmedMillis) * time.Millisecond)
		}
		state.cursors[reply.Node] = cursor
		state.offerHistory(reply.Node, int(pulled.HistoryCount))
		if view.Nodes[reply.Node].Region == view.Region {
			if pulled.IsBehind && state.answeredAt.IsZero() { // A node that starts in a cut fills its cache from such holders.
				state.limitCoverage(getStartTime(pulled.UnconfirmedMillis))
			}
			continue
		}
		report := sourceReport{completeSince: cursor.completeSince, isBehind: pulled.IsBehind}
		if duration := time.Since(sentAt); duration > maxConfirmationAge && !cursor.skippedAt.After(confirmedAt) {
			report.uncertainty = duration
		}
		for _, uptimeMillis := range pulled.RegionalUptimeMillis {
			report.regionalSince = append(report.regionalSince, getStartTime(uptimeMillis))
		}
		reports = append(reports, report)
	}
	state.detectPause(sentAt.Add(announceTimeout))
	return reports
}

func (feed *Feed) getCoverage() coverage {
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	return feed.coverage
}

func (feed *Feed) extendCoverage(until time.Time) {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if until.After(feed.coverage.until) {
		feed.coverage.until = until
	}
}

func (feed *Feed) limitCoverage(until time.Time) {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if until.Before(feed.coverage.until) {
		feed.coverage.until = until
	}
}

// handleGap makes all data stale and the node behind, because the log may lack deletions from before completeSince.
func (feed *Feed) handleGap(completeSince time.Time) {
	feed.mutex.Lock()
	feed.coverage = coverage{since: completeSince, until: time.Now()}
	feed.resetHistoryLocked()
	feed.mutex.Unlock()
	feed.Freshness.UpdateState(func(state *freshness.State) { state.RecordBacklog(time.Now()) })
	feed.MarkDataStale()
	feed.monitorTrigger.Fire()
}

func (feed *Feed) handlePullDeletions(_ context.Context, _ peer.Origin, request *wire.PullDeletionsRequest) (*wire.PulledDeletions, error) {
	feed.mutex.RLock()
	defer feed.mutex.RUnlock()
	response := &wire.PulledDeletions{
		UptimeMillis:         time.Since(feed.coverage.since).Milliseconds(),
		IsBehind:             time.Since(feed.coverage.until) > maxConfirmationAge,
		HistoryCount:         uint32(feed.countHistoryLocked()),
		RegionalUptimeMillis: feed.regionalLogs.listUptimeMillis(),
		UnconfirmedMillis:    time.Since(feed.coverage.until).Milliseconds(),
	}
	if request.IsForHistory {
		response.Pending = feed.listHistoryLocked()
		return response, nil
	}
	cursor := feed.log.findCursor(time.Duration(request.AgeMillis) * time.Millisecond)
	if request.Cursor <= feed.log.getEnd() {
		cursor = max(cursor, request.Cursor)
	}
	response.Pending, response.Cursor = feed.log.buildAnnouncement(cursor, maxBacklog)
	return response, nil
}
