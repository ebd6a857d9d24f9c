package policysim

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

const (
	decayExponent = 1.1 // with τ = 1 day, a tenth of the first rate after a week
	// maxPopularityDeviations truncates popularity, so that no single video is most of a trace.
	maxPopularityDeviations = 3.7
	dailyAmplitude          = 0.6
	regionalVideoShare      = 0.5 // of videos that have a home region
	homeRegionShare         = 0.8 // of their reads
	prefixFraction          = 0.125
	meanPrefixShare         = 0.25
	minVideoBytes           = 2e6
	maxVideoBytes           = 60e6
	meanVideoBytes          = 8.3e6
	driftTableBits          = 8

	revivalVideoCount = 20 // related videos that revive together
	revivalHalfLife   = day
	burstHalfLife     = 3 * time.Hour
	// The shares of the library that revive and that go viral, per day.
	revivalsPerVideoDay = 1e-3
	burstsPerVideoDay   = 5e-5
	eventHalfLifeCount  = 8 // after which an event ends
)

// videoModel holds the hidden parameters of one video's demand.
type videoModel struct {
	popularity            [RegionCount]float32
	meanFraction          float32
	createdStep           int32
	driftPhase, driftRate uint32 // a full period is 2^32; the rate is per step
	decayClass            uint8
}

// demandEvent is extra demand for one video that starts at once and decays.
type demandEvent struct {
	video         int
	startStep     int
	halfLifeSteps float64
	initialRate   [RegionCount]float64
}

// demandModel computes the relative request rate of every video in every step.
type demandModel struct {
	stepDuration  time.Duration
	stepCount     int
	lifetimeSteps int
	models        []videoModel // ascending by createdStep
	decayTables   [3][]float32 // by class and age in steps; each sums to 1
	driftTable    [1 << driftTableBits]float32
	events        []demandEvent // ascending by startStep
}

func newDemandModel(workload Workload, trace *Trace, libraryVideoCount int, random *rand.Rand) *demandModel {
	stepDuration := trace.GetStepDuration()
	m := &demandModel{
		stepDuration:  stepDuration,
		stepCount:     int(trace.Duration / stepDuration),
		lifetimeSteps: int(libraryAge / stepDuration),
	}
	for class, factor := range [...]float64{1.0 / 3, 1, 3} {
		m.decayTables[class] = computeDecayTable(m.lifetimeSteps, factor*float64(workload.DecayOffset)/float64(stepDuration))
	}
	for index := range m.driftTable {
		m.driftTable[index] = float32(math.Exp(workload.DriftAmplitude * math.Sin(2*math.Pi*float64(index)/float64(len(m.driftTable)))))
	}
	m.drawVideos(workload, libraryVideoCount, random)

	organicReads := m.estimateOrganicReads() / (1 - workload.RevivalShare - workload.BurstShare)
	videoDays := float64(libraryVideoCount) * float64(trace.Duration) / float64(day)
	m.drawEvents(videoDays*revivalsPerVideoDay, revivalVideoCount, revivalHalfLife, organicReads*workload.RevivalShare, random)
	m.drawEvents(videoDays*burstsPerVideoDay, 1, burstHalfLife, organicReads*workload.BurstShare, random)
	sort.SliceStable(m.events, func(i, j int) bool { return m.events[i].startStep < m.events[j].startStep })
	return m
}

func computeDecayTable(stepCount int, offsetSteps float64) []float32 {
	integrate := func(age int) float64 { return 1 - math.Pow(1+float64(age)/offsetSteps, 1-decayExponent) }
	table := make([]float32, stepCount)
	for age := range table {
		table[age] = float32((integrate(age+1) - integrate(age)) / integrate(stepCount))
	}
	return table
}

// drawVideos creates uploads at a constant rate, from lifetimeSteps before the
// trace to its end. Popularity quantiles are stratified within blocks of
// uploads, so that every seed has the same heavy tail.
func (m *demandModel) drawVideos(workload Workload, libraryVideoCount int, random *rand.Rand) {
	videosPerStep := float64(libraryVideoCount) / float64(m.lifetimeSteps)
	m.models = make([]videoModel, int(videosPerStep*float64(m.lifetimeSteps+m.stepCount)))
	blockSize := max(1, libraryVideoCount/15)
	var strata []int
	for index := range m.models {
		if index%blockSize == 0 {
			strata = random.Perm(blockSize)
		}
		quantile := (float64(strata[index%blockSize]) + random.Float64()) / float64(blockSize)
		deviations := min(math.Sqrt2*math.Erfinv(2*quantile-1), maxPopularityDeviations)
		driftPeriod := (2 + 8*random.Float64()) * float64(day)
		model := videoModel{
			meanFraction: float32(1 - 2*meanPrefixShare*random.Float64()*(1-prefixFraction)),
			createdStep:  int32(int(float64(index)/videosPerStep) - m.lifetimeSteps),
			driftPhase:   random.Uint32(),
			driftRate:    uint32(float64(m.stepDuration) / driftPeriod * math.MaxUint32),
			decayClass:   uint8(random.IntN(len(m.decayTables))),
		}
		for region, share := range drawRegionShares(random) {
			model.popularity[region] = float32(share * math.Exp(workload.PopularitySigma*deviations))
		}
		m.models[index] = model
	}
}

