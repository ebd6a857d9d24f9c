package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index"
)

// The steps are those of the section Export in docs/s3-index.md, with a time that precedes the export.
func TestS3IndexIsRebuiltFromAnExport(t *testing.T) {
	source := startS3Cluster(t, "--s3-set", "collection_delay=1s")
	gateway := source.newS3Client(0)
	source.createBucket(gateway, indexTestBucket)
	source.waitUntil(func() error { return putRevision(t.Context(), gateway, "kept", 1) })
	source.runS3Command("collection", "pause")
	until := time.Now().Format(time.RFC3339Nano)
	for _, key := range []string{"kept", "discarded"} {
		source.waitUntil(func() error { return putRevision(t.Context(), gateway, key, 2) })
	}
	exportDirectory := t.TempDir()
	source.runCommand("export", exportDirectory)
	source.runDev("down")

	target := source.restoreS3Export(exportDirectory, "--until", until)
	target.requireRevisions(map[string]int{"kept": 1})
	target.waitUntil(func() error { return putRevision(t.Context(), target.newS3Client(0), "new", 1) })
	target.runS3Command("collection", "resume")
	report := target.runFsck("--delete-orphans")
	target.expect(report.ObjectCount == 2 && len(target.listExtentIDs()) == 2, "report=%+v", report)
}

// restoreS3Export returns a new cluster with the videos of an export of c, and a gateway with the names that limitFlag selects.
func (c cluster) restoreS3Export(exportDirectory, limitFlag, limit string) cluster {
	authorityDirectory := filepath.Join(c.directory, "deployment", "authority")
	target := cluster{T: c.T, directory: c.TempDir(), upArguments: []string{"--authority", authorityDirectory, "--region-rtt", "10ms"}}
	target.createProcesses(4, 3)
	target.runCommand("import", exportDirectory)
	keyPath := filepath.Join("deployment", "s3", "names.key")
	target.requireSuccess(os.MkdirAll(filepath.Dir(filepath.Join(target.directory, keyPath)), 0o700))
	target.requireSuccess(os.Link(filepath.Join(c.directory, keyPath), filepath.Join(target.directory, keyPath)))
	// This writes the gateway's configuration.
	_, err := target.tryCommand("dev", "up", "--s3", "--detach")
	target.expect(strings.Contains(fmt.Sprint(err), index.ErrJournalExists.Error()), "error=%v", err)
	target.runS3Command("rebuild", limitFlag, limit)
	target.runDev("up", "--detach")
	return target
}
