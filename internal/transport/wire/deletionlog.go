package wire

import "github.com/coralreel/coralreel/internal/core/clustermap"

//go:generate go tool msgp -io=false -tests=false -o deletionlog_gen.go

//msgp:limit arrays:1048576
//msgp:replace clustermap.NodeIndex with:int32
//msgp:vartuple DescribeLogRequest LogDescription

// DescribeLogRequest asks about the responder's log of deletions.
type DescribeLogRequest struct {
	ProbedNodes []clustermap.NodeIndex // The responder calls them first.
}

// LogDescription answers DescribeLog. It fits in one packet.
type LogDescription struct {
	UptimeMillis int64                  // The age of the responder's process, and so of its log.
	ReachedNodes []clustermap.NodeIndex // Those of ProbedNodes that answered, or are only busy.
}
