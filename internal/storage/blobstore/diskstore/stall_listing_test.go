package diskstore_test

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestBlockedIndexReadEndsWhenVolumeFails(t *testing.T) {
	t.Parallel()
	fragments := storetest.NewRecords(0, 200, blobstore.KindFragment, 100)
	id := fragments[0].ID
	for name, readIndex := range map[string]func(*harness) error{
		"listing": func(harness *harness) error {
			_, err := harness.ListEntries(id.GetGroup(), videoid.ID{}, len(fragments))
			return err
		},
		"search by prefix": func(harness *harness) error {
			_, err := harness.FindVideos(id.GetGroup(), []videoid.Prefix{id.GetPrefix()})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness, disk := newLargeIndexHarness(t, 1, fragments)
			harness.StopMaintenance()
			harness.SetMaxStallDuration(time.Millisecond)
			disk.stallDirectory(t, "/data/capacity", true)
			expectReturn(t, func() error { return readIndex(harness) })
			harness.expectFailedVolumeCount(1)
		})
	}
}

func TestVerificationThatIsBlockedInOpenEndsWhenVolumeFails(t *testing.T) {
	t.Parallel()
	disk, fragment := &observedDisk{}, storetest.NewRecord(0, blobstore.KindFragment, 100)
	harness := newMemoryHarness(t, disk.wrapFileSystem)
	harness.StopMaintenance()
	storetest.PutRecords(t, harness, fragment)
	harness.SetMaxStallDuration(time.Millisecond)
	disk.stallDirectory(t, "/data/capacity", true)
	expectReturn(t, func() error {
		if harness.Verify(fragment.Key) == nil {
			t.Error("a record on the failed volume passed its verification")
		}
		return nil
	})
}

// expectReturn fails the test unless call returns nil within a minute.
func expectReturn(t *testing.T, call func() error) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		storetest.ExpectError(t, err, nil)
	case <-time.After(time.Minute):
		t.Fatal("the call still waits for the disk")
	}
}

func TestStalledVolumeFailsNoInventoryThatNeedsNoReadOfIt(t *testing.T) {
	t.Parallel()
	fragments := storetest.NewRecords(0, 200, blobstore.KindFragment, 100)
	replica := storetest.NewRecord(1, blobstore.KindReplica, 100)
	harness, disk := newLargeIndexHarness(t, 1, append(fragments, replica))
	group := fragments[0].ID.GetGroup()
	entries, err := harness.ListEntries(group, videoid.ID{}, len(fragments))
	harness.expectSuccess(err)
	harness.StopMaintenance()
	disk.stallDirectory(t, "/data/fast", true)
	go func() { _ = harness.Verify(replica.Key) }()
	testsupport.WaitUntil(t, time.Minute, "reads are stalled", harness.AreReadsStalled)

	storetest.ExpectPrefixes(t, harness, group, entries)
	_, err = harness.ListEntries(group, videoid.ID{}, len(fragments))
	harness.expectSuccess(err)
	_, _, err = harness.AppendPrefixes(nil, replica.ID.GetGroup(), replica.ID.GetBucket(), blobstore.KindReplica)
	harness.expectSuccess(err)
	_, err = harness.ListEntries(replica.ID.GetGroup(), videoid.ID{}, len(fragments))
	storetest.ExpectError(t, err, blobstore.ErrStalled)
}
