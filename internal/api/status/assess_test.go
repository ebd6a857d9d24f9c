package status

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These tests cover what digests alone prove, which is the result once a status may compare no more records.
// simulation/status_counts_test.go has the exact counts, which need the comparison of records.
// A video at risk adds no critical machine, because it makes every node unsafe to stop.

// buildSummaries returns the summaries of a group that has its target layout.
func buildSummaries(clusterMap *clustermap.Map, committed, hot wire.Digest) []*wire.Summary {
	summaries := make([]*wire.Summary, clusterMap.GetAllSlots(0).Count())
	for slot := range summaries {
		summaries[slot] = &wire.Summary{IsSynced: true, Fragments: committed, FragmentIndexes: 1 << slot}
		if clusterMap.GetCandidateSlots(0).Has(slot) {
			summaries[slot].CommitMarkers = committed
		}
		if clusterMap.GetPrimarySlots(0).Has(slot) {
			summaries[slot].Hot, summaries[slot].HotCount = hot, hot.Count
		}
	}
	return summaries
}

// assessSummaries estimates group 0, each of whose nodes has report.
func assessSummaries(clusterMap *clustermap.Map, summaries []*wire.Summary, report Report) estimate {
	group, reports := listHolders(clusterMap, 0), nodeReports{}
	for slot, summary := range summaries {
		group.holders[slot].summary, reports[group.holders[slot].node] = summary, nodeReport{Report: report}
	}
	health := group.markFaults(reports)
	result := group.assessDigests(group.getSummaryDigests())
	result.add(health, 1)
	return result
}

func TestAssessGroup(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	committed, hot := wire.Digest{Count: 100, Sum: 1}, wire.Digest{Count: 7, Sum: 2}
	testCases := []struct {
		name                                                    string
		damage                                                  func(summaries []*wire.Summary)
		expectedDegraded, expectedAtRisk, expectedCriticalCount int
		expectedPrecision                                       precision
	}{
		{"healthy", func([]*wire.Summary) {}, 0, 0, 0, precisionExact},
		{"fragment holder down", func(summaries []*wire.Summary) { summaries[5] = nil }, 100, 0, 26, precisionExact},
		{"primary down", func(summaries []*wire.Summary) { summaries[0] = nil }, 107, 0, 26, precisionExact},
		{"backfill in progress", func(summaries []*wire.Summary) { summaries[5].Fragments.Count = 60 }, 40, 0, 26, precisionVerdict},
		{"equal count of other videos", func(summaries []*wire.Summary) { summaries[5].Fragments.Sum++ }, 1, 0, 26, precisionNone},
		{"surplus", func(summaries []*wire.Summary) { summaries[5].Fragments.Count = 120 }, 1, 0, 26, precisionNone},
		{"fragments of another slot", func(summaries []*wire.Summary) { summaries[5].FragmentIndexes |= 1 }, 1, 0, 26, precisionNone},
		{"release 0.3.0", func(summaries []*wire.Summary) { summaries[5].FragmentIndexes = 0 }, 1, 0, 26, precisionNone},
		{"two holders short, before any inspection", func(summaries []*wire.Summary) { summaries[5], summaries[6].Fragments.Count = nil, 90 }, 100, 100, 0, precisionNone},
		{"region down", func(summaries []*wire.Summary) { clear(summaries[9:18]) }, 107, 107, 0, precisionExact},
		{"upload written as 3+3", func(summaries []*wire.Summary) {
			for _, slot := range []int{0, 1, 2, 9, 10, 11} {
				summaries[slot].Hot, summaries[slot].HotCount = hot, hot.Count
			}
			summaries[18].Hot, summaries[19].Hot = wire.Digest{}, wire.Digest{}
		}, 7, 0, 6, precisionVerdict},
	}
	clusterMap.Groups[0].Version++
	for _, testCase := range testCases {
		summaries := buildSummaries(clusterMap, committed, hot)
		testCase.damage(summaries)
		health := assessSummaries(clusterMap, summaries, Report{RepairQueue: 1})
		if health.degradedCount != testCase.expectedDegraded || health.atRiskCount != testCase.expectedAtRisk || health.precision != testCase.expectedPrecision ||
			len(health.criticalMachines) != testCase.expectedCriticalCount || health.committedCount != 100 || health.hotCount != 7 {
			t.Errorf("%s: health=%+v", testCase.name, health)
		}
	}
}

