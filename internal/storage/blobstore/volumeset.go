package blobstore

import "github.com/coralreel/coralreel/internal/core/videoid"

// volumeSet is an immutable list of the configured volumes, failed ones included: fast, then capacity.
// A slot is an index into it.
type volumeSet struct {
	volumes   []*volume
	fastCount int
}

// getSlot returns the slot with the given rank in the order in which volumes are tried for a record:
// the kind's own class first, rotated by the video's hash. Writes and reads use the same order, so
// the first lookup usually hits, however many disks there are.
func (set *volumeSet) getSlot(id *videoid.ID, kind Kind, rank int) int {
	type class struct{ start, count int }
	own, other := class{set.fastCount, len(set.volumes) - set.fastCount}, class{0, set.fastCount}
	if kind == KindReplica {
		own, other = other, own
	}
	if rank >= own.count {
		own, rank = other, rank-own.count
	}
	return own.start + (int(id.GetHash()>>40)+rank)%own.count
}

func (set *volumeSet) countCommits() (commitCount uint64) {
	for _, v := range set.volumes {
		commitCount += v.log.commitCount.Load()
	}
	return commitCount
}

func (set *volumeSet) countHealthy() (healthyCount int) {
	for _, v := range set.volumes {
		if v.isHealthy() {
			healthyCount++
		}
	}
	return healthyCount
}

func (set *volumeSet) listHealthy() (healthy []*volume) {
	for _, v := range set.volumes {
		if v.isHealthy() {
			healthy = append(healthy, v)
		}
	}
	return healthy
}