func drawRegionShares(random *rand.Rand) [RegionCount]float64 {
	if random.Float64() >= regionalVideoShare {
		return [RegionCount]float64{1.0 / 3, 1.0 / 3, 1.0 / 3}
	}
	const otherShare = (1 - homeRegionShare) / 2
	shares := [RegionCount]float64{otherShare, otherShare, otherShare}
	shares[random.IntN(RegionCount)] = homeRegionShare
	return shares
}

func drawSizeBytes(random *rand.Rand) int64 {
	return int64(min(minVideoBytes+random.ExpFloat64()*(meanVideoBytes-minVideoBytes), maxVideoBytes))
}

// estimateOrganicReads returns the sum of the rates over the trace, from a
// sample of its steps. It must run before any event is drawn.
func (m *demandModel) estimateOrganicReads() float64 {
	const sampleCount = 101
	var demands []Demand
	total := 0.0
	for sample := range sampleCount {
		_, demands = m.computeDemands(sample*m.stepCount/sampleCount, 1, demands)
		total += sumDemands(demands)
	}
	return total * float64(m.stepCount) / sampleCount
}

// drawEvents spreads totalReads over about videoCount videos of any age and
// popularity, in groups of groupSize that share a start and a regional audience.
func (m *demandModel) drawEvents(videoCount float64, groupSize int, halfLife time.Duration, totalReads float64, random *rand.Rand) {
	groupCount := int(math.Ceil(videoCount / float64(groupSize)))
	halfLifeSteps := float64(halfLife) / float64(m.stepDuration)
	meanInitialRate := totalReads / float64(groupCount*groupSize) * (1 - math.Exp2(-1/halfLifeSteps))
	for group := range groupCount {
		startStep := int((float64(group) + random.Float64()) / float64(groupCount) * float64(m.stepCount))
		first, end := m.findLibrary(startStep)
		shares := drawRegionShares(random)
		for range groupSize {
			event := demandEvent{video: first + random.IntN(end-first), startStep: startStep, halfLifeSteps: halfLifeSteps}
			rate := meanInitialRate * random.ExpFloat64()
			for region, share := range shares {
				event.initialRate[region] = rate * share
			}
			m.events = append(m.events, event)
		}
	}
}

// findLibrary returns the range of the videos that exist during step.
func (m *demandModel) findLibrary(step int) (first, end int) {
	findFirstAfter := func(step int) int {
		return sort.Search(len(m.models), func(index int) bool { return int(m.models[index].createdStep) > step })
	}
	return findFirstAfter(step - m.lifetimeSteps), findFirstAfter(step)
}

// computeDemands returns scale times the rates of the videos from first on. It reuses buffer.
func (m *demandModel) computeDemands(step int, scale float64, buffer []Demand) (first int, demands []Demand) {
	var regionScales [RegionCount]float32
	for region := range regionScales {
		localDays := float64(step)*float64(m.stepDuration)/float64(day) + float64(region)/8 // 3 hours apart
		regionScales[region] = float32(scale * (1 + dailyAmplitude*math.Sin(2*math.Pi*localDays)))
	}
	first, end := m.findLibrary(step)
	demands = append(buffer[:0], make([]Demand, end-first)...)
	for index := range demands {
		model, demand := &m.models[first+index], &demands[index]
		factor := m.decayTables[model.decayClass][step-int(model.createdStep)] *
			m.driftTable[(model.driftPhase+uint32(step)*model.driftRate)>>(32-driftTableBits)]
		demand.MeanFraction = model.meanFraction
		for region := range RegionCount {
			demand.ReadsPerStep[region] = model.popularity[region] * factor * regionScales[region]
		}
	}
	for _, event := range m.findRecentEvents(step) {
		halfLifeCount := float64(step-event.startStep) / event.halfLifeSteps
		if halfLifeCount >= eventHalfLifeCount || event.video < first {
			continue
		}
		factor := math.Exp2(-halfLifeCount)
		for region, rate := range event.initialRate {
			demands[event.video-first].ReadsPerStep[region] += float32(rate*factor) * regionScales[region]
		}
	}
	return first, demands
}

// findRecentEvents returns the events that have started by step and may not have ended.
func (m *demandModel) findRecentEvents(step int) []demandEvent {
	findFirstAfter := func(step int) int {
		return sort.Search(len(m.events), func(index int) bool { return m.events[index].startStep > step })
	}
	return m.events[findFirstAfter(step-1-int(eventHalfLifeCount*revivalHalfLife/m.stepDuration)):findFirstAfter(step)]
}

func sumDemands(demands []Demand) float64 {
	total := 0.0
	for index := range demands {
		total += float64(demands[index].sumRegions())
	}
	return total
}

func (d *Demand) sumRegions() float32 {
	return d.ReadsPerStep[0] + d.ReadsPerStep[1] + d.ReadsPerStep[2]
}
