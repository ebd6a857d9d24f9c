package diskstore_test

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// newVideoLifecycle returns a function that makes, on one store, the writes and read-backs that all nodes together make
// for the upload and demotion of a video.
func newVideoLifecycle(harness *harness, sizeBytes int) func() {
	const replicaCount, markerCount, fragmentCount, dataFragmentCount = 6, 9, 27, 15
	var replicas []blobstore.Record
	for number := range replicaCount {
		replicas = append(replicas, storetest.NewLargeReplica(number, sizeBytes))
	}
	first, isStaged := 0, sizeBytes > videoid.ChunkBytes
	return func() {
		for _, replica := range replicas {
			if isStaged {
				harness.expectSuccess(storetest.StageRecord(harness, replica))
			} else {
				storetest.PutRecords(harness.t, harness, replica)
			}
		}
		fragments := newSyntheticRecords(first, fragmentCount, blobstore.KindFragment, replicas[0].Payload[:sizeBytes/dataFragmentCount])
		storetest.PutRecords(harness.t, harness, fragments...)
		storetest.PutRecords(harness.t, harness, newSyntheticRecords(first, markerCount, blobstore.KindCommitMarker, nil)...)
		harness.expectSuccess(errors.Join(harness.VerifyAll(storetest.ListKeys(fragments))...))
		harness.expectSuccess(harness.Drop(storetest.ListKeys(replicas)))
		first += fragmentCount
	}
}

func BenchmarkVideoLifecycle(b *testing.B) {
	for name, sizeBytes := range map[string]int{"Small": 8300, "Real": 8_300_000} {
		b.Run(name, func(b *testing.B) {
			harness := newDiskHarness(b)
			runLifecycle := newVideoLifecycle(harness, sizeBytes)
			b.ReportAllocs()
			start := measureCPUTime(b)
			for b.Loop() {
				runLifecycle()
			}
			harness.expectSuccess(errors.Join(harness.ReclaimSpace(), harness.WriteCheckpoints()))
			b.ReportMetric(float64((measureCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/video")
		})
	}
}
