package wire

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/routing"
)

//go:generate go tool msgp -io=false -tests=false -o summary_gen.go

//msgp:limit arrays:1048576
//msgp:replace clustermap.NodeIndex with:int32
//msgp:replace routing.Condition with:uint8
//msgp:vartuple AvoidedNode PopularVideo RegionSummary LoadSample NodeReport PollRequest PollResponse

// The methods of package summary. They need clustermap.FormatVersion4.
const (
	PollNodes Method[PollRequest, PollResponse] = 50
	// ExchangeSummary passes the caller's summary to another region, and returns that region's.
	ExchangeSummary Method[RegionSummary, RegionSummary] = 51
)

// AvoidedNode is a node that is not routing.Healthy.
type AvoidedNode struct {
	Node      clustermap.NodeIndex
	Condition routing.Condition
}

// PopularVideo is the routing.Spread of the video with an ID.GetHash.
type PopularVideo struct {
	Hash      uint64
	NodeCount int
	IsShared  bool
}

// RegionSummary is what rankings need to know of one region.
type RegionSummary struct {
	Region int
	// Root is the node that has computed the summary, or clustermap.NoNode if the sender has none.
	Root clustermap.NodeIndex
	// IsUnreachable says that no node of the region answers the root of the receiver's region.
	IsUnreachable bool
	Nodes         []AvoidedNode  // In ascending order of Node.
	Videos        []PopularVideo // In ascending order of Hash.
}

// LoadSample is an unbiased estimate of one video's load. A video without a sample counts as 0.
type LoadSample struct {
	Hash           uint64
	SizeBytes      int64
	BytesPerSecond float32
	// StartsPerSecond counts the responses that begin at the video's first byte, prefetches included.
	StartsPerSecond float32
}

// NodeReport is the outcome of one poll of one node.
type NodeReport struct {
	Node      clustermap.NodeIndex
	Condition routing.Condition
	// Delay is the time by which the node's answer was later than a multiple of the median of its cell.
	// IsTimed is false for a relay, unless it is a late root or reports itself as slow.
	Delay   time.Duration
	IsTimed bool
}

// PollRequest delivers the latest summaries, and asks for the input of the next one.
type PollRequest struct {
	Root clustermap.NodeIndex
	// IsRelayed makes the receiver poll the other nodes of its cell and region, and answer for them too.
	IsRelayed bool
	Summaries []RegionSummary
}

// PollResponse answers a PollRequest.
type PollResponse struct {
	Reports []NodeReport
	Samples []LoadSample
}
