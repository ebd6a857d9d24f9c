package diskstore_test

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func newJournalReplica(videoNumber, sizeBytes int) blobstore.Record {
	id, content := videotest.GenerateVideo(uint64(videoNumber), 0, sizeBytes)
	id = videotest.NewSigner().Issue(videoid.Fields{
		MediaType: videoid.MediaTypeS3Journal, SizeBytes: int64(sizeBytes), RootDigest: id.GetRootDigest(), CreatedAt: time.Unix(900_000_000, 0),
	})
	return blobstore.Record{Key: blobstore.Key{ID: id}, Payload: content}
}

func stageJournalReplica(store blobstore.Store, record blobstore.Record) error {
	staged, err := store.StageReplica(blobstore.StageOptions{IsS3Journal: true})
	if err != nil {
		return err
	}
	defer staged.Abort()
	if err := staged.WriteAt(record.Payload, 0); err != nil {
		return err
	}
	return staged.Commit(record.ID, nil)
}

var journalWriters = map[string]func(blobstore.Store, blobstore.Record) error{
	"put": func(store blobstore.Store, record blobstore.Record) error {
		return store.Put([]blobstore.Record{record})[0]
	},
	"staged": stageJournalReplica,
}

func TestS3JournalUsesHalfOfTheReserve(t *testing.T) {
	const limitBytes, reserveBytes, segmentBytes = 16 << 20, 1 << 20, 20_000
	for name, test := range map[string]struct {
		storeReplica func(blobstore.Store, blobstore.Record) error
		// unusedBytes is the part of the half that the method may leave free.
		unusedBytes int64
	}{
		"put": {func(store blobstore.Store, record blobstore.Record) error {
			return store.Put([]blobstore.Record{record})[0]
		}, 2 * segmentBytes},
		"staged": {stageJournalReplica, videoid.ChunkBytes},
	} {
		t.Run(name, func(t *testing.T) {
			harness := newMemoryHarness(t, func(options *diskstore.Options) {
				options.FastLimitBytes, options.CapacityLimitBytes = limitBytes, 1<<20
			})
			harness.fillStore(blobstore.KindReplica)
			var records []blobstore.Record
			for {
				record := newJournalReplica(len(records), segmentBytes)
				if err := test.storeReplica(harness, record); err != nil {
					storetest.ExpectError(t, err, blobstore.ErrFull)
					break
				}
				records = append(records, record)
			}
			storetest.ExpectRecords(t, harness, records...)
			if freeBytes := limitBytes - harness.GetUsage().Fast.AllocatedBytes; freeBytes < reserveBytes/2-4096 || freeBytes > reserveBytes/2+test.unusedBytes {
				t.Errorf("freeBytes=%d, expected half of reserveBytes=%d", freeBytes, reserveBytes)
			}
			storetest.ExpectError(t, harness.Put(storetest.NewRecords(1<<20, 1, blobstore.KindReplica, 100))[0], blobstore.ErrFull)
		})
	}
}

// The stripes of watched videos take the space that was kept for them, but their replicas still count as awaiting one.
func TestS3JournalIsAdmittedAfterFragmentsTookTheSpaceForDemotion(t *testing.T) {
	harness := newMemoryHarness(t, func(options *diskstore.Options) {
		options.FastLimitBytes, options.CapacityLimitBytes = 1<<20, 16<<20
	})
	harness.fillStore(blobstore.KindReplica)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 40, blobstore.KindFragment, 100_000)...)
	storetest.PutRecords(t, harness, newJournalReplica(0, 100_000)) // It exceeds the fast volume's reserve.
	harness.expectSuccess(stageJournalReplica(harness, newJournalReplica(1, 100_000)))
}

func TestS3JournalLeavesTheSpaceForDemotion(t *testing.T) {
	const reserveBytes, segmentBytes = 1 << 20, 100_000 // A segment exceeds the fast volume's reserve.
	for name, storeReplica := range journalWriters {
		t.Run(name, func(t *testing.T) {
			harness := newMemoryHarness(t, func(options *diskstore.Options) {
				options.FastLimitBytes, options.CapacityLimitBytes = 1<<20, 16*reserveBytes
			})
			harness.fillStore(blobstore.KindReplica)
			demotionBytes, segmentCount := int(harness.GetUsage().ReplicaBytes/2), 0
			for ; ; segmentCount++ {
				if err := storeReplica(harness, newJournalReplica(segmentCount, segmentBytes)); err != nil {
					storetest.ExpectError(t, err, blobstore.ErrFull)
					break
				}
			}
			if journalBytes := segmentCount * segmentBytes; journalBytes == 0 || journalBytes > reserveBytes/2 {
				t.Fatalf("journalBytes=%d, expected more than 0 and at most half of reserveBytes=%d", journalBytes, reserveBytes)
			}
			storetest.PutRecords(t, harness, storetest.NewRecords(0, (demotionBytes-reserveBytes/2)/segmentBytes, blobstore.KindFragment, segmentBytes)...)
		})
	}
}

// Fragments keep the deficit open, while the journal writes and deletes four times its share of the reserve.
func TestDeletedS3JournalReturnsItsShareOfTheReserve(t *testing.T) {
	const reserveBytes, segmentBytes = 1 << 20, 100_000 // A segment exceeds the fast volume's reserve.
	for name, storeReplica := range journalWriters {
		t.Run(name, func(t *testing.T) {
			harness := newMemoryHarness(t, func(options *diskstore.Options) {
				options.FastLimitBytes, options.CapacityLimitBytes = 1<<20, 16*reserveBytes
			})
			harness.fillStore(blobstore.KindReplica)
			storetest.PutRecords(t, harness, storetest.NewRecords(0, 20, blobstore.KindFragment, segmentBytes)...)
			const roundCount = 2 * reserveBytes / segmentBytes
			for round := range roundCount {
				record := newJournalReplica(round, segmentBytes)
				harness.expectSuccess(storeReplica(harness, record))
				storetest.PutRecords(t, harness, blobstore.Record{Key: blobstore.Key{ID: record.ID, Kind: blobstore.KindTombstone}})
			}
			keptCount := 0
			for storeReplica(harness, newJournalReplica(roundCount+keptCount, segmentBytes)) == nil {
				keptCount++
			}
			if keptBytes := keptCount * segmentBytes; keptBytes == 0 || keptBytes > reserveBytes/2 {
				t.Errorf("keptBytes=%d, expected more than 0 and at most half of reserveBytes=%d", keptBytes, reserveBytes)
			}
		})
	}
}
