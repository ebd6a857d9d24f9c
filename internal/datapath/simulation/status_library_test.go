package simulation

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// storeHotLibrary restarts all nodes with 500 cold videos and 3,000 hot ones.
func (cluster *cluster) storeHotLibrary() (videoCount int) {
	replicas := make([]blobstore.Record, 3000)
	for index := range replicas {
		id, content := videotest.GenerateVideo(uint64(1_000_000+index), 0, 16)
		replicas[index] = blobstore.Record{Key: localstore.GetReplicaKey(id), Payload: content}
	}
	coldIDs := cluster.storeLibraries(nil, coldLibrary{videoCount: 500, sizeBytes: 16})[0]
	for _, holder := range cluster.getHolders(0, 1, 3, 4, 6, 7) {
		disk := holder.disk.Clone(memorystore.Options{})
		cluster.requireSuccess(errors.Join(disk.Put(replicas)...))
		cluster.withLock(func() { holder.disk = disk })
	}
	cluster.startNodes(cluster.listNodes()...)
	time.Sleep(time.Second)
	cluster.waitUntilReady()
	return len(replicas) + len(coldIDs)
}

func (cluster *cluster) createHotVideosConcurrently(videoCount int) []*video {
	videos := make([]*video, videoCount)
	var uploads sync.WaitGroup
	for index := range videos {
		uploads.Go(func() { videos[index] = cluster.createHotVideo() })
	}
	uploads.Wait()
	return videos
}

// A library above the real inspection limit takes minutes to simulate, so an inspection of over 2,000 videos fails instead.
func TestStatusInspectsOnlySurplusOfHotLibrary(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const uploadCount = 5 * videoid.BucketCount
		videoCount, gateway := cluster.storeHotLibrary()+2*uploadCount, cluster.getSpareNode(1)
		maxRequest, err := (&wire.InspectRequest{IDs: make([]videoid.ID, 2000)}).MarshalMsg(nil)
		cluster.requireSuccess(err)
		exceedsLimit := func(current step) bool {
			return isRequest(current, wire.Inspect) && current.requestBytes > len(maxRequest)
		}
		cluster.failSteps(func(current step) bool {
			return exceedsLimit(current) || isRequest(current, wire.Commit) || isRequest(current, wire.Restore)
		})
		for _, subject := range cluster.createHotVideosConcurrently(uploadCount) {
			go func() { _ = cluster.demoteVideo(gateway, subject) }() // It cannot commit.
		}
		time.Sleep(3 * time.Second)
		cluster.requireCounts(gateway, 0, 0)

		cluster.crashNodes(cluster.getHolder(0))
		time.Sleep(10 * time.Second) // The third candidate becomes an acting primary.
		subject := cluster.createHotVideosConcurrently(uploadCount)[0]
		cluster.requireCounts(gateway, videoCount, 0)

		// The primaries' digests stay equal, so only the third candidate's list shows subject.
		cluster.failSteps(func(current step) bool {
			if exceedsLimit(current) {
				t.Errorf("requestBytes=%d of an inspection exceeds the limit", current.requestBytes)
			}
			return exceedsLimit(current) || current.write != nil
		})
		cluster.requireRecords(cluster.getHolder(2), subject, replicaRecord)
		for _, holder := range cluster.getHolders(1, 3, 4, 6, 7) {
			cluster.loseRecord(holder, subject, localstore.GetReplicaKey(subject.id))
		}
		// Five primaries have lost a record, which the stopped sixth may have, so the counts are not proved complete.
		requireAtRiskCount := func(expectedCount int) {
			actual := cluster.collectStatus(gateway)
			if actual.DegradedVideos != videoCount || actual.AtRiskVideos != expectedCount || actual.UnassessedGroups != 1 || actual.IsFaultBudgetWhole {
				t.Errorf("degradedVideos=%d atRiskVideos=%d unassessedGroups=%d isFaultBudgetWhole=%t, expected %d, %d, 1 and false",
					actual.DegradedVideos, actual.AtRiskVideos, actual.UnassessedGroups, actual.IsFaultBudgetWhole, videoCount, expectedCount)
			}
		}
		requireAtRiskCount(1)

		cluster.crashNodes(cluster.listRegionNodes(2)...)
		requireAtRiskCount(videoCount)
	})
}
