package diskstore

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// volumeList is the Inventory of some volumes.
type volumeList []*volume

// volumeSet is an immutable list of the configured volumes, failed ones included: fast, then capacity. A
// volumeIndex is a position in it.
type volumeSet struct {
	volumes   volumeList
	fastCount int
	salt      uint64 // A hash of the node's name.
	// unloggedVolume is set only for the scan of a join. Its drops are not logged, and a checkpoint makes them durable.
	unloggedVolume *volume
}

// getVolumeIndex returns the index of the volume with the given rank in the order in which volumes are tried for a
// record, the kind's own class first. Writes and reads use the same order, so the first lookup usually hits. A read
// tries every volume, and so also finds a record that was written in another order.
//
// The order depends on the inventory bucket, which repair reads as a whole, and on the node. So the buckets of a failed
// disk are on all disks of the other holders, and their second choices are all the remaining disks of this node.
func (set *volumeSet) getVolumeIndex(id *videoid.ID, kind blobstore.Kind, rank int) int {
	type class struct{ start, count int }
	own, other := class{set.fastCount, len(set.volumes) - set.fastCount}, class{0, set.fastCount}
	if kind == blobstore.KindReplica {
		own, other = other, own
	}
	if rank >= own.count {
		own, rank = other, rank-own.count
	}
	if own.count == 1 {
		return own.start
	}
	var bucketKey [8]byte
	binary.LittleEndian.PutUint64(bucketKey[:], set.salt^(uint64(id.GetGroup())*blobstore.BucketCount+uint64(id.GetBucket())))
	hash := xxhash.Sum64(bucketKey[:])
	offset := int(hash >> 40)
	if rank > 0 {
		offset += 1 + (int(hash&(1<<24-1))+rank)%(own.count-1)
	}
	return own.start + offset%own.count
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
