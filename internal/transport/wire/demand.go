package wire

import "github.com/coralreel/coralreel/internal/core/videoid"

//go:generate go tool msgp -io=false -tests=false -o demand_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:vartuple PinDigest DemandRequest DemandResponse PinVersionRequest PinVersionResponse

// PinDigest is a fingerprint of a node's pin records of one group.
type PinDigest struct {
	Group uint32
	Sum   uint64
}

// DemandRequest carries pins and heat to a replica candidate of the sender's region. Each field is optional.
type DemandRequest struct {
	Pins    []byte      `msg:",limit=8388608"` // See pin.EncodeRegionalList.
	Heat    []byte      // See policy.Engine.AppendHeat.
	Digests []PinDigest // Only release 0.4.0 sends them.
	// IDs holds the videos of Heat, and DemotionVersions the highest version of a demotion that each one's heat follows.
	IDs              []videoid.ID
	DemotionVersions []int64
}

// DemandResponse answers a DemandRequest.
type DemandResponse struct{ DifferingGroups []uint32 }

// PinVersionRequest makes a replica candidate report at least Version to every later request.
type PinVersionRequest struct {
	Keys    []uint64 // The ID.GetHash of each video.
	Version int64
}

// PinVersionResponse answers a PinVersionRequest.
type PinVersionResponse struct {
	PreviousVersion int64 // The highest that the node had reserved, or stored for one of Keys.
}
