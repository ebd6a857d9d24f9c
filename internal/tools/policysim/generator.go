package policysim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// The half-lives that a synthetic trace supports. Its steps are a quarter of the
// half-life, and must resolve the daily cycle without being too many.
const (
	minSyntheticHalfLife = 10 * time.Minute
	maxSyntheticHalfLife = day
)

// generator draws the reads of a demandModel.
type generator struct {
	workload Workload
	model    *demandModel
	// scale converts the model's relative rates to reads per step, crawlers included.
	scale      float64
	readCounts []int // per step
}

// GenerateTrace returns a synthetic trace in a steady state: the library always
// holds the uploads of the last 75 days. Reads are drawn as the steps are
// iterated, so memory does not grow with workload.ReadCount.
func GenerateTrace(workload Workload, halfLife time.Duration) (*Trace, error) {
	if halfLife < minSyntheticHalfLife || halfLife > maxSyntheticHalfLife {
		return nil, fmt.Errorf("generate trace: halfLife=%s is outside the range %s to %s", halfLife, minSyntheticHalfLife, maxSyntheticHalfLife)
	}
	duration, videoCount, err := workload.computeDimensions()
	if err != nil {
		return nil, fmt.Errorf("generate trace: %w", err)
	}
	trace := &Trace{HalfLife: halfLife, IsSynthetic: true}
	stepDuration := trace.GetStepDuration()
	trace.WarmUp = maxWarmUp.Truncate(stepDuration)
	trace.Duration = trace.WarmUp + (duration + stepDuration - 1).Truncate(stepDuration)

	random := rand.New(rand.NewPCG(workload.Seed, 1))
	g := &generator{workload: workload, model: newDemandModel(workload, trace, videoCount, random)}
	for _, model := range g.model.models {
		trace.Videos = append(trace.Videos, Video{SizeBytes: drawSizeBytes(random), CreatedAt: time.Duration(model.createdStep) * stepDuration})
	}
	g.allocateReads(int(trace.WarmUp / stepDuration))
	trace.Steps = g.generateSteps
	return trace, nil
}

// allocateReads divides the reads among the steps in proportion to their rates.
func (g *generator) allocateReads(warmUpStepCount int) {
	cumulative := make([]float64, g.model.stepCount+1)
	var demands []Demand
	for step := range g.model.stepCount {
		_, demands = g.model.computeDemands(step, 1, demands)
		cumulative[step+1] = cumulative[step] + sumDemands(demands)
	}
	origin := cumulative[warmUpStepCount]
	g.scale = float64(g.workload.ReadCount) / (cumulative[g.model.stepCount] - origin)
	g.readCounts = make([]int, g.model.stepCount)
	for step := range g.readCounts {
		g.readCounts[step] = int(math.Round((cumulative[step+1]-origin)*g.scale) - math.Round((cumulative[step]-origin)*g.scale))
	}
}

func (g *generator) generateSteps(yield func(*Step) bool) {
	random := rand.New(rand.NewPCG(g.workload.Seed, 2))
	var (
		step           Step
		points         []float64
		crawlerCredit  float64
		crawledCount   int
		previousFirst  int
		_, previousEnd = g.model.findLibrary(-1)
	)
	for stepIndex, readCount := range g.readCounts {
		var first int
		first, step.Demands = g.model.computeDemands(stepIndex, g.scale*(1-g.workload.CrawlerShare), step.Demands)
		end := first + len(step.Demands)
		step.Start, step.FirstVideo = time.Duration(stepIndex)*g.model.stepDuration, VideoIndex(first)
		step.Deletions = appendIndexRange(step.Deletions[:0], previousFirst, first)
		step.Uploads = appendIndexRange(step.Uploads[:0], previousEnd, end)
		previousFirst, previousEnd = first, end

		// A crawler reads the library in order, each video once per region.
		step.Reads = step.Reads[:0]
		for crawlerCredit += float64(readCount) * g.workload.CrawlerShare; crawlerCredit >= 1; crawlerCredit-- {
			video := first + crawledCount/RegionCount%len(step.Demands)
			step.Reads = append(step.Reads, Read{Video: VideoIndex(video), Region: uint8(crawledCount % RegionCount), Fraction: 1})
			crawledCount++
		}
		points = drawSortedPoints(points, readCount-len(step.Reads), sumDemands(step.Demands), random)
		appendViewerReads(&step, points, random)

		random.Shuffle(len(step.Reads), func(i, j int) { step.Reads[i], step.Reads[j] = step.Reads[j], step.Reads[i] })
		points = drawSortedPoints(points, len(step.Reads), float64(g.model.stepDuration-1), random)
		for index, offset := range points {
			step.Reads[index].Time = step.Start + time.Duration(offset)
		}
		if !yield(&step) {
			return
		}
	}
}

// appendViewerReads appends one read per point, to the video whose interval of
// the cumulative demand contains the point.
func appendViewerReads(step *Step, points []float64, random *rand.Rand) {
	index, cumulative := 0, float64(step.Demands[0].sumRegions())
	for _, point := range points {
		for cumulative < point && index < len(step.Demands)-1 {
			index++
			cumulative += float64(step.Demands[index].sumRegions())
		}
		demand := &step.Demands[index]
		read := Read{Video: step.FirstVideo + VideoIndex(index), Fraction: 1}
		remainder := random.Float32() * demand.sumRegions()
		for ; read.Region < RegionCount-1 && remainder >= demand.ReadsPerStep[read.Region]; read.Region++ {
			remainder -= demand.ReadsPerStep[read.Region]
		}
		if random.Float32()*(1-prefixFraction) < 1-demand.MeanFraction {
			read.Fraction = prefixFraction
		}
		step.Reads = append(step.Reads, read)
	}
}

// drawSortedPoints returns count uniform points of [0, limit] in ascending
// order, as normalized sums of exponential gaps. It reuses buffer.
func drawSortedPoints(buffer []float64, count int, limit float64, random *rand.Rand) []float64 {
	points, sum := buffer[:0], 0.0
	for range count {
		sum += random.ExpFloat64()
		points = append(points, sum)
	}
	scale := limit / (sum + random.ExpFloat64())
	for index := range points {
		points[index] *= scale
	}
	return points
}

func appendIndexRange(indexes []VideoIndex, first, end int) []VideoIndex {
	for index := first; index < end; index++ {
		indexes = append(indexes, VideoIndex(index))
	}
	return indexes
}
