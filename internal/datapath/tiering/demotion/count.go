package demotion

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxReleaseAge is the duration of a lease, within which a coordinator's other releases of a video end.
const maxReleaseAge = 10 * time.Second

// releaseLog holds the time of each recent release that was to make its video cold, by ID.GetHash. With it, a coordinator that
// starts amid another's releases selects the same slot to count the demotion by. It is safe for concurrent use.
type releaseLog struct {
	mutex      sync.Mutex
	releasedAt map[uint64]time.Time
}

func (log *releaseLog) addReleases(ids []videoid.ID, now time.Time) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	maps.DeleteFunc(log.releasedAt, func(_ uint64, releasedAt time.Time) bool { return now.Sub(releasedAt) > maxReleaseAge })
	for _, id := range ids {
		log.releasedAt[id.GetHash()] = now
	}
}

func (log *releaseLog) findRelease(id videoid.ID, now time.Time) (age time.Duration, isFound bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	age = now.Sub(log.releasedAt[id.GetHash()])
	return age, age <= maxReleaseAge
}

// slotVote is the vote of one slot's holder.
type slotVote struct {
	wire.Vote
	slot int
}

// findConcurrentReleases returns the slots that another coordinator of the same demotion has released. A release from before
// one of the remaining replicas was stored belongs to an earlier demotion.
func findConcurrentReleases(votes []slotVote) (slots clustermap.SlotSet) {
	minReplicaAgeMillis := int64(math.MaxInt64)
	for _, vote := range votes {
		if vote.HasReplica {
			minReplicaAgeMillis = min(minReplicaAgeMillis, vote.AgeMillis)
		}
	}
	for _, vote := range votes {
		if vote.IsReleased && vote.AgeMillis < minReplicaAgeMillis {
			slots = slots.With(vote.slot)
		}
	}
	return slots
}
