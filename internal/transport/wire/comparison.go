package wire

import "github.com/coralreel/coralreel/internal/core/clustermap"

//go:generate go tool msgp -io=false -tests=false -o comparison_gen.go

//msgp:limit arrays:1048576
//msgp:vartuple ComparedHolder ComparedGroup CompareGroupsRequest GroupAssessment CompareGroupsResponse CellSurvey
//msgp:replace clustermap.SlotSet with:uint64
//msgp:replace clustermap.NodeIndex with:int32

// ComparedHolder is what the node that collects a status knows of one holder of a group.
type ComparedHolder struct {
	Node            clustermap.NodeIndex
	Slot            int
	IsPrevious      bool
	Summary         *Summary // Nil if the holder is silent.
	IsServing       bool     // Its records count.
	HasVisibleFault bool
	HasStalledDisk  bool
}

// ComparedGroup is a group whose summaries do not prove its state.
type ComparedGroup struct {
	Group         uint32
	Holders       []ComparedHolder
	PromotedCount int
}

// CompareGroupsRequest asks a node to compare the records of groups for the caller's status.
type CompareGroupsRequest struct {
	Groups        []ComparedGroup
	TimeoutMillis int64 // After it, the node answers with what it has proved.
}

// GroupAssessment is the result of one comparison. The status package documents its fields.
type GroupAssessment struct {
	HotCount, CommittedCount                    int
	DegradedCount, AtRiskCount, UnreadableCount int
	PossiblyAtRiskCount, PossiblyLostCount      int
	CriticalMachines                            []int
	SilentCandidates                            clustermap.SlotSet
	IsUnproved, HasUninspectedReplicas          bool
	HasFailed                                   bool // A call failed, so another attempt may prove more.

	// Only a CellSurvey sets the fields below.
	DeletedCount     int
	Blocked          clustermap.SlotSet
	LacksVideoQuorum bool
}

// CompareGroupsResponse holds one assessment per requested group.
type CompareGroupsResponse struct{ Assessments []GroupAssessment }

// SurveyCell makes the receiver collect the status of its cell.
const SurveyCell Method[Empty, CellSurvey] = 86

// CellSurvey answers SurveyCell.
type CellSurvey struct {
	Reports     []byte            // A JSON object with the answers to DescribeNode, by node index.
	Assessments []GroupAssessment // One per group of the cell, ascending.
}
