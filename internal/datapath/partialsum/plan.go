package partialsum

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// maxSlowCrossingCount lets a plan omit two slow sources in each of its regions.
const maxSlowCrossingCount = 3

// plan is the choice of sources for one task.
type plan struct {
	sources      clustermap.SlotSet
	remoteRegion int
	// relayRegion sums the sources outside remoteRegion. It is the rebuilding one, unless that has almost no source.
	relayRegion int
	// crossingCount is the bytes that cross between regions, in fragments.
	crossingCount int
}

// choosePlan returns the cheapest plan for a node of region, and of equal ones that with preferredRegion. It
// reports false if the task has too few sources, or if decoding the video is no worse.
func choosePlan(clusterMap *clustermap.Map, task Task, region, preferredRegion int) (best plan, isUseful bool) {
	group := task.ID.GetGroup()
	best = buildPlan(clusterMap, task, region, preferredRegion)
	if other := buildPlan(clusterMap, task, region, getThirdRegion(region, preferredRegion)); other.crossingCount < best.crossingCount {
		best = other
	}
	if best.sources.Count() <= clusterMap.GetDataFragmentCount(group) {
		return plan{}, false
	}
	decodeCrossingCount := clusterMap.GetDataFragmentCount(group) - (best.sources & clusterMap.GetRegionSlots(group, region)).Count()
	// A video of one chunk costs messages rather than bytes, and only sums share their messages.
	return best, best.crossingCount < decodeCrossingCount || task.ID.GetChunkCount() == 1
}

// choosePlanAroundBusySlots is choosePlan without the sources in busySlots, unless more than maxExtraCrossingCount
// further fragments would then cross between regions.
func choosePlanAroundBusySlots(clusterMap *clustermap.Map, task Task, region, preferredRegion int,
	busySlots clustermap.SlotSet, maxExtraCrossingCount int,
) (best plan, isUseful bool) {
	if best, isUseful = choosePlan(clusterMap, task, region, preferredRegion); best.sources&busySlots == 0 || !isUseful {
		return best, isUseful
	}
	task.Sources &^= busySlots
	if other, isUseful := choosePlan(clusterMap, task, region, preferredRegion); isUseful && other.crossingCount <= best.crossingCount+maxExtraCrossingCount {
		return other, true
	}
	return best, true
}

// omitSlowSources returns task without the sources in slowSlots, unless more than maxSlowCrossingCount further fragments
// would then cross between regions. A call waits for all of its sources, and one slow source makes it time out.
func omitSlowSources(clusterMap *clustermap.Map, task Task, region, preferredRegion int, slowSlots clustermap.SlotSet) Task {
	if slowSlots == 0 {
		return task
	}
	if chosen, _ := choosePlanAroundBusySlots(clusterMap, task, region, preferredRegion, slowSlots, maxSlowCrossingCount); chosen.sources != 0 && chosen.sources&slowSlots == 0 {
		task.Sources &^= slowSlots
	}
	return task
}

// buildPlan takes all sources of remoteRegion, which cross as one sum per target, then those of region, whose disks
// take part in every plan, and then those of the third region, which cross whole. If most of the rest lie in the third
// region, that sums them instead.
func buildPlan(clusterMap *clustermap.Map, task Task, region, remoteRegion int) plan {
	group := task.ID.GetGroup()
	result, thirdRegion := plan{remoteRegion: remoteRegion, relayRegion: region}, getThirdRegion(region, remoteRegion)
	// The group rotates the choice, so that all holders share the reads, and a batch needs few coefficients.
	rotation := int(group) % clusterMap.GetWidth(group)
	for _, sourceRegion := range [...]int{remoteRegion, region, thirdRegion} {
		for position := range clusterMap.GetWidth(group) {
			slot := sourceRegion*clusterMap.GetWidth(group) + (position+rotation)%clusterMap.GetWidth(group)
			if task.Sources.Has(slot) && !task.Targets.Has(slot) && result.sources.Count() <= clusterMap.GetDataFragmentCount(group) {
				result.sources = result.sources.With(slot)
			}
		}
	}
	result.crossingCount = task.Targets.Count() + (result.sources & clusterMap.GetRegionSlots(group, thirdRegion)).Count()
	// The local sources then cross, and for each target both sums and one control sum.
	localCount := (result.sources & clusterMap.GetRegionSlots(group, region)).Count()
	if crossingCount := localCount + 3*task.Targets.Count(); crossingCount < result.crossingCount {
		result.relayRegion, result.crossingCount = thirdRegion, crossingCount
	}
	return result
}

func getThirdRegion(first, second int) int { return clustermap.RegionCount - first - second }
