package status

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// buildSummaries returns the summaries of a group that has its target layout.
func buildSummaries(clusterMap *clustermap.Map, committed, hot wire.Digest) []*wire.Summary {
	summaries := make([]*wire.Summary, clusterMap.GetAllSlots().Count())
	for slot := range summaries {
		summaries[slot] = &wire.Summary{Fragments: committed}
		if clusterMap.GetCandidateSlots().Has(slot) {
			summaries[slot].CommitMarkers = committed
		}
		if clusterMap.GetPrimarySlots().Has(slot) {
			summaries[slot].Hot, summaries[slot].HotCount = hot, hot.Count
		}
	}
	return summaries
}

func TestAssessGroup(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	committed, hot := wire.Digest{Count: 100, Sum: 1}, wire.Digest{Count: 7, Sum: 2}
	testCases := []struct {
		name                                                    string
		damage                                                  func(summaries []*wire.Summary)
		expectedDegraded, expectedAtRisk, expectedCriticalCount int
	}{
		{"healthy", func([]*wire.Summary) {}, 0, 0, 0},
		{"fragment holder down", func(summaries []*wire.Summary) { summaries[5] = nil }, 100, 0, 26},
		{"primary down", func(summaries []*wire.Summary) { summaries[0] = nil }, 107, 0, 26},
		{"backfill in progress", func(summaries []*wire.Summary) { summaries[5].Fragments.Count = 60 }, 40, 0, 26},
		{"equal count of other videos", func(summaries []*wire.Summary) { summaries[5].Fragments.Sum++ }, 1, 0, 26},
		{"two holders short", func(summaries []*wire.Summary) { summaries[5], summaries[6].Fragments.Count = nil, 90 }, 100, 10, 25},
		{"region down", func(summaries []*wire.Summary) { clear(summaries[9:18]) }, 107, 107, 18},
		{"upload written as 3+3", func(summaries []*wire.Summary) {
			for _, slot := range []int{0, 1, 2, 9, 10, 11} {
				summaries[slot].Hot, summaries[slot].HotCount = hot, hot.Count
			}
			summaries[18].Hot, summaries[19].Hot = wire.Digest{}, wire.Digest{}
		}, 7, 0, 6},
	}
	for _, testCase := range testCases {
		summaries := buildSummaries(clusterMap, committed, hot)
		testCase.damage(summaries)
		health := assessGroup(clusterMap, 0, groupSummaries{current: summaryRounds{summaries}})
		if health.degradedCount != testCase.expectedDegraded || health.atRiskCount != testCase.expectedAtRisk ||
			health.critical.Count() != testCase.expectedCriticalCount || health.committedCount != 100 || health.hotCount != 7 {
			t.Errorf("%s: health=%+v criticalCount=%d", testCase.name, health, health.critical.Count())
		}
	}
}

func TestUnreachableNodesAreNotHealthy(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	silent := make([]*wire.Summary, 27)
	if health := assessGroup(clusterMap, 0, groupSummaries{current: summaryRounds{silent}}); clusterMap.IsWithinFaultBudget(0, health.silentCandidates) {
		t.Errorf("a group with no answer counts as assessed: health=%+v", health)
	}
	degraded := buildSummaries(clusterMap, digestRange(0, 100), wire.Digest{})
	degraded[5].Fragments = digestRange(0, 95)
	if health := assessGroup(clusterMap, 0, groupSummaries{current: summaryRounds{degraded, silent}}); health.degradedCount != 5 || health.atRiskCount != 0 {
		t.Errorf("a round with no answer changed the assessment: health=%+v", health)
	}
}

// digestRange returns the digest of the videos from first to end, exclusive. A video's hash is its index squared.
func digestRange(first, end int) (digest wire.Digest) {
	for index := first; index < end; index++ {
		digest.Count, digest.Sum = digest.Count+1, digest.Sum+uint64(index*index)
	}
	return digest
}

// Each holder answers at its own point of a bulk demotion, and each candidate lags behind the fragments by its
// own count of commit markers.
func TestBulkDemotionIsNotDamage(t *testing.T) {
	const videoCount = 1000
	clusterMap := placementtest.CreateMap(t, 9, 10)
	rapid.Check(t, func(t *rapid.T) {
		var rounds summaryRounds
		for _, firstEncodedCount := range []int{100, 500} {
			summaries := buildSummaries(clusterMap, wire.Digest{}, wire.Digest{})
			for slot, summary := range summaries {
				encodedCount := rapid.IntRange(firstEncodedCount, firstEncodedCount+400).Draw(t, "encodedCount")
				markerCount := rapid.IntRange(0, encodedCount-1).Draw(t, "markerCount")
				summary.Fragments = digestRange(0, encodedCount)
				if clusterMap.GetCandidateSlots().Has(slot) {
					summary.CommitMarkers = digestRange(0, markerCount)
				}
				if clusterMap.GetPrimarySlots().Has(slot) {
					summary.Hot = digestRange(markerCount, videoCount)
					summary.HotCount = summary.Hot.Count
				}
			}
			rounds = append(rounds, summaries)
		}
		health := assessGroup(clusterMap, 0, groupSummaries{current: rounds})
		if health.degradedCount != 0 || health.atRiskCount != 0 || health.hotCount+health.committedCount != videoCount {
			t.Fatalf("health=%+v", health)
		}
	})
}

func TestNewVideosDoNotHideMissingOnes(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	var rounds summaryRounds
	for _, addedCount := range []int{0, 50} {
		summaries := buildSummaries(clusterMap, digestRange(0, 100+addedCount), digestRange(500, 510+addedCount))
		for _, slot := range []int{0, 1} {
			summaries[slot].Fragments, summaries[slot].Hot = digestRange(3, 100+addedCount), digestRange(502, 510+addedCount)
		}
		rounds = append(rounds, summaries)
	}
	if health := assessGroup(clusterMap, 0, groupSummaries{current: rounds}); health.degradedCount != 5 || health.atRiskCount != 5 {
		t.Errorf("health=%+v, expected 3 committed and 2 hot videos at risk", health)
	}
}

func TestCountUnreadable(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	testCases := []struct {
		name                                      string
		silentCount, promotedCount, expectedCount int
		getFragments                              func(slot int) wire.Digest // Of slots 0 to 12, if set.
	}{
		{"15 of 15 fragments", 12, 0, 0, nil},
		{"14 of 15 fragments", 13, 0, 100, nil},
		{"promoted videos have a replica", 13, 30, 70, nil},
		{"silent holders and others that lack two videos", 2, 30, 2, func(int) wire.Digest { return digestRange(2, 100) }},
		{"13 holders lack one video", 0, 30, 1, func(int) wire.Digest { return digestRange(1, 100) }},
		{"13 holders lack different videos", 0, 0, 0, func(slot int) wire.Digest { return digestRange(slot+1, slot+100) }},
	}
	for _, testCase := range testCases {
		summaries := buildSummaries(clusterMap, digestRange(0, 100), wire.Digest{})
		for slot := 0; slot <= 12 && testCase.getFragments != nil; slot++ {
			summaries[slot].Fragments = testCase.getFragments(slot)
		}
		clear(summaries[len(summaries)-testCase.silentCount:])
		health := assessGroup(clusterMap, 0, groupSummaries{current: summaryRounds{summaries}})
		if actualCount := health.countUnreadable(testCase.promotedCount); actualCount != testCase.expectedCount {
			t.Errorf("%s: actualCount=%d expectedCount=%d", testCase.name, actualCount, testCase.expectedCount)
		}
	}
}