// Slot 5 is silent, and slot 6 has 90 fragments for 100 videos. Only the records tell how many of those are uncommitted.
func TestTwoHoldersShort(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	for uncommittedCount, expectedAtRisk := range map[int]int{0: 10, 30: 40} {
		group, summaries := listHolders(clusterMap, 0), buildSummaries(clusterMap, wire.Digest{}, wire.Digest{})
		summaries[5] = nil
		for slot, summary := range summaries {
			group.holders[slot].summary = summary
		}
		group.markFaults(nodeReports{group.holders[6].node: {Report: Report{RepairQueue: 1}}})
		current := comparison{inventoryReader: inventoryReader{groupHolders: group}}
		for video := range 100 {
			holdings := make([]wire.Holding, len(summaries))
			for slot := range holdings {
				if slot != 5 && (slot != 6 || video < 90-uncommittedCount) {
					holdings[slot] = wire.Holding{IsCommitted: clusterMap.GetCandidateSlots(0).Has(slot), Fragments: 1 << slot}
				}
			}
			current.inspected = append(current.inspected, inspectedVideo{holdings: holdings})
		}
		health, err := current.assessInspectedVideos(t.Context())
		if err != nil || health.committedCount != 100 || health.degradedCount != 100 || health.atRiskCount != expectedAtRisk ||
			health.possiblyAtRiskCount != 0 || len(health.criticalMachines) != 26 {
			t.Errorf("uncommittedCount=%d expectedAtRisk=%d: health=%+v err=%v", uncommittedCount, expectedAtRisk, health, err)
		}
	}
}

func TestUnreachableNodesAreNotHealthy(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	if health := assessSummaries(clusterMap, make([]*wire.Summary, 27), Report{}); clusterMap.IsWithinFaultBudget(0, health.silentCandidates) {
		t.Errorf("a group with no answer counts as assessed: health=%+v", health)
	}
	empty := slices.Repeat([]*wire.Summary{{}}, 27)
	if health := assessSummaries(clusterMap, empty, Report{FailedVolumes: 1}); clusterMap.IsWithinFaultBudget(0, health.silentCandidates) {
		t.Errorf("a group whose volumes are all absent counts as assessed: health=%+v", health)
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
		summaries := buildSummaries(clusterMap, wire.Digest{}, wire.Digest{})
		for slot, summary := range summaries {
			encodedCount := rapid.IntRange(100, 900).Draw(t, "encodedCount")
			markerCount := rapid.IntRange(0, encodedCount-1).Draw(t, "markerCount")
			summary.Fragments = digestRange(0, encodedCount)
			if clusterMap.GetCandidateSlots(0).Has(slot) {
				summary.CommitMarkers = digestRange(0, markerCount)
			}
			if clusterMap.GetPrimarySlots(0).Has(slot) {
				summary.Hot = digestRange(markerCount, videoCount)
				summary.HotCount = summary.Hot.Count
			}
		}
		health := assessSummaries(clusterMap, summaries, Report{})
		if health.degradedCount != 0 || health.atRiskCount != 0 || health.hotCount+health.committedCount != videoCount {
			t.Fatalf("health=%+v", health)
		}
	})
}

