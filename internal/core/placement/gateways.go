package placement

import (
	"maps"
	"math"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const (
	// A cell's count of uploads must differ from the expected one by the sum of the first three, because every node fetches
	// and fsyncs each map.
	minDeviationShare     = 0.1
	minDeviationCount     = 20
	minStandardDeviations = 4
	maxSampledUploadCount = 5000 // per cell, after which a new sample begins
)

// GatewayMeter measures at which cells uploads enter. Its zero value is ready for use.
type GatewayMeter struct {
	// baseCounts has each node's count at the start of the sample, or at its first report if that came later.
	baseCounts map[clustermap.NodeIndex]int64
	// cellCount and groupCount are those of the map during the sample.
	cellCount, groupCount int
}

// FollowUploads takes each node's count of uploads since its start. It returns the next map, with the measured
// GatewayWeights, or current and false if current predicts the counts.
func (meter *GatewayMeter) FollowUploads(current *clustermap.Map, uploadCounts map[clustermap.NodeIndex]int64) (*clustermap.Map, bool) {
	// A sample from before a cell was added, or got its groups, would give its gateways too low a weight. They would keep all their uploads.
	if meter.cellCount != current.GetCellCount() || meter.groupCount != len(current.Groups) {
		*meter = GatewayMeter{baseCounts: map[clustermap.NodeIndex]int64{}, cellCount: current.GetCellCount(), groupCount: len(current.Groups)}
	}
	cellCounts, totalCount := meter.sumByCell(current, uploadCounts)
	hasDeviation := false
	for cell, share := range current.GetGatewayShares() {
		expectedCount := share * totalCount
		maxDeviation := minDeviationShare*expectedCount + minDeviationCount + minStandardDeviations*math.Sqrt(expectedCount)
		hasDeviation = hasDeviation || math.Abs(float64(cellCounts[cell])-expectedCount) > maxDeviation
	}
	if hasDeviation || totalCount > float64(maxSampledUploadCount*len(cellCounts)) {
		maps.Copy(meter.baseCounts, uploadCounts)
	}
	if !hasDeviation {
		return current, false
	}
	next := current.Clone()
	next.Epoch++
	next.GatewayWeights = cellCounts
	return next, true
}

func (meter *GatewayMeter) sumByCell(current *clustermap.Map, uploadCounts map[clustermap.NodeIndex]int64) (cellCounts []uint32, totalCount float64) {
	cellCounts = make([]uint32, current.GetCellCount())
	for index := range clustermap.NodeIndex(len(current.Nodes)) {
		count, isReported := uploadCounts[index]
		if !isReported {
			continue
		}
		if baseCount, isKnown := meter.baseCounts[index]; !isKnown || count < baseCount { // A restart resets the count.
			meter.baseCounts[index] = count
		}
		sampledCount := count - meter.baseCounts[index]
		cellCounts[current.Nodes[index].Cell] += uint32(sampledCount)
		totalCount += float64(sampledCount)
	}
	return cellCounts, totalCount
}
