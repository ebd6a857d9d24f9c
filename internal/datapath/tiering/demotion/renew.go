package demotion

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// renewEvidence follows a verification that has outlasted the leases, as that of a large fragment on a slow disk always
// does. It repeats the commit for new leases and votes, and then asks the holders whether they still have the verified
// fragments, which reads no payload. So a fragment counts only if its bytes were read back, and its holder still had it
// after the lease began. It returns the videos that have not failed, their locations, and this node's new lease.
func (coordinator *coordinator) renewEvidence(ctx context.Context, videos []*demotion, verified []peer.RecordLocations,
) (remaining []*demotion, renewed []peer.RecordLocations, ownLease uint64) {
	verifiedByVideo := map[*demotion]peer.RecordLocations{}
	for index, video := range videos {
		verifiedByVideo[video] = verified[index]
		video.markers, video.replicas, video.neededSlots, video.votes = 0, 0, 0, nil
	}
	coordinator.commitStripes(ctx, videos)
	remaining = filterVideos(videos, func(*demotion) bool { return true })
	ownLease = coordinator.Local.IssueLease()
	getSlots := func(index int) clustermap.SlotSet { return verifiedByVideo[remaining[index]].Fragments }
	isSufficient := func(index int, acknowledged, _ clustermap.SlotSet) bool {
		return coordinator.view.IsStripeDurable(remaining[index].id.GetGroup(), acknowledged)
	}
	for index, present := range peer.InspectRecordsUntilSufficient(ctx, coordinator.view, listIDs(remaining),
		getSlots, isSufficient, false, replicate.GetBulkOptions()) {
		locations := verifiedByVideo[remaining[index]]
		locations.Fragments &= present.Fragments
		renewed = append(renewed, locations)
	}
	return remaining, renewed, ownLease
}
