package demotion

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// probeStalledCandidates sends one commit to each stalled candidate of videos, whose stripes must be durable. It does
// not wait. A timely vote ends the stall, so the inspection after a forced demotion finds that candidate's replica.
func probeStalledCandidates(view peer.View, videos []*demotion) {
	idByNode := map[clustermap.NodeIndex]videoid.ID{}
	for _, video := range videos {
		group := video.id.GetGroup()
		for slot := range view.GetStalledSlots(group, view.GetResponsiveSlots(group, view.GetCandidateSlots(group))).All() {
			idByNode[view.GetNode(group, slot)] = video.id
		}
	}
	for node, id := range idByNode {
		request := &wire.IDList{IDs: []videoid.ID{id}}
		peer.Start(view, node, wire.Commit, request, peer.Options{Timeout: peer.LagTimeout}, func(response *wire.CommitResponse, err error) {
			if err == nil && len(response.Votes) == 1 {
				view.RecordStatus(node, response.Votes[0].Status)
			}
		})
	}
}
