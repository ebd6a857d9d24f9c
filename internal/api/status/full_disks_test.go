package status

import (
	"fmt"
	"strings"
	"testing"
)

func TestFullDiskIsNamedAmongManyNearlyFullOnes(t *testing.T) {
	cluster := Cluster{Nodes: make([]Node, 20)}
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		node.Name, node.IsReachable = fmt.Sprint("node", index), true
		node.CapacityLimitBytes, node.CapacityAvailableBytes = 1<<40, 1<<35
		node.MaxReplicaBytes = 1 << 30
		node.Disks = []Disk{{State: DiskNearlyFull}}
		node.Disks[0].Directory, node.Disks[0].LimitBytes = "/disk", 1<<39
	}
	cluster.Nodes[19].Disks[0].State = DiskFull
	if summary := detectNearlyFullNodes(&cluster).Summary; !strings.Contains(summary, "on node19:/disk, node0:/disk") {
		t.Errorf("summary=%q does not begin with the full disk", summary)
	}
}
