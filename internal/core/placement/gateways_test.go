package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestUploadsThroughOneGatewayFillEveryCell(t *testing.T) {
	const roundCount, roundUploadCount = 30, 100
	current, random := fleet{9, 48, 1, false}.createMap(t), rand.New(rand.NewPCG(1, 2))
	var meter GatewayMeter
	uploadCounts := map[clustermap.NodeIndex]int64{}
	for _, phase := range []struct{ gatewayCount, maxChangeCount int }{{len(current.Nodes), 0}, {1, 3}, {len(current.Nodes), 3}} {
		countsByCell, changeCount := make([]int, 3), 0
		for range roundCount {
			for range roundUploadCount {
				gateway := clustermap.NodeIndex(random.IntN(phase.gatewayCount))
				uploadCounts[gateway]++
				countsByCell[current.Groups[current.SampleUploadGroup(gateway, random)].Cell]++
			}
			if next, hasChanged := meter.FollowUploads(current, uploadCounts); hasChanged {
				decoded, err := current.ApplyDelta(clustermap.EncodeDelta(current, next))
				if err != nil {
					t.Fatal(err)
				}
				current = decoded
				changeCount++
			}
		}
		t.Logf("gatewayCount=%d countsByCell=%v changeCount=%d", phase.gatewayCount, countsByCell, changeCount)
		if slices.Min(countsByCell) < roundCount*roundUploadCount/4 || changeCount > phase.maxChangeCount {
			t.Errorf("gatewayCount=%d: a cell has under a quarter of the uploads, or the map changed too often", phase.gatewayCount)
		}
	}
}

// A cell without a gateway weight keeps all its own uploads, and gets its share of the others' too.
func TestUploadsBeforeACellFormsDoNotSetItsGatewayWeight(t *testing.T) {
	const uploadsPerNode = 40
	f := fleet{9, 48, 1, false}
	current, uploadCounts := f.createMap(t), map[clustermap.NodeIndex]int64{}
	var meter GatewayMeter
	addUploads := func(count int64) (hasChanged bool) {
		for index, node := range current.Nodes {
			if !node.IsJoining {
				uploadCounts[clustermap.NodeIndex(index)] += count
			}
		}
		current, hasChanged = meter.FollowUploads(current, uploadCounts)
		return hasChanged
	}
	addUploads(0)
	addUploads(uploadsPerNode)
	current = planCheckedChange(t, current, Change{Add: f.buildAllRegions(f.nodeCount, 16), Grow: true}).Map
	if addUploads(0) {
		t.Errorf("gatewayWeights=%v without an upload since the addition", current.GatewayWeights)
	}
	if !addUploads(uploadsPerNode) {
		t.Error("the cell whose nodes have not started keeps its gateway weight")
	}
	addUploads(uploadsPerNode)
	current = planCheckedChange(t, current, describeJoins(current)).Map
	addUploads(0)
	addUploads(2)
	if shares := current.GetGatewayShares(); !slices.Equal(shares, []float64{0.25, 0.25, 0.25, 0.25}) {
		t.Errorf("gatewayShares=%.3f, expected equal ones", shares)
	}
}
