package diskstore

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func TestBucketsOfOneDiskSpreadOverOtherNodesAndRemainingDisks(t *testing.T) {
	const diskCount, groupCount, failedIndex = 8, 100, 3
	failed := volumeSet{volumes: make(volumeList, 1+diskCount), fastCount: 1, salt: 1 << 40}
	source := failed
	source.salt = 2 << 40
	var sourceCounts, targetCounts [1 + diskCount]int
	lostCount := 0
	for bucketIndex := range groupCount * blobstore.BucketCount {
		id := videoid.GetBucketStart(uint32(bucketIndex/blobstore.BucketCount), bucketIndex%blobstore.BucketCount)
		var triedVolumes uint
		for rank := range failed.volumes {
			triedVolumes |= 1 << failed.getVolumeIndex(&id, blobstore.KindFragment, rank)
		}
		if triedVolumes != 1<<len(failed.volumes)-1 {
			t.Fatalf("bucketIndex=%d: triedVolumes=%b, expected all", bucketIndex, triedVolumes)
		}
		if failed.getVolumeIndex(&id, blobstore.KindFragment, 0) == failedIndex {
			lostCount++
			sourceCounts[source.getVolumeIndex(&id, blobstore.KindFragment, 0)]++
			targetCounts[failed.getVolumeIndex(&id, blobstore.KindFragment, 1)]++
		}
	}
	for volumeIndex := 1; volumeIndex <= diskCount; volumeIndex++ {
		if lostCount == 0 || max(sourceCounts[volumeIndex], targetCounts[volumeIndex]) > lostCount/5 {
			t.Fatalf("lostCount=%d sourceCounts=%v targetCounts=%v, expected even shares", lostCount, sourceCounts, targetCounts)
		}
	}
}
