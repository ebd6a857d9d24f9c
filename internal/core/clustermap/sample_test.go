package clustermap_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestUploadsThroughOneGatewayFillEveryCell(t *testing.T) {
	const sampleCount = 3000
	m, random := createMap(t, 9, 48), rand.New(rand.NewPCG(1, 2))
	countsByCell := make([]int, m.GetCellCount())
	if len(countsByCell) != 3 {
		t.Fatalf("cellCount=%d, expected 3", len(countsByCell))
	}
	for range sampleCount {
		countsByCell[m.Groups[m.SampleUploadGroup(0, random)].Cell]++
	}
	var violation error
	if slices.Min(countsByCell) < sampleCount/4 {
		violation = fmt.Errorf("equal cells have countsByCell=%v", countsByCell)
	}
	knownbug.ExpectFailure(t, violation)
}
