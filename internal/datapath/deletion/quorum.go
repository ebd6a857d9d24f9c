package deletion

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/repair"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// quorumRead decides the lookup of some videos of one group. It does no I/O, and reads no clock.
//
// A read quorum is a set of synced candidates, under one version of the group, whose complement is within the fault
// budget. It intersects every set that makes a tombstone durable. The read first asks the smallest one that it can expect
// to answer, which is normally this region's three candidates and one more. If those fall short, it asks all others.
//
// The previous holder of a moving slot drops a tombstone once the current candidates have it. If it were asked after
// them, the read could miss that tombstone on both sides. So its answer counts only if it precedes their requests.
type quorumRead struct {
	clusterMap *clustermap.Map
	group      uint32
	// candidates has the current and the previous holders of the candidate slots, in the order of preference.
	candidates []candidateRequest
	summaries  map[clustermap.NodeIndex]wire.Summary // Of the candidates that have answered for every video.
	isDeleted  []bool                                // By video.
	// records has the highest answer for each video. Unlike a tombstone, a hidden one decides nothing, because another
	// candidate may have a later one.
	records               []visibility.Record
	isMapStale            bool
	hasAskedCurrentHolder bool
	isRegional            bool // See restrictToRegion.
	hasSkippedCandidate   bool

	isDecided bool
	// verdict is the status of each video for which no tombstone was reported. See getStatus.
	verdict wire.Status
}

type candidateRequest struct {
	node              clustermap.NodeIndex
	isPrevious        bool // The node holds no candidate slot at present.
	isOutOfOrder      bool // It is a previous holder that has answered after a current one was asked.
	isSent, isPending bool
}

// newQuorumRead starts a read from region. seed spreads the requests over the remote candidates.
func newQuorumRead(clusterMap *clustermap.Map, group uint32, videoCount, region, seed int) *quorumRead {
	read := &quorumRead{
		clusterMap: clusterMap, group: group,
		summaries: map[clustermap.NodeIndex]wire.Summary{}, isDeleted: make([]bool, videoCount),
		records: make([]visibility.Record, videoCount),
	}
	localSlots := slices.Collect((clusterMap.GetCandidateSlots(group) & clusterMap.GetRegionSlots(group, region)).All())
	remoteSlots := slices.Collect((clusterMap.GetCandidateSlots(group) &^ clusterMap.GetRegionSlots(group, region)).All())
	firstRemoteIndex := seed % len(remoteSlots)
	for _, slot := range slices.Concat(localSlots, remoteSlots[firstRemoteIndex:], remoteSlots[:firstRemoteIndex]) {
		holders := clusterMap.Groups[group].Slots[slot]
		for _, node := range []clustermap.NodeIndex{holders.Previous, holders.Node} {
			if node != clustermap.NoNode && read.findCandidate(node) == nil {
				currentSlot, isHolder := clusterMap.FindSlot(group, node)
				isPrevious := !isHolder || !clusterMap.GetCandidateSlots(group).Has(currentSlot)
				read.candidates = append(read.candidates, candidateRequest{node: node, isPrevious: isPrevious})
			}
		}
	}
	return read
}

func (read *quorumRead) findCandidate(node clustermap.NodeIndex) *candidateRequest {
	for index := range read.candidates {
		if read.candidates[index].node == node {
			return &read.candidates[index]
		}
	}
	return nil
}

// restrictToRegion precedes the first advance. StatusUnreachable then needs the answer of every candidate of region.
func (read *quorumRead) restrictToRegion(region int, isSkipped func(clustermap.NodeIndex) bool) {
	read.isRegional = true
	read.candidates = slices.DeleteFunc(read.candidates, func(candidate candidateRequest) bool {
		return read.clusterMap.Nodes[candidate.node].Region != region
	})
	localCount := len(read.candidates)
	read.candidates = slices.DeleteFunc(read.candidates, func(candidate candidateRequest) bool { return isSkipped(candidate.node) })
	read.hasSkippedCandidate = len(read.candidates) < localCount
}

