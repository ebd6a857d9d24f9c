package rebuild

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestFanOutTreeBoundsChildCountAndDepth(t *testing.T) {
	table, chunkRange := newFanOutTable(), wire.ChunkRange{Count: 16}
	childCounts, depths := map[clustermap.NodeIndex]int{}, map[clustermap.NodeIndex]int{clustermap.NoNode: 0}
	for gateway := range clustermap.NodeIndex(800) {
		parent := table.addMember(chunkRange, gateway, time.Now())
		parentDepth, isEarlier := depths[parent]
		childCounts[parent]++
		if depths[gateway] = parentDepth + 1; !isEarlier || childCounts[parent] > maxChildCount || depths[gateway] > 6 {
			t.Fatalf("gateway=%d parent=%d childCount=%d depth=%d", gateway, parent, childCounts[parent], depths[gateway])
		}
	}
	if parent := table.addMember(chunkRange, 0, time.Now()); parent != clustermap.NoNode {
		t.Fatalf("a gateway that asks again was sent to its own descendant: parent=%d", parent)
	}
}
