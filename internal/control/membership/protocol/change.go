package protocol

import "github.com/coralreel/coralreel/internal/core/clustermap"

// NewNode describes a node to add.
type NewNode struct {
	Name            string `json:"name"`
	Region          string `json:"region"`
	Machine         string `json:"machine,omitempty"` // default: Name
	Weight          uint32 `json:"weight,omitempty"`  // default: the mean weight of the existing nodes
	Address         string `json:"address"`
	ExternalAddress string `json:"external_address,omitempty"`
	URL             string `json:"url"`
	AdminURL        string `json:"admin_url"`
}

// NodeURLs are the URLs by which clients reach a node. In a request, an empty URL stays as it is.
type NodeURLs struct {
	Name     string `json:"name"`
	URL      string `json:"url,omitempty"`
	AdminURL string `json:"admin_url,omitempty"`
}

// ChangeRequest is an operator's change to the cluster map, and the body of POST /v1/cluster/changes.
type ChangeRequest struct {
	Add              []NewNode `json:"add,omitempty"`
	Drain            []string  `json:"drain,omitempty"`
	Remove           []string  `json:"remove,omitempty"`
	RebuildRegion    string    `json:"rebuild_region,omitempty"`
	Grow             bool      `json:"grow,omitempty"`
	MinGroupCount    int       `json:"min_group_count,omitempty"`
	IsDemotionPaused *bool     `json:"is_demotion_paused,omitempty"`
	// SetWeights has the new weights of existing nodes, by name.
	SetWeights map[string]uint32 `json:"set_weights,omitempty"`
	MemberChange
	// Cell is the existing cell that the nodes of Add join. By default the planner chooses.
	Cell *int `json:"cell,omitempty"`
	// Hold gives the nodes of Add no slots until they and earlier held nodes can form a cell.
	Hold bool `json:"hold,omitempty"`
	// None of Rebalance, SetURLs and Settings can be combined with another change.
	Rebalance *RebalanceRequest `json:"rebalance,omitempty"`
	SetURLs   []NodeURLs        `json:"set_urls,omitempty"`
	Settings  Settings          `json:"settings,omitempty"`
	// SettingsNodes restricts the live keys of Settings to these nodes.
	SettingsNodes []string `json:"settings_nodes,omitempty"`

	// AcceptDataLoss skips the proof that every video is readable without the removed nodes. The controllers' own checks remain.
	AcceptDataLoss bool `json:"accept_data_loss,omitempty"`
	// Apply commits the plan. Without it the request only returns the plan.
	Apply bool `json:"apply,omitempty"`
	// Epoch, if set, is the epoch that the map must have for the request to succeed.
	Epoch *clustermap.Epoch `json:"epoch,omitempty"`
	// RemovedNodeCount, if set, is the number of removed nodes that the map must have. Another removal voids the proof for this one.
	RemovedNodeCount *int `json:"removed_node_count,omitempty"`
}

// CountRemovedNodes returns the value of ChangeRequest.RemovedNodeCount that current satisfies.
func CountRemovedNodes(current *clustermap.Map) (nodeCount int) {
	for _, node := range current.Nodes {
		if node.State == clustermap.StateRemoved {
			nodeCount++
		}
	}
	return nodeCount
}

// HasRemovals reports whether the request removes nodes.
func (request ChangeRequest) HasRemovals() bool {
	return len(request.Remove) > 0 || request.RebuildRegion != ""
}

// HasSettings reports whether the request sets a setting.
func (request ChangeRequest) HasSettings() bool { return len(request.Settings) > 0 }

// ChangePlan summarizes the effect of a ChangeRequest.
type ChangePlan struct {
	Epoch     clustermap.Epoch `json:"epoch"`      // of the map on which the plan is based
	NextEpoch clustermap.Epoch `json:"next_epoch"` // equals Epoch if nothing changes
	IsApplied bool             `json:"is_applied"`

	MoveCount         int `json:"move_count"`
	DeferredMoveCount int `json:"deferred_move_count"`
	AddedGroupCount   int `json:"added_group_count"`
	// NewCellCount counts the cells that get their first groups, at once or when their nodes join.
	NewCellCount int `json:"new_cell_count,omitempty"`
	// MovedShare is all moves, deferred ones included, divided by the number of slots:
	// the share of the stored data that moves, if groups are equal in size.
	MovedShare float64      `json:"moved_share"`
	Nodes      []NodeChange `json:"nodes"`
	// Hold is set for a request with Hold.
	Hold *HoldPlan `json:"hold,omitempty"`
	// Rebalance is set for a request with Rebalance, unless no exchange remains after it.
	Rebalance *Rebalance `json:"rebalance,omitempty"`
	// ChangedURLs are the new URLs of the nodes that SetURLs changes.
	ChangedURLs     []NodeURLs      `json:"changed_urls,omitempty"`
	ChangedSettings []SettingChange `json:"changed_settings,omitempty"`
	// Rollout is set for an applied change of live keys.
	Rollout *Rollout `json:"rollout,omitempty"`
	// MergedCells has, for each cell whose nodes all depart, the cell that receives its videos.
	MergedCells map[int]int `json:"merged_cells,omitempty"`
	// ChangedFields is the effect of SetWeights or of a MemberChange.
	ChangedFields []FieldChange `json:"changed_fields,omitempty"`
	Warnings      []string      `json:"warnings,omitempty"`
}

// NodeChange is the effect of a plan on one node.
type NodeChange struct {
	Name            string `json:"name"`
	OldState        string `json:"old_state,omitempty"` // empty for an added node
	NewState        string `json:"new_state"`
	GainedSlotCount int    `json:"gained_slot_count"`
	LostSlotCount   int    `json:"lost_slot_count"`
}

// Refusal classifies a rejected ChangeRequest.
type Refusal string

// The reasons for which a ChangeRequest is rejected.
const (
	RefusalInvalid     Refusal = "invalid"
	RefusalConflict    Refusal = "conflict" // the map is not at ChangeRequest.Epoch
	RefusalElection    Refusal = "election" // nothing was committed, because the Leadership or the deadline of a ChangeMessage has ended
	RefusalUnavailable Refusal = "unavailable"
)

// ChangeReply holds either a plan, or a refusal and its cause.
type ChangeReply struct {
	Plan    ChangePlan `json:"plan"`
	Refusal Refusal    `json:"refusal,omitempty"`
	Detail  string     `json:"detail,omitempty"`
}

// HoldPlan is the part of a ChangePlan that describes held nodes.
type HoldPlan struct {
	// HeldNodeCount includes those of earlier changes. It is 0 if they all form a cell now.
	HeldNodeCount int `json:"held_node_count"`
	// MinCellSize is the number of nodes per region with which they form one.
	MinCellSize int `json:"min_cell_size"`
	// MovedShareWithoutHold is the ChangePlan.MovedShare of the same request without Hold.
	MovedShareWithoutHold float64 `json:"moved_share_without_hold"`
}
