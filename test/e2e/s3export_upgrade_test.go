//go:build external

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/archive"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestS3DataOfEarlierReleasesOpens opens the database and the journal of schema 1 (release 0.5.0) and of schema 2 (0.6.0),
// and updates and restores their exports. It needs the repository's history.
func TestS3DataOfEarlierReleasesOpens(t *testing.T) {
	t.Parallel()
	if output, err := buildS3Executable(); err != nil {
		t.Fatalf("build coralreel-s3: %v\n%s", err, output)
	}
	for _, release := range []string{"0.5.0", "0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			checkS3DataOfRelease(t, release)
		})
	}
}

func checkS3DataOfRelease(t *testing.T, release string) {
	current := cluster{T: t, directory: t.TempDir()}
	previous := cluster{
		T: t, directory: current.directory, executable: testcluster.BuildRelease(t, release, "./cmd/coralreel-s3"),
		upArguments: []string{"--s3", "--region-rtt", "10ms", "--s3-set", "collection_delay=1s"},
	}.createProcesses(4, 3)
	gateway := previous.newS3Client(0)
	previous.createBucket(gateway, indexTestBucket)
	for _, key := range []string{"kept", "replaced"} {
		previous.waitUntil(func() error { return putRevision(t.Context(), gateway, key, 1) })
	}
	startTime, exportDirectory := time.Now().Format(time.RFC3339Nano), t.TempDir()
	previous.waitUntil(func() error {
		_, err := previous.tryCommand("export", exportDirectory)
		return err
	})
	extentIDs := previous.listExtentIDs()
	previousExportDirectory := t.TempDir()
	current.requireSuccess(os.CopyFS(previousExportDirectory, os.DirFS(exportDirectory)))

	if release == testcluster.PreviousRelease { // Its gateway also writes to upgraded nodes.
		var nodeNames []string
		for _, node := range current.getState().Nodes {
			nodeNames = append(nodeNames, node.Name)
		}
		current.runDev("restart", nodeNames...)
		current.waitUntil(func() error { return putRevision(t.Context(), gateway, "replaced", 1) })
	}
	previous.runDev("down")
	current.runDev("up", "--detach")
	current.requireRevisions(map[string]int{"kept": 1, "replaced": 1})
	gateway = current.newS3Client(0)
	current.waitUntil(func() error { return putRevision(t.Context(), gateway, "replaced", 2) })
	// Without a pause, an export fails if the collection overtakes it.
	current.waitUntil(func() error {
		if _, err := current.tryCommand("export", exportDirectory); err != nil {
			return err
		}
		deleted, err := os.ReadDir(filepath.Join(exportDirectory, "deleted"))
		if !slices.ContainsFunc(deleted, func(entry os.DirEntry) bool { return slices.Contains(extentIDs, entry.Name()) }) {
			return errors.Join(errors.New("the gateway has collected no exported extent"), err)
		}
		return nil
	})
	current.runDev("down")

	limitFlag, limit := "--manifest", archive.GetManifestPath(previousExportDirectory)
	if release == "0.5.0" { // Its manifest has no moment of the S3 names.
		limitFlag, limit = "--until", startTime
	}
	restored := current.restoreS3Export(previousExportDirectory, limitFlag, limit)
	restored.requireRevisions(map[string]int{"kept": 1, "replaced": 1})
	restored.runDev("down")
	restored = current.restoreS3Export(exportDirectory, "--manifest", archive.GetManifestPath(exportDirectory))
	restored.requireRevisions(map[string]int{"kept": 1, "replaced": 2})
}
