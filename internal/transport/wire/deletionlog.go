package wire

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

//go:generate go tool msgp -io=false -tests=false -o deletionlog_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace clustermap.NodeIndex with:int32
//msgp:vartuple DescribeLogRequest LogDescription

// DescribeLogRequest asks about the responder's log of deletions.
type DescribeLogRequest struct {
	SampleAgeMillis int64                  // The greatest age of a sampled deletion. Zero asks for no sample.
	ProbedNodes     []clustermap.NodeIndex // The responder calls them first.
}

// LogDescription answers DescribeLog. It fits in one packet.
type LogDescription struct {
	UptimeMillis int64 // The age of the responder's process, and so of its log.
	SampledIDs   []videoid.ID
	ReachedNodes []clustermap.NodeIndex // Those of ProbedNodes that answered.
}
