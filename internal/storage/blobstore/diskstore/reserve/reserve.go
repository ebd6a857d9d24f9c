// Package reserve divides the free space of a volume among the kinds of writes, and decides which of them may use
// the reserve. The caller measures the space.
package reserve

import (
	"math"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const maxReserveBytes = 1 << 30

// UnlimitedBytes stands for a file system that does not report its size.
const UnlimitedBytes = math.MaxInt64 >> 16

// GetReserveBytes returns the size of the reserve of a volume or a file system.
func GetReserveBytes(totalBytes int64) int64 { return min(totalBytes/16, maxReserveBytes) }

// FreeSpace is what a volume can accept before pending writes. A negative value is a deficit.
// Commit markers, tombstones, drops, compaction and checkpoints may use the reserve, down to the limits of ../headroom.go.
type FreeSpace struct {
	UnreservedBytes int64
	ReplicaBytes    int64 // UnreservedBytes less the space that demotion needs
	fragmentBytes   int64 // UnreservedBytes plus a quarter of the reserve
	grantedBytes    int64 // UnreservedBytes plus three quarters, for a fragment that Arbiter has selected
	// JournalBytes is UnreservedBytes plus half of the reserve, for a replica of the S3 journal. An S3 delete frees
	// nothing until its segment is stored. JournalGrant lowers it.
	JournalBytes int64
}

// DivideSpace applies to a limit or to a file system, in which the demotion of the node's replicas would
// write demotionBytes of fragments. That many may come from the reserve, because only a demotion frees a
// replica, and other files, other nodes or the replicas of release 0.1.0 may have taken their space.
func DivideSpace(totalBytes, availableBytes, demotionBytes int64) FreeSpace {
	reserveBytes := GetReserveBytes(totalBytes)
	unreservedBytes := availableBytes - reserveBytes
	return FreeSpace{
		UnreservedBytes: unreservedBytes,
		ReplicaBytes:    unreservedBytes - demotionBytes,
		fragmentBytes:   unreservedBytes + min(demotionBytes, reserveBytes/4),
		grantedBytes:    unreservedBytes + min(demotionBytes, reserveBytes*3/4),
		JournalBytes:    unreservedBytes + reserveBytes/2,
	}
}

// Intersect returns the lesser value of each field.
func (free FreeSpace) Intersect(other FreeSpace) FreeSpace {
	return FreeSpace{
		min(free.UnreservedBytes, other.UnreservedBytes), min(free.ReplicaBytes, other.ReplicaBytes),
		min(free.fragmentBytes, other.fragmentBytes), min(free.grantedBytes, other.grantedBytes),
		min(free.JournalBytes, other.JournalBytes),
	}
}

// GetFreeBytes returns the bytes up to which records of a kind are admitted. hasGrant admits more from the reserve.
func (free FreeSpace) GetFreeBytes(kind blobstore.Kind, hasGrant bool) int64 {
	switch {
	case kind == blobstore.KindReplica && hasGrant:
		return free.JournalBytes
	case kind == blobstore.KindReplica:
		return free.ReplicaBytes
	case kind == blobstore.KindFragment && hasGrant:
		return free.grantedBytes
	case kind == blobstore.KindFragment:
		return free.fragmentBytes
	default:
		return UnlimitedBytes
	}
}
