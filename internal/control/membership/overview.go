package membership

import (
	"fmt"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// Overview is the JSON form of the cluster map: the body of GET /v1/cluster/map.
type Overview struct {
	ClusterID        string                   `json:"cluster_id"`
	Epoch            clustermap.Epoch         `json:"epoch"`
	FormatVersion    clustermap.FormatVersion `json:"format_version"`
	Regions          []string                 `json:"regions"`
	StripeWidth      int                      `json:"stripe_width"` // of new uploads
	GroupWidths      []int                    `json:"group_widths"` // distinct, in ascending order
	GroupCount       int                      `json:"group_count"`
	CellCount        int                      `json:"cell_count"`
	MoveCount        int                      `json:"move_count"` // moves in progress
	IsDemotionPaused bool                     `json:"is_demotion_paused"`
	Nodes            []NodeOverview           `json:"nodes"`
	Settings         []SettingOverview        `json:"settings,omitempty"`
	Rebalance        *protocol.Rebalance      `json:"rebalance,omitempty"`
}

// SettingOverview is one value of `coralreel cluster set`.
type SettingOverview struct {
	Key   string `json:"key"`
	Value string `json:"value"`
	Node  string `json:"node,omitempty"` // empty for every node and controller
}

func describeSettings(current *clustermap.Map) (overviews []SettingOverview) {
	for _, setting := range current.ListMemberSettings() {
		overview := SettingOverview{Key: setting.Key, Value: setting.Value}
		if setting.Node != clustermap.NoNode {
			overview.Node = current.Nodes[setting.Node].Name
		}
		overviews = append(overviews, overview)
	}
	return overviews
}

// NodeOverview describes one node of an Overview.
type NodeOverview struct {
	protocol.NewNode
	State string `json:"state"`
	// DiskID is the identity of the disks that the map names, in hexadecimal, or empty.
	DiskID            string `json:"disk_id,omitempty"`
	Cell              int    `json:"cell"`
	SlotCount         int    `json:"slot_count"`
	IncomingMoveCount int    `json:"incoming_move_count"`
	OutgoingMoveCount int    `json:"outgoing_move_count"`
}

// DescribeMap summarizes current.
func DescribeMap(current *clustermap.Map) Overview {
	overview := Overview{
		ClusterID: current.ClusterID, Epoch: current.Epoch, Regions: current.Regions[:], StripeWidth: current.UploadWidth,
		GroupCount: len(current.Groups), CellCount: current.CountUsedCells(), IsDemotionPaused: current.IsDemotionPaused,
		FormatVersion: current.FormatVersion, GroupWidths: current.ListWidths(), Settings: describeSettings(current),
	}
	overview.Rebalance = protocol.DescribeRebalance(current)
	if current.GetActiveExchange() != nil {
		overview.CellCount++ // An operator sees the two sides of the merged cell, to which every command refers.
	}
	for index, node := range current.Nodes {
		overview.Nodes = append(overview.Nodes, NodeOverview{
			NewNode: protocol.NewNode{
				Name: node.Name, Region: current.Regions[node.Region], Machine: current.Machines[node.Machine], Weight: node.Weight,
				Address: node.Address, ExternalAddress: node.ExternalAddress, URL: node.URL, AdminURL: node.AdminURL,
			},
			State: node.DescribeState(), Cell: current.GetNodeSide(clustermap.NodeIndex(index)),
		})
		if node.HasIdentity() {
			overview.Nodes[len(overview.Nodes)-1].DiskID = fmt.Sprintf("%016x", node.DiskID)
		}
	}
	for _, group := range current.Groups {
		for _, slot := range group.Slots {
			overview.Nodes[slot.Node].SlotCount++
			if slot.Previous != clustermap.NoNode {
				overview.MoveCount++
				overview.Nodes[slot.Node].IncomingMoveCount++
				overview.Nodes[slot.Previous].OutgoingMoveCount++
			}
		}
	}
	return overview
}
