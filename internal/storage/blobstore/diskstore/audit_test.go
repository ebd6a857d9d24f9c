package diskstore_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func newRestorableHarness(t *testing.T) *harness {
	harness := newDiskHarness(t, withEraseWithin(time.Second))
	if volumedir.GetBirthTime(harness.options.FastDirectories[0]) == 0 {
		t.Skip("the file system records no birth times")
	}
	return harness
}

// backUpFiles returns the content of the volumes by path. Any later file has a later birth time than these.
func (harness *harness) backUpFiles(t *testing.T) map[string][]byte {
	backup, root := map[string][]byte{}, filepath.Dir(harness.options.FastDirectories[0])
	harness.expectSuccess(filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			backup[path], err = os.ReadFile(path)
		}
		return err
	}))
	readFileClock := func() time.Time {
		info, err := os.Stat(t.TempDir())
		harness.expectSuccess(err)
		return info.ModTime()
	}
	endedAt := time.Now()
	testsupport.WaitUntil(t, time.Minute, "the kernel's coarse clock advances", func() bool { return readFileClock().After(endedAt) })
	return backup
}

// restoreFiles overwrites existing files in place and keeps other files, as cp does.
func (harness *harness) restoreFiles(backup map[string][]byte) {
	for path, content := range backup {
		harness.expectSuccess(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}

func (harness *harness) expectRecordCount(expectedCount int64) {
	harness.t.Helper()
	if usage := harness.GetUsage(); usage.ReplicaCount+usage.FragmentCount != expectedCount {
		harness.t.Fatalf("usage=%+v expectedRecordCount=%d", usage, expectedCount)
	}
}

func TestRestoreOverFilesCountsOnlyRestoredRecords(t *testing.T) {
	t.Parallel()
	harness, records := newRestorableHarness(t), storetest.NewRecords(0, 10, blobstore.KindFragment, 5000)
	harness.StopMaintenance()
	storetest.PutRecords(t, harness, records[:4]...)
	backup := harness.backUpFiles(t)
	storetest.PutRecords(t, harness, records[4:]...)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.restartWith(func() { harness.restoreFiles(backup) })
	harness.expectRecordCount(4)
	storetest.ExpectRecords(t, harness, records[:4]...)
}

// The state file does not change after the backup, so only the checkpoint shows the restore.
func TestRestoreOverFilesErasesAgain(t *testing.T) {
	t.Parallel()
	harness, dropped := newRestorableHarness(t), storetest.NewRecord(0, blobstore.KindFragment, 550)
	storetest.PutRecords(t, harness, dropped, storetest.NewRecord(1, blobstore.KindFragment, 400_000))
	var backup map[string][]byte
	harness.restartWith(func() { backup = harness.backUpFiles(t) })
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
	harness.expectErasure(t, dropped)
	harness.restartWith(func() { harness.restoreFiles(backup) })
	harness.expectErasure(t, dropped)
}

func TestReplicaWithoutWholeBlobDoesNotCount(t *testing.T) {
	t.Parallel()
	for name, damageBlob := range map[string]func(t *testing.T, harness *harness, path string) error{
		"missing": func(_ *testing.T, _ *harness, path string) error { return os.Remove(path) },
		"copied while it was staged": func(t *testing.T, harness *harness, path string) error {
			backup := harness.backUpFiles(t)
			backup[path] = backup[path][:100_000]
			defer harness.restoreFiles(backup)
			return os.RemoveAll(filepath.Dir(path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness, intact := newRestorableHarness(t), storetest.NewLargeReplica(1, 300_000)
			harness.expectSuccess(errors.Join(storetest.StageRecord(harness, storetest.NewLargeReplica(0, 300_000)), storetest.StageRecord(harness, intact)))
			harness.restartWith(func() {
				harness.expectSuccess(damageBlob(t, harness, slices.Min(harness.listFiles(harness.options.FastDirectories[0], ".blob"))))
			})
			harness.expectRecordCount(1)
			storetest.ExpectRecords(t, harness, intact)
		})
	}
}

func TestShortSegmentIsFoundWithoutRead(t *testing.T) {
	t.Parallel()
	harness, records := newDiskHarness(t), storetest.NewRecords(0, 10, blobstore.KindFragment, 5000)
	storetest.PutRecords(t, harness, records[:9]...)
	path, offset := harness.LocateRecord(records[4].Key)
	harness.restartWith(func() {})
	storetest.PutRecords(t, harness, records[9])
	harness.restartWith(func() { harness.expectSuccess(os.Truncate(path, offset)) })
	harness.expectSuccess(harness.ReclaimSpace())
	harness.expectRecordCount(5)
}

func TestOlderCheckpointIsNotTrusted(t *testing.T) {
	t.Parallel()
	harness, markers := newDiskHarness(t), storetest.NewRecords(0, 2, blobstore.KindCommitMarker, 0)
	indexDirectory := harness.options.CapacityDirectories[0] + "/index"
	storetest.PutRecords(t, harness, markers...)
	olderIndex := map[string][]byte{}
	harness.restartWith(func() {
		for path, content := range harness.backUpFiles(t) {
			if strings.HasPrefix(path, indexDirectory) {
				olderIndex[path] = content
			}
		}
	})
	harness.expectSuccess(errors.Join(harness.Drop(storetest.ListKeys(markers[:1])), harness.ReclaimSpace()))
	harness.restartWith(func() {
		harness.expectSuccess(os.RemoveAll(indexDirectory))
		harness.restoreFiles(olderIndex)
	})
	harness.expectMissing(markers[0])
	storetest.ExpectRecords(t, harness, markers[1])
}

// The fragment's drop is compacted away, and a corrupt index or a restore brings its header back.
func TestRebuildRevivesNoRecordOfDeletedVideo(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t)
	harness.StopMaintenance()
	fragments := storetest.NewRecords(0, 20, blobstore.KindFragment, 100)
	storetest.PutRecords(t, harness, fragments...)
	path, _ := harness.LocateRecord(fragments[0].Key)
	segment, directory := harness.readFile(path), filepath.Dir(path)
	harness.restartWith(func() {
		harness.options.CapacityDirectories = []string{directory, directory + "-2"}
		_, err := diskstore.Format(harness.options)
		harness.expectSuccess(err)
	})
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 20, blobstore.KindTombstone, 0)...)
	filler := storetest.NewRecord(100, blobstore.KindFragment, 50_000)
	for index := range 20 { // Garbage makes compaction remove the drops.
		filler.ID = storetest.NewRecord(100+index, blobstore.KindFragment, 0).ID
		harness.expectSuccess(errors.Join(harness.Put([]blobstore.Record{filler})[0], harness.Drop([]blobstore.Key{filler.Key})))
	}
	harness.expectSuccess(harness.ReclaimSpace())
	harness.restartWith(func() {
		harness.expectSuccess(errors.Join(os.WriteFile(path, segment, 0o600), os.RemoveAll(directory+"/index")))
	})
	harness.expectRecordCount(0)
}
