package wire

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

//go:generate go tool msgp -io=false -tests=false -o sums_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace clustermap.SlotSet with:uint64
//msgp:replace clustermap.NodeIndex with:int32
//msgp:vartuple SumRange SumShardsRequest PartialSum SumShardsResponse

// SumRange is an erasure.SumRange.
type SumRange struct {
	ID                     videoid.ID
	FirstChunk, ChunkCount int
	Sources, Targets       clustermap.SlotSet
}

// SumShardsRequest asks a node to read some sources of each range from their holders, and to add up their terms.
// A node of RemoteRegion takes the sources in that region, and any other node takes the rest.
type SumShardsRequest struct {
	Ranges       []SumRange
	RemoteRegion int
}

// PartialSum is the result for one range. It is empty if a source could not be read.
type PartialSum struct {
	Sum []byte `msg:",limit=536870912"`
	// Control is the control sum, or its digest if the node is in RemoteRegion.
	Control []byte `msg:",limit=536870912"`
	// Manifest accompanies a video's first range, except from RemoteRegion.
	Manifest []byte `msg:",limit=536870912"`
}

// SumShardsResponse has one PartialSum per range.
type SumShardsResponse struct {
	Sums []PartialSum
	// BusyNodes are the sources whose disks had no time for the call, or the relay itself. A later call may succeed.
	BusyNodes []clustermap.NodeIndex
}