// recordReply takes the answers of node, one per video, or nil if its call has failed.
func (read *quorumRead) recordReply(node clustermap.NodeIndex, answers []wire.TombstoneAnswer) {
	candidate := read.findCandidate(node)
	candidate.isPending = false
	hasAnswered := len(answers) > 0
	candidate.isOutOfOrder = hasAnswered && candidate.isPrevious && read.hasAskedCurrentHolder
	summary := wire.Summary{IsSynced: !candidate.isOutOfOrder, HasAllVolumes: !candidate.isOutOfOrder}
	for index, answer := range answers {
		if answer.Visibility != nil { // Guard: IsolationReadsRegionRecords.
			read.records[index] = visibility.MergeRecords(read.records[index], *answer.Visibility)
		}
		switch answer.Status {
		case wire.StatusOK:
			summary.IsSynced = summary.IsSynced && answer.IsSynced
			summary.HasAllVolumes = summary.HasAllVolumes && answer.HasAllVolumes
		case wire.StatusDeleted:
			read.isDeleted[index] = true
		case wire.StatusStale:
			read.isMapStale = true
		default:
			hasAnswered = false
		}
	}
	if hasAnswered {
		read.summaries[node] = summary
	}
}

// advance sets isDecided, or returns the further nodes to ask. isOverdue says that the first replies should have arrived.
func (read *quorumRead) advance(getHealth func(clustermap.NodeIndex) health.State, isOverdue bool) []clustermap.NodeIndex {
	switch {
	case read.isDecided:
		return nil
	case read.isMapStale || !slices.Contains(read.isDeleted, false):
		read.decide(wire.StatusStale)
		return nil
	case repair.HasTombstoneQuorum(read.clusterMap, read.group, read.summaries):
		read.decide(wire.StatusOK)
		return nil
	}
	nodes := read.selectNodes(getHealth, isOverdue)
	if !slices.ContainsFunc(read.candidates, func(candidate candidateRequest) bool { return candidate.isPending }) {
		read.decide(read.classifyFailure(getHealth))
	}
	return nodes
}

func (read *quorumRead) decide(verdict wire.Status) {
	read.isDecided = true
	read.verdict = verdict
}

// selectNodes starts requests until the expected answers make a quorum, and starts all if they cannot.
func (read *quorumRead) selectNodes(getHealth func(clustermap.NodeIndex) health.State, isOverdue bool) (nodes []clustermap.NodeIndex) {
	startRequest := func(candidate *candidateRequest) {
		if !candidate.isSent {
			candidate.isSent = true
			candidate.isPending = true
			read.hasAskedCurrentHolder = read.hasAskedCurrentHolder || !candidate.isPrevious
			nodes = append(nodes, candidate.node)
		}
	}
	awaitsPreviousHolder := false
	for index := range read.candidates {
		if candidate := &read.candidates[index]; candidate.isPrevious {
			startRequest(candidate)
			awaitsPreviousHolder = awaitsPreviousHolder || candidate.isPending && getHealth(candidate.node) == health.Responsive
		}
	}
	if awaitsPreviousHolder && !isOverdue && !read.hasAskedCurrentHolder {
		return nodes
	}
	expectedSummaries := map[clustermap.NodeIndex]wire.Summary{}
	for index := range read.candidates {
		candidate := &read.candidates[index]
		if summary, hasAnswered := read.summaries[candidate.node]; hasAnswered {
			expectedSummaries[candidate.node] = summary
		} else if !isOverdue && getHealth(candidate.node) == health.Responsive && (candidate.isPending || !candidate.isSent) {
			startRequest(candidate)
			expectedSummaries[candidate.node] = wire.Summary{IsSynced: !candidate.isPrevious}
		}
		if repair.HasTombstoneQuorum(read.clusterMap, read.group, expectedSummaries) {
			return nodes
		}
	}
	for index := range read.candidates {
		startRequest(&read.candidates[index])
	}
	return nodes
}

// classifyFailure judges a read that has ended without a quorum. A candidate is lost if it answers that it is unsynced, or
// if it answers no ping. One whose call has only timed out or failed may be busy, and may have the tombstone.
func (read *quorumRead) classifyFailure(getHealth func(clustermap.NodeIndex) health.State) wire.Status {
	if read.isRegional && (read.hasSkippedCandidate || len(read.summaries) < len(read.candidates)) {
		return wire.StatusFailed
	}
	for _, candidate := range read.candidates {
		_, hasAnswered := read.summaries[candidate.node]
		if candidate.isOutOfOrder || !hasAnswered && getHealth(candidate.node) != health.Down {
			return wire.StatusFailed
		}
	}
	return wire.StatusUnreachable
}

// getStatus returns the outcome for the video at index:
//   - StatusDeleted: a candidate has its tombstone.
//   - StatusOK: a read quorum has none.
//   - StatusUnreachable: no reachable candidate has one, and the lost ones exceed the fault budget.
//   - Any other status is no evidence. So is that of an undecided read.
func (read *quorumRead) getStatus(index int) wire.Status {
	if read.isDeleted[index] {
		return wire.StatusDeleted
	}
	return read.verdict
}
