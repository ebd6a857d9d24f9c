package archive

import (
	"context"
	"io"
	"iter"
	"maps"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func (cluster *mockCluster) addS3Video(mediaType videoid.MediaType, seed uint64, group uint32, sizeBytes int) videoid.ID {
	native, content := videotest.GenerateVideo(seed, group, sizeBytes)
	id := videotest.NewSigner().Issue(videoid.Fields{
		Group: group, Key: native.GetKey(), SizeBytes: int64(sizeBytes), CreatedAt: time.Now(), MediaType: mediaType, RootDigest: native.GetRootDigest(),
	})
	cluster.videos[id] = content
	return id
}

func (cluster *mockCluster) deleteVideos(ids ...videoid.ID) {
	for _, id := range ids {
		_ = cluster.ImportTombstone(context.Background(), id)
	}
}

// newS3Cluster returns a cluster with one segment and its extent, which are in different parts, and a deleted marker.
func newS3Cluster() (cluster *mockCluster, segment, extent videoid.ID) {
	cluster = newEmptyCluster()
	cluster.deleteVideos(cluster.addS3Video(videoid.MediaTypeS3Journal, 1, 0, journal.MarkerBytes))
	return cluster, cluster.addS3Video(videoid.MediaTypeS3Journal, 2, 0, 300), cluster.addS3Video(videoid.MediaTypeS3Extent, 3, 1, journal.MarkerBytes)
}

// changingCluster calls change before it lists the videos to copy, which follows the listing of the journal.
type changingCluster struct {
	*mockCluster
	change       func()
	listingCount int
}

func newChangingCluster(source *mockCluster, change func()) *changingCluster {
	return &changingCluster{mockCluster: source, change: change}
}

func (cluster *changingCluster) ListPart(ctx context.Context, part client.Part) iter.Seq2[client.Video, error] {
	if cluster.listingCount++; cluster.listingCount == 2 {
		cluster.change()
	}
	return cluster.mockCluster.ListPart(ctx, part)
}

// deletingCluster lists no tombstone, but answers every download with client.ErrDeleted.
type deletingCluster struct{ *mockCluster }

func (deletingCluster) Download(context.Context, string, io.Writer) (int64, error) {
	return 0, client.ErrDeleted
}

func getCurrentTime() time.Time { return time.Now().UTC() }

func (h harness) requireRestored(expected Summary, ids ...videoid.ID) {
	h.Helper()
	destination := newEmptyCluster()
	h.checkImport(destination, expected, "")
	for index, id := range ids {
		if destination.videos[id] == nil {
			h.Errorf("the import lacks the video with index=%d", index)
		}
	}
}

func TestFailedUpdateKeepsS3VideosOfEarlierExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := harness{t, t.TempDir()}
		source, segment, extent := newS3Cluster()
		firstTime := getCurrentTime()
		h.checkExport(source, Summary{Copied: 2, Tombstones: 1, S3Time: firstTime}, "")

		checkpoint := source.addS3Video(videoid.MediaTypeS3Journal, 4, 2, 300)
		source.deleteVideos(segment, extent)
		source.failures[checkpoint] = client.ErrUnavailable
		h.checkExport(source, Summary{Deleted: 2, Failed: 1}, "unavailable")
		h.requireRestored(Summary{Copied: 2, Tombstones: 1, S3Time: firstTime}, segment, extent)

		delete(source.failures, checkpoint)
		secondTime := getCurrentTime()
		h.checkExport(source, Summary{Copied: 1, Deleted: 2, Tombstones: 3, S3Time: secondTime}, "")
		h.requireRestored(Summary{Copied: 1, Tombstones: 3, S3Time: secondTime}, checkpoint)
	})
}

