package peer

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// RecordDiskBacklog takes wire.ReadShardsResponse.DiskBacklog.
func (view View) RecordDiskBacklog(node clustermap.NodeIndex, backlog time.Duration) {
	longest := view.network.longestDiskBacklog.GetBacklog()
	if backlog > longest {
		view.network.longestDiskBacklog.SetBacklog(backlog)
	}
	if backlog > 0 || longest > 0 {
		view.getPeer(node).diskBacklog.SetBacklog(backlog)
	}
}

// GetDiskBacklog estimates the disk time of the clients' requests that wait for a disk of node.
func (view View) GetDiskBacklog(node clustermap.NodeIndex) time.Duration {
	return view.getPeer(node).diskBacklog.GetBacklog()
}

// HasDiskBacklogs reports whether GetDiskBacklog may be above 0 for any node. With fast disks it is one atomic load.
func (view View) HasDiskBacklogs() bool { return view.network.longestDiskBacklog.GetBacklog() > 0 }
