package protocol

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/audit"
)

// Reservation asks a node to install no map of a generation below Generation, unless it has a newer one than BaseEpoch.
type Reservation struct {
	Generation uint64           `json:"generation"`
	BaseEpoch  clustermap.Epoch `json:"base_epoch"`
}

// Recovery carries the map on which a controller bootstraps a new generation. The controller cannot fetch
// it: after the loss of its disk it has only its bootstrap map, which may lack every current node.
type Recovery struct {
	EncodedMap []byte       `json:"encoded_map"`
	Caller     audit.Caller `json:"caller"`
	// Generation is the one that the sender has reserved. It is 0 before format version 3, and the founder then chooses.
	Generation uint64 `json:"generation,omitempty"`
}

// GetHighestGeneration returns the generation of the process's map, or a higher one that it has reserved.
func (state MapState) GetHighestGeneration() uint64 {
	return max(state.Epoch.GetGeneration(), state.ReservedGeneration)
}

// ChooseGeneration returns the lowest generation above highestGeneration that belongs to the founder.
// No two controllers of one map share a generation, so of two recoveries one supersedes the other.
func ChooseGeneration(highestGeneration uint64, founderIndex, controllerCount int) uint64 {
	generation := highestGeneration + 1
	for (generation-1)%uint64(controllerCount) != uint64(founderIndex) {
		generation++
	}
	return generation
}
