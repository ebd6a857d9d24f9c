package repair

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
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
	var violation error
	if HasVideoQuorum(clusterMap, 0, summaries) {
		violation = errors.New("slot=1 may become complete without the stopped holder of the last replica")
	}
	knownbug.ExpectFailure(t, violation)
}
