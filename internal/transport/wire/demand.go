package wire

import "github.com/coralreel/coralreel/internal/core/videoid"

//go:generate go tool msgp -io=false -tests=false -o demand_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:vartuple DemandRequest DemandResponse

// DemandRequest carries pins and heat to a replica candidate of the sender's region. Each field is optional.
type DemandRequest struct {
	Pins     []byte   `msg:",limit=8388608"` // See pin.EncodeRegionalList.
	Heat     []byte   // See policy.Engine.AppendHeat.
	Reserved []uint32 // Always empty.
	// IDs holds the videos of Heat, and DemotionVersions the highest version of a demotion that each one's heat follows.
	IDs              []videoid.ID
	DemotionVersions []int64
}

// DemandResponse answers a DemandRequest.
type DemandResponse struct{ Reserved []uint32 }
