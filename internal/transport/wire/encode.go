package wire

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

//go:generate go tool msgp -io=false -tests=false -o encode_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace clustermap.SlotSet with:uint64
//msgp:vartuple EncodeRequest

// EncodeRequest asks a node to store its region's fragments of each video.
type EncodeRequest struct {
	IDs []videoid.ID
	// Assumed holds, per video, the slots whose fragments are stored or expected from other encoders. The receiver writes
	// none of them, and skips a slow holder only if the stripe is durable with them. Absent, it is the other regions.
	Assumed []clustermap.SlotSet
	// RequiresReplica makes the receiver fetch no video of several chunks. It answers Encoding.LacksReplica instead.
	RequiresReplica bool
	// Regions, if present, has the region of each video whose fragments the receiver stores in place of its own region's.
	// It needs clustermap.FormatVersion4.
	Regions []int
}
