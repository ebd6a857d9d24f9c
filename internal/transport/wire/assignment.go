package wire

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

//go:generate go tool msgp -io=false -tests=false -o assignment_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace clustermap.NodeIndex with:int32
//msgp:vartuple ResolverProposal ResolverVote

// ResolverProposal asks another replica candidate of the sender's region to name Resolver for a cold video.
type ResolverProposal struct {
	ID       videoid.ID
	Resolver clustermap.NodeIndex
}

// ResolverVote answers a ResolverProposal.
type ResolverVote struct {
	// Resolver is the node that the responder names.
	Resolver clustermap.NodeIndex
}
