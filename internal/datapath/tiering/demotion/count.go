package demotion

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A demotion is counted by the holder of its lowest replica, when it drops that. A replica is dropped only once, however
// many coordinators ask for it. A coordinator that starts amid another's releases learns from the votes whether that
// drop has happened.

// maxReleaseAge is the duration of a lease, within which a coordinator's other releases of a video end.
const maxReleaseAge = 10 * time.Second

type loggedRelease struct {
	releasedAt time.Time
	isCounted  bool
}

// releaseLog holds each recent release that was to make its video cold, by ID.GetHash. It is safe for concurrent use.
type releaseLog struct {
	mutex    sync.Mutex
	releases map[uint64]loggedRelease
}

func (log *releaseLog) addReleases(videos []wire.VerifiedFragments, now time.Time) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	maps.DeleteFunc(log.releases, func(_ uint64, release loggedRelease) bool { return now.Sub(release.releasedAt) > maxReleaseAge })
	for _, video := range videos {
		log.releases[video.ID.GetHash()] = loggedRelease{releasedAt: now, isCounted: video.CountsDemotion}
	}
}

// describeRelease adds a video's recent release, if there is one, to the vote of a node without its replica.
func (log *releaseLog) describeRelease(id videoid.ID, vote *wire.Vote, now time.Time) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	release := log.releases[id.GetHash()]
	if age := now.Sub(release.releasedAt); age <= maxReleaseAge {
		vote.IsReleased = true
		vote.IsCounted = release.isCounted
		vote.AgeMillis = age.Milliseconds()
	}
}

// slotVote is the vote of one slot's holder.
type slotVote struct {
	wire.Vote
	slot int
}

// selectCountingSlot returns the slot whose holder counts the demotion of video, or no slot.
func selectCountingSlot(view peer.View, video *demotion) clustermap.SlotSet {
	group := video.id.GetGroup()
	releasedSlots, isCounted := findConcurrentReleases(video.votes)
	wasReplicated := hasRegionalPair(view, group, video.replicas|releasedSlots, video.markers)
	if isCounted || !wasReplicated || hasRegionalPair(view, group, video.replicas&video.neededSlots, video.markers) {
		return 0
	}
	dueSlots := video.replicas &^ video.neededSlots
	return dueSlots & -dueSlots
}

// findConcurrentReleases returns the slots that another coordinator of the same demotion has released, and whether one
// of them has counted it. A release from before one of the remaining replicas was stored belongs to an earlier demotion.
func findConcurrentReleases(votes []slotVote) (slots clustermap.SlotSet, isCounted bool) {
	minReplicaAgeMillis := int64(math.MaxInt64)
	for _, vote := range votes {
		if vote.HasReplica {
			minReplicaAgeMillis = min(minReplicaAgeMillis, vote.AgeMillis)
		}
	}
	for _, vote := range votes {
		if vote.IsReleased && vote.AgeMillis < minReplicaAgeMillis {
			slots = slots.With(vote.slot)
			isCounted = isCounted || vote.IsCounted
		}
	}
	return slots, isCounted
}

// hasRegionalPair reports whether a region has two replicas, or one and a candidate that did not answer.
// Any other replica is left over from a demotion that its holder missed, and that was counted then.
func hasRegionalPair(view peer.View, group uint32, replicas, answered clustermap.SlotSet) bool {
	for region := range clustermap.RegionCount {
		candidates := view.GetRegionCandidates(group, region)
		if regional := replicas & candidates; regional != 0 && (regional|candidates&^answered).Count() >= clustermap.PrimaryCount {
			return true
		}
	}
	return false
}
