package blobstore

import "github.com/coralreel/coralreel/internal/core/videoid"

// volumeList is the Inventory of some volumes.
type volumeList []*volume

// volumeSet is an immutable list of the configured volumes, failed ones included: fast, then capacity. A
// volumeIndex is a position in it.
type volumeSet struct {
	volumes   volumeList
	fastCount int
	// unloggedVolume is set only for the scan of a join. Its drops are not logged, and a checkpoint makes them durable.
	unloggedVolume *volume
}

// getVolumeIndex returns the index of the volume with the given rank in the order in which volumes are tried for a
// record: the kind's own class first, rotated by the video's hash. Writes and reads use the same order, so the
// first lookup usually hits, however many disks there are.
func (set *volumeSet) getVolumeIndex(id *videoid.ID, kind Kind, rank int) int {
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
	for _, volume := range set.volumes {
		commitCount += volume.log.commitCount.Load()
	}
	return commitCount
}

func (set *volumeSet) countHealthy() (healthyCount int) {
	for _, volume := range set.volumes {
		if volume.isHealthy() {
			healthyCount++
		}
	}
	return healthyCount
}

func (set *volumeSet) listHealthy() (healthy []*volume) {
	for _, volume := range set.volumes {
		if volume.isHealthy() {
			healthy = append(healthy, volume)
		}
	}
	return healthy
}
