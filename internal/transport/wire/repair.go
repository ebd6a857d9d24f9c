package wire

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

//go:generate go tool msgp -io=false -tests=false -o repair_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace clustermap.SlotSet with:uint64
//msgp:replace Status with:uint8
//msgp:vartuple RebuildTask RebuildRequest RebuildResponse ReplicaDemand ReplicaDemands

// These methods need clustermap.FormatVersion4.
const (
	RebuildFragments Method[RebuildRequest, RebuildResponse] = 52
	DescribeDemand   Method[IDList, ReplicaDemands]          = 53
)

// RebuildTask names the slots of a committed video that lack their fragments. The caller holds one of them.
type RebuildTask struct {
	ID    videoid.ID
	Slots clustermap.SlotSet
}

// RebuildRequest asks a node of another region to decode videos, and to store the fragments of their slots.
type RebuildRequest struct{ Tasks []RebuildTask }

// RebuildResponse has the slots of each task that acknowledged their fragments.
type RebuildResponse struct{ Stored []clustermap.SlotSet }

// ReplicaDemand is what a candidate's tiering policy says of one video.
type ReplicaDemand struct {
	Status     Status
	HasReplica bool
	// IsDue says that the candidate is going to demote the video. IsWatched says that its region would promote it.
	IsDue, IsWatched bool
	ViewsPerSecond   float64
}

// GetStatus implements Result.
func (demand ReplicaDemand) GetStatus() Status { return demand.Status }

// WithStatus implements Result.
func (ReplicaDemand) WithStatus(status Status) ReplicaDemand { return ReplicaDemand{Status: status} }

// ReplicaDemands has one element per video of the request.
type ReplicaDemands struct{ Demands []ReplicaDemand }
