package rebuild

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// rotationPeriod is how long one node of a cell is given all of its region's batched rebuilds. It is short, so that the
// work is even at the time scale of the kernel's scheduler. Nodes whose clocks disagree only batch less.
const rotationPeriod = 64 * time.Millisecond

// SelectBatchResolver returns the node whose batches a new rebuild should join: the first healthy one of the video's
// cell, starting from the one whose period it is.
func SelectBatchResolver(view peer.View, id videoid.ID) clustermap.NodeIndex {
	cell := view.Groups[id.GetGroup()].Cell
	period := int(time.Now().UnixNano() / int64(rotationPeriod))
	for offset := range view.GetCellNodes(cell, view.Region) {
		node := view.SelectCellNode(cell, view.Region, period+offset)
		if view.GetHealth(node) == health.Responsive && !view.IsSlow(node) {
			return node
		}
	}
	return view.Self
}
