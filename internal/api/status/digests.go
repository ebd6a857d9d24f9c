package status

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// holderDigests are one holder's digests of a group or of a bucket. Those of a silent holder are empty.
type holderDigests struct {
	hot, markers, fragments wire.Digest
	// unreliable are the kinds whose digests may include records that do not count: fragments of another slot, or
	// records on a stalled disk.
	unreliable recordSet
	// isFragmentDifferenceFault means that no write in progress is assumed to explain a difference in fragments.
	isFragmentDifferenceFault bool
}

// getSummaryDigests returns the digests of the whole group, by holder.
func (group *groupHolders) getSummaryDigests() []holderDigests {
	digests := make([]holderDigests, len(group.holders))
	for index, member := range group.holders {
		if summary := member.summary; summary != nil {
			digests[index] = holderDigests{hot: summary.Hot, markers: summary.CommitMarkers, fragments: summary.Fragments}
			if group.mayHaveOtherFragments(member) {
				digests[index].unreliable = fragmentRecord
			}
		}
	}
	return digests
}

func (digests *holderDigests) getDigest(record recordSet) *wire.Digest {
	switch record {
	case replicaRecord:
		return &digests.hot
	case markerRecord:
		return &digests.markers
	default:
		return &digests.fragments
	}
}

// removeVideo subtracts a video from the digests of records. If holding is of another instant than the digests, the
// remainder may be no set's digest. It then equals another holder's only if both have the same other videos.
func (digests *holderDigests) removeVideo(id videoid.ID, holding wire.Holding, records recordSet) {
	removeFrom := func(record recordSet, isIncluded bool) {
		if digest := digests.getDigest(record); isIncluded && records&record != 0 {
			digest.Count, digest.Sum = max(digest.Count, 1)-1, digest.Sum-id.GetHash()
		}
	}
	removeFrom(replicaRecord, holding.HasReplica && !holding.IsCommitted)
	removeFrom(markerRecord, holding.IsCommitted)
	removeFrom(fragmentRecord, holding.Fragments != 0)
}

// precision says how much digests have proved about a set of videos.
type precision int

const (
	// precisionExact means that each holder has all of the videos or none, and that no write in progress can be the reason.
	precisionExact precision = iota
	// precisionVerdict means that the records would change at most the counts, and which machines are critical.
	precisionVerdict
	// precisionNone means that only the records can tell whether a video is degraded or at risk.
	precisionNone
)

// estimate is the assessment of a set of videos by digests alone. A holder's records count only if its digest equals
// that of the set, so a surplus never offsets a shortfall. The exception is a difference on a holder without a
// visible fault, which is probably a write in progress: that sets isUnproved.
type estimate struct {
	groupHealth
	precision precision
	digests   []holderDigests // Its input.
}

// excludeDifferingFragments returns the health of part without the assumption that differing fragments are writes in progress.
// A fragment alone is no video, so counting none of such a holder's gives a bound. That does not hold for a replica or a commit marker.
func (group *groupHolders) excludeDifferingFragments(part estimate) groupHealth {
	if !part.isUnproved {
		return part.groupHealth
	}
	digests := slices.Clone(part.digests)
	for index := range digests {
		digests[index].isFragmentDifferenceFault = true
	}
	if bound := group.assessDigests(digests); !bound.isUnproved && bound.possiblyLostCount == bound.unreadableCount {
		return bound.groupHealth
	}
	return part.groupHealth
}

// assessDigests assesses the hot and the committed videos that digests, by holder, cover.
func (group *groupHolders) assessDigests(digests []holderDigests) estimate {
	result, committed := group.assessTier(digests, replicaRecord), group.assessTier(digests, markerRecord, fragmentRecord)
	result.add(committed.groupHealth, 1)
	result.precision = max(result.precision, committed.precision)
	if result.isUnproved || result.hasUninspectedReplicas { // A video may be hot on one holder, and committed on another.
		liveCount := 0
		for _, held := range digests {
			liveCount = max(liveCount, int(held.hot.Count+held.markers.Count))
		}
		result.hotCount = max(0, liveCount-result.committedCount)
	}
	return result
}

// assessTier assesses the videos of the largest digest of records[0], by the digests of all records.
func (group *groupHolders) assessTier(digests []holderDigests, records ...recordSet) (result estimate) {
	result.digests = digests
	var expected wire.Digest
	for index := range digests {
		if digest := *digests[index].getDigest(records[0]); digest.Count > expected.Count || expected == (wire.Digest{}) {
			expected = digest
		}
	}
	if expected == (wire.Digest{}) {
		return result
	}
	// possible adds the holders that may have any of the videos to assumed.
	assumed, possible := make(videoLayout, len(digests)), make(videoLayout, len(digests))
	missingCount := 0           // The most videos that one holder is known to lack.
	var otherSets []wire.Digest // The distinct digests that may cover videos outside expected.
	for index, member := range group.holders {
		for _, record := range records {
			digest, isTarget := *digests[index].getDigest(record), (member.hotTarget|member.committedTarget)&record != 0
			isEmpty := digest == wire.Digest{}
			if !isEmpty || isTarget && expected.Count <= maxCheapVideos { // One write in progress may bring that few.
				possible[index] |= record
			}
			switch {
			case digest == expected && digests[index].unreliable&record == 0:
				assumed[index] |= record
			case isEmpty && (!isTarget || member.served == 0):
			case !member.hasVisibleFault && !isTarget && record == replicaRecord:
				result.hasUninspectedReplicas, result.precision = true, precisionNone
				result.silentCandidates = result.silentCandidates.With(member.slot) & group.clusterMap.GetCandidateSlots(group.number)
			case !member.hasVisibleFault && (record != fragmentRecord || !digests[index].isFragmentDifferenceFault):
				result.isUnproved, result.precision = true, precisionNone
				if isTarget {
					assumed[index], possible[index] = assumed[index]|record, possible[index]|record
				}
			default:
				result.precision = max(result.precision, precisionVerdict)
				if isTarget {
					missingCount = max(missingCount, int(expected.Count)-int(digest.Count))
				}
				if record == records[0] && !isEmpty && digest != expected { // It may have videos that no other holder has.
					result.silentCandidates = result.silentCandidates.With(member.slot) & group.clusterMap.GetCandidateSlots(group.number)
					result.hasUninspectedReplicas, result.precision = result.hasUninspectedReplicas || record == replicaRecord, precisionNone
					if !slices.Contains(otherSets, digest) {
						otherSets = append(otherSets, digest)
					}
				}
			}
		}
	}
	worst, best := group.assessVideo(assumed), group.assessVideo(possible)
	worst.hotCount, worst.committedCount, worst.unreadableCount = best.hotCount, best.committedCount, best.unreadableCount
	worst.possiblyAtRiskCount = worst.atRiskCount - best.atRiskCount
	result.add(worst, int(expected.Count))
	result.add(groupHealth{atRiskCount: worst.atRiskCount, possiblyAtRiskCount: worst.atRiskCount}, int(wire.SumDigests(otherSets).Count))
	if worst.possiblyAtRiskCount > 0 || worst.degradedCount > best.degradedCount && missingCount == 0 {
		result.precision = precisionNone
	}
	if best.degradedCount == 0 {
		result.degradedCount = min(result.degradedCount, max(1, missingCount))
	}
	return result
}
