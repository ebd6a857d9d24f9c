package diskstore_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestVolumeThatIsRestoredUnderRunningStoreIsIndexedCompletely(t *testing.T) {
	for name, scenario := range map[string]struct {
		fileDelay        time.Duration
		overlapsStart    bool
		staysOutUntilEnd bool
	}{
		"steady copy":       {fileDelay: 5 * time.Second, staysOutUntilEnd: true},
		"paused copy":       {fileDelay: time.Minute},
		"start during copy": {fileDelay: 5 * time.Second, overlapsStart: true},
	} {
		t.Run(name, func(t *testing.T) {
			harness := newRestorableHarness(t)
			directory := harness.options.FastDirectories[0]
			replicas := []blobstore.Record{storetest.NewLargeReplica(0, 300_000), storetest.NewLargeReplica(1, 300_000)}
			harness.expectSuccess(errors.Join(storetest.StageRecord(harness, replicas[0]), storetest.StageRecord(harness, replicas[1])))
			replicas = append(replicas, storetest.NewRecords(2, 2, blobstore.KindReplica, 5000)...)
			storetest.PutRecords(t, harness, replicas[2:]...)
			harness.expectSuccess(harness.Close())
			backup, identityPath := harness.backUpFiles(t), filepath.Join(directory, "IDENTITY")
			paths := slices.DeleteFunc(slices.Sorted(maps.Keys(backup)), func(path string) bool {
				return !strings.HasPrefix(path, directory) || path == identityPath
			})
			harness.expectSuccess(os.RemoveAll(directory))
			restoreFile := func(path string) { harness.restoreFiles(map[string][]byte{path: backup[path]}) }

			synctest.Test(t, func(t *testing.T) {
				harness.t = t
				if scenario.overlapsStart {
					restoreFile(identityPath)
				}
				harness.openStore()
				defer time.Sleep(time.Minute)
				defer func() { harness.expectSuccess(harness.Close()) }()
				go harness.RunProbes()
				for _, deleted := range replicas[1:3] {
					storetest.PutRecords(t, harness, blobstore.Record{Key: blobstore.Key{ID: deleted.ID, Kind: blobstore.KindTombstone}})
				}
				restoreFile(identityPath)
				// The log precedes the blobs, which are otherwise removed as orphans of an interrupted upload.
				slices.SortStableFunc(paths, func(a, b string) int { return strings.Compare(filepath.Ext(b), filepath.Ext(a)) })
				for _, path := range paths {
					time.Sleep(scenario.fileDelay)
					if scenario.staysOutUntilEnd {
						harness.expectFailedVolumeCount(1)
					}
					restoreFile(path)
				}
				time.Sleep(2 * time.Minute)
				harness.expectFailedVolumeCount(0)
				for _, deleted := range replicas[1:3] {
					if harness.hasPayloadBytes(deleted) {
						t.Errorf("a file has the bytes of the deleted %s", deleted.GetLabel())
					}
				}
				storetest.ExpectRecords(t, harness, replicas[3])
				if scenario.fileDelay < time.Minute {
					storetest.ExpectRecords(t, harness, replicas[0])
				}
			})
		})
	}
}

func TestSegmentThatIsRestoredAcrossTheStartIsErased(t *testing.T) {
	for _, outlastsProcess := range []bool{false, true} {
		t.Run(fmt.Sprintf("outlastsProcess=%t", outlastsProcess), func(t *testing.T) { restoreSegmentAcrossStart(t, outlastsProcess) })
	}
}

func restoreSegmentAcrossStart(t *testing.T, outlastsProcess bool) {
	harness := newRestorableHarness(t)
	replicas := storetest.NewRecords(0, 4, blobstore.KindReplica, 5000)
	storetest.PutRecords(t, harness, replicas...)
	harness.expectSuccess(harness.Close())
	backup := harness.backUpFiles(t)
	directory := harness.options.FastDirectories[0]
	maps.DeleteFunc(backup, func(path string, _ []byte) bool { return !strings.HasPrefix(path, directory) })
	partial, segments := maps.Clone(backup), map[string][]byte{}
	for path, content := range backup {
		if filepath.Ext(path) == ".segment" {
			partial[path], segments[path] = content[:min(len(content), 7000)], content
		}
	}
	harness.expectSuccess(os.RemoveAll(directory))
	harness.restoreFiles(partial)

	synctest.Test(t, func(t *testing.T) {
		harness.t = t
		harness.openStore()
		defer time.Sleep(time.Minute)
		defer func() { harness.expectSuccess(harness.Close()) }()
		go harness.RunProbes()
		// The store's periodic tasks run at whole seconds, and none may read a segment while it is being written.
		time.Sleep(1537 * time.Millisecond)
		synctest.Wait()
		completeRestore := func() {
			for path, content := range segments {
				harness.expectSuccess(os.WriteFile(path, content, 0o600))
			}
		}
		if outlastsProcess {
			storetest.PutRecords(t, harness, storetest.NewRecord(4, blobstore.KindReplica, 5000)) // The next replay starts after the segment.
			harness.expectSuccess(harness.SetValue("name", []byte("caught up")))                  // The volume is then no copy.
			time.Sleep(time.Minute)
			harness.restartWith(completeRestore)
		} else {
			completeRestore()
		}
		deleted := replicas[3]
		storetest.PutRecords(t, harness, blobstore.Record{Key: blobstore.Key{ID: deleted.ID, Kind: blobstore.KindTombstone}})
		time.Sleep(2 * time.Minute)
		harness.expectFailedVolumeCount(0)
		if harness.hasPayloadBytes(deleted) {
			t.Error("a segment has the bytes of the deleted video")
		}
		if storetest.ExpectRecords(t, harness, replicas[0]); !outlastsProcess {
			storetest.ExpectRecords(t, harness, replicas[1:3]...)
		}
	})
}
