package status

import (
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// summaryRounds holds one group's summaries by round and then by slot, with nil where the holder did
// not answer. Each round starts after the previous one has ended.
//
// The holders of one round answer at different times, so an upload, demotion or delete in progress
// makes their digests differ. A video is therefore expected only if some holder had it in every round,
// and missing from a slot only if the slot lacked it in every round.
type summaryRounds [][]*wire.Summary

// digestSelector returns the digest of one set of a holder's videos.
type digestSelector func(*wire.Summary) wire.Digest

func getTombstones(summary *wire.Summary) wire.Digest    { return summary.Tombstones }
func getCommitMarkers(summary *wire.Summary) wire.Digest { return summary.CommitMarkers }
func getFragments(summary *wire.Summary) wire.Digest     { return summary.Fragments }
func getHot(summary *wire.Summary) wire.Digest           { return summary.Hot }

// getLive selects the videos with a replica or a commit marker. Unlike the hot videos, that set does not
// depend on which commit markers of a demotion have arrived.
func getLive(summary *wire.Summary) wire.Digest {
	return wire.Digest{Count: summary.CommitMarkers.Count + summary.Hot.Count, Sum: summary.CommitMarkers.Sum + summary.Hot.Sum}
}

// getLiveIncludingInFlight has a count only.
func getLiveIncludingInFlight(summary *wire.Summary) wire.Digest {
	return wire.Digest{Count: summary.CommitMarkers.Count + summary.HotCount}
}

// findExtremes returns the smallest and the largest of a slot's digests.
func (rounds summaryRounds) findExtremes(slot int, getDigest digestSelector) (smallest, largest wire.Digest) {
	hasAnswered := false
	for _, summaries := range rounds {
		if summaries[slot] == nil {
			continue
		}
		digest := getDigest(summaries[slot])
		if !hasAnswered || digest.Count <= smallest.Count {
			smallest = digest
		}
		if digest.Count >= largest.Count {
			largest = digest
		}
		hasAnswered = true
	}
	return smallest, largest
}

// findSilentSlots returns those of slots that answered in no round.
func (rounds summaryRounds) findSilentSlots(slots clustermap.SlotSet) clustermap.SlotSet {
	for _, summaries := range rounds {
		for slot, summary := range summaries {
			if summary != nil {
				slots = slots.Without(slot)
			}
		}
	}
	return slots
}

func (rounds summaryRounds) hasRecentLoss(slot int) bool {
	return slices.ContainsFunc(rounds, func(summaries []*wire.Summary) bool { return summaries[slot] != nil && summaries[slot].HasRecentLoss })
}

// findExpected returns the largest digest that one of slots reached in all its answers.
func (rounds summaryRounds) findExpected(slots clustermap.SlotSet, getDigest digestSelector) (expected wire.Digest) {
	for slot := range slots.All() {
		if smallest, _ := rounds.findExtremes(slot, getDigest); smallest.Count > expected.Count {
			expected = smallest
		}
	}
	return expected
}

// countHotShortfall returns by how many the hot videos exceeded the slot's replicas of them in every round.
// It keeps the commit markers that a candidate gains between rounds from counting as replicas.
func (rounds summaryRounds) countHotShortfall(candidates clustermap.SlotSet, slot int) int {
	smallestCount := math.MaxInt
	for round, summaries := range rounds {
		if current := rounds[round : round+1]; summaries[slot] != nil {
			hotCount := int(current.findExpected(candidates, getLive).Count) - int(current.findExpected(candidates, getCommitMarkers).Count)
			smallestCount = min(smallestCount, hotCount-int(summaries[slot].HotCount))
		}
	}
	return smallestCount
}

// comparison counts the expected videos that a slot lacks.
type comparison struct {
	rounds          summaryRounds
	getActual       digestSelector
	expected        wire.Digest
	expectedByRound []wire.Digest
}

// compare expects every slot's getActual to contain the getExpected of referenceSlots.
func (rounds summaryRounds) compare(referenceSlots clustermap.SlotSet, getExpected, getActual digestSelector) comparison {
	result := comparison{rounds: rounds, getActual: getActual, expected: rounds.findExpected(referenceSlots, getExpected)}
	for round := range rounds {
		result.expectedByRound = append(result.expectedByRound, rounds[round:round+1].findExpected(referenceSlots, getExpected))
	}
	return result
}

func (comparison comparison) countMissing(slot int) int {
	_, largest := comparison.rounds.findExtremes(slot, comparison.getActual)
	return max(countMissing(comparison.expected, largest), comparison.countConstantlyMissing(slot))
}

// countConstantlyMissing returns the count of missing videos if every round shows the same ones, and
// otherwise zero. It keeps the videos that a slot gains between rounds from hiding those that it lacks.
func (comparison comparison) countConstantlyMissing(slot int) (missingCount int) {
	var previousDifference wire.Digest
	for round, expected := range comparison.expectedByRound {
		summary := comparison.rounds[round][slot]
		if summary == nil {
			return 0
		}
		actual := comparison.getActual(summary)
		difference := wire.Digest{Count: expected.Count - actual.Count, Sum: expected.Sum - actual.Sum}
		if round > 0 && difference != previousDifference {
			return 0
		}
		previousDifference, missingCount = difference, countMissing(expected, actual)
	}
	return missingCount
}

// countMissing returns a lower bound on the videos of expected that actual lacks.
func countMissing(expected, actual wire.Digest) int {
	if actual.Count == expected.Count && actual != expected {
		return 1
	}
	return max(0, int(expected.Count)-int(actual.Count))
}
