package repair

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Slot 0 is stopped, and has the last replica. The other primaries were replaced under release 0.3.0, and slot 1 is upgraded first.
func TestVideoQuorumExcludesReplacedLegacyNodes(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	slots := clusterMap.Groups[0].Slots
	summaries := map[clustermap.NodeIndex]wire.Summary{slots[1].Node: {IsSynced: true, HasAllVolumes: true, LacksVideos: true}}
	for _, slot := range slots[2:] {
		summaries[slot.Node] = wire.Summary{IsSynced: true}
	}
	if HasVideoQuorum(clusterMap, 0, summaries) {
		t.Error("slot=1 may become complete without the stopped holder of the last replica")
	}
}

// Every node answers, and the failed volume of slot 0 was rebuilt from the other candidates.
func TestVideoQuorumExcludesUnverifiedRebuildOfFailedVolume(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	for _, isVerified := range []bool{false, true} {
		summaries := map[clustermap.NodeIndex]wire.Summary{}
		for slot, holders := range clusterMap.Groups[0].Slots {
			summaries[holders.Node] = wire.Summary{IsSynced: true, HasAllVolumes: true, HasFailedVolume: slot == 0, IsVerified: slot == 0 && isVerified}
		}
		if hasQuorum := HasVideoQuorum(clusterMap, 0, summaries); hasQuorum != isVerified {
			t.Errorf("isVerified=%t: hasQuorum=%t", isVerified, hasQuorum)
		}
	}
}