func TestManifestHasNewS3TimeBeforeEarlierVideosAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := harness{t, t.TempDir()}
		source, segment, extent := newS3Cluster()
		h.checkExport(source, Summary{Copied: 2, Tombstones: 1, S3Time: getCurrentTime()}, "")
		checkpoint := source.addS3Video(videoid.MediaTypeS3Journal, 4, 2, 300)
		source.deleteVideos(segment, extent)
		// A directory at this path fails the run after it has dropped the segment.
		h.createFile(h.directory+"/"+deletedDirectoryName+"/"+extent.String()+"/file", nil)
		secondTime := getCurrentTime()
		h.checkExport(source, Summary{Copied: 1, Deleted: 2}, "failed videos: 1")
		h.requireRestored(Summary{Copied: 1, Deleted: 1, Tombstones: 3, S3Time: secondTime}, checkpoint)
	})
}

func TestExportFailsIfS3VideoIsDeletedBeforeItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for index := range 2 {
			h := harness{t, t.TempDir()}
			source, segment, extent := newS3Cluster()
			deleteOne := func() { source.deleteVideos([]videoid.ID{segment, extent}[index]) }
			h.checkExport(newChangingCluster(source, deleteOne), Summary{Copied: 1}, "collection pause")
			h.checkImport(newEmptyCluster(), Summary{Copied: 1, Tombstones: 1}, "did not finish")
			h.checkExport(source, Summary{Present: 1, Tombstones: 2, S3Time: getCurrentTime()}, "")
		}
		source, _, _ := newS3Cluster()
		harness{t, t.TempDir()}.checkExport(deletingCluster{source}, Summary{Deleted: 2}, "collection pause")
	})
}

func TestExportSurvivesDeletionsThatNoNameDependsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := harness{t, t.TempDir()}
		source, segment, extent := newS3Cluster()
		h.checkExport(source, Summary{Copied: 2, Tombstones: 1, S3Time: getCurrentTime()}, "")
		marker := source.addS3Video(videoid.MediaTypeS3Journal, 4, 0, journal.MarkerBytes)
		expectedTime := getCurrentTime()
		h.checkExport(newChangingCluster(source, func() {
			time.Sleep(laterVideoMargin)
			source.deleteVideos(marker, extent, source.addS3Video(videoid.MediaTypeS3Extent, 5, 0, 100))
		}), Summary{Present: 2, Tombstones: 1, S3Time: expectedTime}, "")
		h.requireRestored(Summary{Copied: 2, Tombstones: 1, S3Time: expectedTime}, segment, extent)
	})
}

func TestFirstPartHasAllS3Videos(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _, extent := newS3Cluster()
		source.addVideo(10, 0)
		source.addVideo(11, 1)
		first, second, expectedTime := harness{t, t.TempDir()}, harness{t, t.TempDir()}, getCurrentTime()
		exportPart := func(part videoid.Part) func(Options) (Summary, error) {
			return func(options Options) (Summary, error) {
				options.Part = part
				return Export(t.Context(), source, options)
			}
		}
		first.checkRun(exportPart(evenPart), Summary{Copied: 3, Tombstones: 1, S3Time: expectedTime}, "")
		second.checkRun(exportPart(oddPart), Summary{Copied: 1}, "")
		first.checkRun(func(options Options) (Summary, error) {
			options.Part = videoid.Part{Index: 0, Count: 4}
			return Import(t.Context(), newEmptyCluster(), options)
		}, Summary{Copied: 3, Tombstones: 1, S3Time: expectedTime}, "")

		// Release 0.5.0 exported the extent with the second part. The names in the first may still need it.
		second.createFile(getVideoPath(second.directory, extent), source.videos[extent])
		source.deleteVideos(extent)
		second.checkRun(exportPart(oddPart), Summary{Present: 2}, "")
		testsupport.RequireSuccess(t, VerifyFile(getVideoPath(second.directory, extent), extent))
	})
}

func (h harness) requireS3JournalIDs(expectedIDs ...videoid.ID) {
	h.Helper()
	manifest, err := os.ReadFile(GetManifestPath(h.directory))
	testsupport.RequireSuccess(h.T, err)
	expected := map[string]bool{}
	for _, id := range expectedIDs {
		expected[id.String()] = true
	}
	for _, text := range []string{string(manifest), "\uFEFF" + strings.ReplaceAll(string(manifest), "\n", "\r\n")} {
		if videoIDs, err := ReadS3JournalIDs(strings.NewReader(text)); err != nil || !maps.Equal(videoIDs, expected) {
			h.Fatalf("videoIDs=%v expected=%v error=%v", videoIDs, expected, err)
		}
	}
}