// Random records are added to and removed from the target layouts of a few videos. The hash of video i is bit i.
func TestDigestsAreNeverSaferThanRecords(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	rapid.Check(t, func(t *rapid.T) {
		group, summaries := listHolders(clusterMap, 0), buildSummaries(clusterMap, wire.Digest{}, wire.Digest{})
		var expected groupHealth
		for video := range 4 {
			layout, isHot := make(videoLayout, len(summaries)), rapid.Bool().Draw(t, "isHot")
			for slot, member := range group.holders {
				if layout[slot] = member.committedTarget; isHot {
					layout[slot] = member.hotTarget
				}
			}
			for _, slot := range rapid.SliceOfN(rapid.IntRange(0, len(layout)-1), 0, 3).Draw(t, "changedSlots") {
				layout[slot] ^= rapid.SampledFrom([]recordSet{fragmentRecord, layout[slot]}).Draw(t, "changedRecords")
			}
			expected.add(group.assessVideo(layout), 1)
			for slot, summary := range summaries {
				for record, digest := range map[recordSet]*wire.Digest{replicaRecord: &summary.Hot, markerRecord: &summary.CommitMarkers, fragmentRecord: &summary.Fragments} {
					if layout[slot]&record != 0 {
						digest.Count, digest.Sum = digest.Count+1, digest.Sum+1<<video
					}
				}
			}
		}
		actual := assessSummaries(clusterMap, summaries, Report{RepairQueue: rapid.Int64Range(0, 1).Draw(t, "repairQueue")})
		for slot, summary := range summaries {
			group.holders[slot].summary = summary
		}
		for _, health := range []groupHealth{actual.groupHealth, group.excludeDifferingFragments(actual)} {
			omitsCritical := slices.ContainsFunc(expected.criticalMachines, func(machine int) bool { return !slices.Contains(health.criticalMachines, machine) })
			isSafer := health.atRiskCount < expected.atRiskCount || health.degradedCount == 0 && expected.degradedCount > 0 || health.atRiskCount == 0 && omitsCritical
			if isSafer && !health.isUnproved {
				t.Fatalf("actual=%+v expected=%+v", health, expected)
			}
		}
	})
}

func TestCountUnreadable(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	for silentCount, expectedCount := range map[int]int{12: 0, 13: 100} {
		summaries := buildSummaries(clusterMap, digestRange(0, 100), wire.Digest{})
		clear(summaries[len(summaries)-silentCount:])
		if actualCount := assessSummaries(clusterMap, summaries, Report{}).unreadableCount; actualCount != expectedCount {
			t.Errorf("silentCount=%d: actualCount=%d expectedCount=%d", silentCount, actualCount, expectedCount)
		}
	}
}

func TestUpperBoundAloneIsUnprovedAndNotAtRisk(t *testing.T) {
	bounded, proved := groupHealth{atRiskCount: 100, possiblyAtRiskCount: 100}, groupHealth{atRiskCount: 1}
	alone, together := []groupHealth{bounded}, []groupHealth{bounded, proved}
	resolveUpperBounds(alone)
	resolveUpperBounds(together)
	if !alone[0].isUnproved || alone[0].atRiskCount != 0 || together[0].isUnproved || together[0].atRiskCount != 100 {
		t.Errorf("alone=%+v together=%+v", alone[0], together[0])
	}
}

// Each of three videos lacks the replicas of another region, so no holder's digest covers them all.
func TestAtRiskBoundCoversVideosOutsideLargestDigest(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	summaries := buildSummaries(clusterMap, wire.Digest{}, wire.Digest{})
	for slot := range clusterMap.GetPrimarySlots(0).All() {
		summaries[slot].Hot = wire.Digest{Count: 2, Sum: 0b111 &^ (1 << (slot / 3))}
	}
	if health := assessSummaries(clusterMap, summaries, Report{RepairQueue: 1}); health.atRiskCount < 3 {
		t.Errorf("atRiskCount=%d, expected at least 3", health.atRiskCount)
	}
}

func TestRepairingPrimaryMayHaveLastReplica(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	summaries := buildSummaries(clusterMap, wire.Digest{}, digestRange(0, 100))
	summaries[0].Hot = digestRange(50, 101)
	if health := assessSummaries(clusterMap, summaries, Report{RepairQueue: 1}); !health.hasUninspectedReplicas {
		t.Errorf("health=%+v, although one video has a single replica", health.groupHealth)
	}
}
