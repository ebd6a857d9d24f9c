package wire

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

//go:generate go tool msgp -io=false -tests=false -o repair_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace clustermap.SlotSet with:uint64
//msgp:vartuple RebuildTask RebuildRequest RebuildResponse

// RebuildFragments needs clustermap.FormatVersion4.
const RebuildFragments Method[RebuildRequest, RebuildResponse] = 52

// RebuildTask names the slots of a committed video that lack their fragments. The caller holds one of them.
type RebuildTask struct {
	ID    videoid.ID
	Slots clustermap.SlotSet
}

// RebuildRequest asks a node of another region to decode videos, and to store the fragments of their slots.
type RebuildRequest struct{ Tasks []RebuildTask }

// RebuildResponse has the slots of each task that acknowledged their fragments.
type RebuildResponse struct{ Stored []clustermap.SlotSet }