func TestManifestNamesOnlyTheJournalThatPrecedesTheCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := harness{t, t.TempDir()}
		source, segment, _ := newS3Cluster()
		marker := source.addS3Video(videoid.MediaTypeS3Journal, 4, 0, journal.MarkerBytes)
		var laterSegment videoid.ID
		h.checkExport(newChangingCluster(source, func() {
			source.deleteVideos(marker)
			laterSegment = source.addS3Video(videoid.MediaTypeS3Journal, 5, 0, 300)
		}), Summary{Copied: 3, Tombstones: 1, S3Time: getCurrentTime()}, "")
		h.requireS3JournalIDs(segment)

		lastSegment := source.addS3Video(videoid.MediaTypeS3Journal, 6, 0, 300)
		source.failures[lastSegment] = client.ErrUnavailable
		h.checkExport(source, Summary{Present: 3, Failed: 1}, "unavailable")
		h.requireS3JournalIDs(segment)

		delete(source.failures, lastSegment)
		h.checkExport(source, Summary{Copied: 1, Present: 3, Tombstones: 2, S3Time: getCurrentTime()}, "")
		h.requireS3JournalIDs(segment, laterSegment, lastSegment)
	})
}

func TestExportNoticesDeletedVideoOfANodeWithAFastClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _, _ := newS3Cluster()
		extent := videotest.NewSigner().Issue(videoid.Fields{SizeBytes: 1, CreatedAt: time.Now().Add(time.Hour), MediaType: videoid.MediaTypeS3Extent})
		source.videos[extent] = []byte{0}
		harness{t, t.TempDir()}.checkExport(newChangingCluster(source, func() { source.deleteVideos(extent) }), Summary{Copied: 2}, "collection pause")
	})
}

func TestUnusableManifestIsRefused(t *testing.T) {
	for manifest, expectedMessage := range map[string]string{
		`{"format": "coralreel-export", "version": 2}`:              "needs --until",
		`{"format": "coralreel-export", "s3_journal_ids": ["abc"]}`: `videoID="abc"`,
		`{"format": "coralreel-export", "s3_journal_ids": [`:        "unexpected end",
		`{"s3_journal_ids": []}`:                                    "has format=",
	} {
		if _, err := ReadS3JournalIDs(strings.NewReader(manifest)); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("manifest=%s error=%v expectedMessage=%q", manifest, err, expectedMessage)
		}
	}
}

func TestManifestNamesTheJournalOfAnIndexWhoseTombstonesHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, source := harness{t, t.TempDir()}, newEmptyCluster()
		segment := source.addS3Video(videoid.MediaTypeS3Journal, 1, 0, 300)
		h.checkExport(source, Summary{Copied: 1, S3Time: getCurrentTime()}, "")
		h.requireS3JournalIDs(segment)
	})
}

// overtakingCluster still lists a video after its tombstone.
type overtakingCluster struct {
	*mockCluster
	earlier *mockCluster
}

func (cluster overtakingCluster) ListPart(ctx context.Context, part client.Part) iter.Seq2[client.Video, error] {
	return cluster.earlier.ListPart(ctx, part)
}

func TestManifestOmitsAListedJournalVideoThatItsExportDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, source, earlier := harness{t, t.TempDir()}, newEmptyCluster(), newEmptyCluster()
		dropped, kept := source.addS3Video(videoid.MediaTypeS3Journal, 1, 0, 300), source.addS3Video(videoid.MediaTypeS3Journal, 2, 0, 300)
		h.checkExport(source, Summary{Copied: 2, S3Time: getCurrentTime()}, "")
		maps.Copy(earlier.videos, source.videos)
		source.deleteVideos(dropped)
		h.checkExport(overtakingCluster{source, earlier}, Summary{Present: 1, Deleted: 1, Tombstones: 1, S3Time: getCurrentTime()}, "")
		h.requireS3JournalIDs(kept)
	})
}
