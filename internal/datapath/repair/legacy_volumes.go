package repair

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// confirmLegacyVolumes sets HasAllVolumes in the answers of release 0.3.0 or older, which states it only in its report. A slot is so
// verified at its own node's upgrade, and does not depend on every other candidate surviving until the last one's.
func (round *summaryRound) confirmLegacyVolumes(ctx context.Context) {
	requests, hasAllVolumes := peer.BuildRequests(round.listLegacyNodes(), &wire.Empty{}), map[clustermap.NodeIndex]bool{}
	for reply := range peer.Broadcast(ctx, round.view, wire.DescribeNode, requests, peer.Options{Timeout: callTimeout}) {
		hasAllVolumes[reply.Node] = reply.Err == nil && reportsAllVolumes(reply.Response.JSON)
	}
	for _, answers := range round.answers {
		for index, source := range answers {
			answers[index].summary.HasAllVolumes = source.summary.HasAllVolumes || source.summary.IsSynced && hasAllVolumes[source.node]
		}
	}
}

// listLegacyNodes returns the nodes of release 0.3.0 or older, once for each group whose candidates have all answered.
func (round *summaryRound) listLegacyNodes() (nodes []clustermap.NodeIndex) {
	for group, answers := range round.answers {
		isSilent := func(node clustermap.NodeIndex) bool {
			return round.view.Nodes[node].State != clustermap.StateRemoved && !slices.ContainsFunc(answers, func(source answer) bool { return source.node == node })
		}
		if slices.ContainsFunc(round.view.GetHolders(group, round.view.GetCandidateSlots()), isSilent) {
			continue
		}
		for _, source := range answers {
			if !source.summary.HasAllVolumes && !source.summary.HasFailedVolume { // A later release sets at least one.
				nodes = append(nodes, source.node)
			}
		}
	}
	return nodes
}

// reportsAllVolumes reports whether an answer to wire.DescribeNode has no failed and no stalled volume.
func reportsAllVolumes(reportJSON []byte) bool {
	type disk struct {
		IsStalled bool `json:"stalled"`
	}
	var report struct {
		FailedVolumes int64  `json:"failed_volumes"`
		Disks         []disk `json:"disks"`
	}
	return json.Unmarshal(reportJSON, &report) == nil && report.FailedVolumes == 0 && !slices.Contains(report.Disks, disk{IsStalled: true})
}
