package wire

import "github.com/coralreel/coralreel/internal/core/videoid"

//go:generate go tool msgp -io=false -tests=false -o sketches_gen.go

//msgp:limit arrays:1048576
//msgp:vartuple SketchRequest InventorySketch SketchResponse FindVideosRequest
//msgp:replace Inventory with:uint8
//msgp:replace videoid.Prefix with:uint64

// The methods of set reconciliation.
const (
	SketchInventories Method[SketchRequest, SketchResponse] = 84
	FindVideos        Method[FindVideosRequest, IDList]     = 85
)

// SketchRequest asks for one sketch per inventory, each of the buckets whose bits are set.
type SketchRequest struct {
	Group       uint32
	Buckets     uint64
	Inventories []Inventory
	CellCount   int
}

// InventorySketch describes the requested buckets of one inventory. Both fields see each bucket at the same instant.
type InventorySketch struct {
	Digests []Digest // One per requested bucket, ascending.
	Cells   []byte   // A sketch.Sketch of the prefixes of the videos.
}

// SketchResponse answers a SketchRequest.
type SketchResponse struct{ Sketches []InventorySketch }

// FindVideosRequest asks for the videos of a group that have one of Prefixes and any record on the receiver.
type FindVideosRequest struct {
	Group    uint32
	Prefixes []videoid.Prefix
}
