package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
)

const eraseWithin = 4 * time.Second

// TestErasure deletes hot and cold videos among so many live ones that no segment is worth compacting.
func TestErasure(t *testing.T) {
	c := startCluster(t, 3, 3, "delete.erase_within="+eraseWithin.String())
	kept := slices.Concat(c.uploadVideos(24, 200_000), c.demoteVideos(c.uploadVideos(6, 2<<20)))
	deleted := uploadVideosToErase(c)
	c.deleteVideos(deleted, "east")
	expectErasureByDeadline(c, deleted)

	deleted = uploadVideosToErase(c)
	c.deleteVideos(deleted, "east")
	for _, target := range deleted {
		waitUntilReportedErased(c, target)
		paths := findFilesWithBytes(c, target)
		c.expect(len(paths) == 0, "sizeBytes=%d: explain reports the erasure, but paths=%v have bytes", len(target.content), paths)
	}

	deleted = uploadVideosToErase(c)
	c.runDev("kill", "west-0")
	c.deleteVideos(deleted, "east")
	erasure := explainErasure(c, deleted[0])
	c.expect(!erasure.IsErased && slices.Contains(erasure.UnknownNodes, status.Location{Node: "west-0", Region: "west"}),
		"erasure=%+v with west-0 down", erasure)
	c.runDev("restart", "west-0", "central")
	c.waitUntil(func() error { // The deadline of west-0 starts when it has the tombstones.
		return checkCondition(c.sumMetric("coralreel_unready_groups", "west-0") == 0, "west-0 has not caught up")
	})
	expectErasureByDeadline(c, deleted)
	c.verifyAfterRestart(kept, "west-0", "central-0")
}

func uploadVideosToErase(c cluster) []video {
	upload := func() []video { return slices.Concat(c.uploadVideos(1, 20_000), c.uploadVideos(1, 600_000)) }
	videos := slices.Concat(upload(), c.demoteVideos(upload()))
	for _, uploaded := range videos {
		c.expect(len(findFilesWithBytes(c, uploaded)) > 0, "the search misses a live video")
	}
	return videos
}

// expectErasureByDeadline pauses the nodes after eraseWithin, so that the time of the search does not extend it.
func expectErasureByDeadline(c cluster, deleted []video) {
	c.Helper()
	time.Sleep(eraseWithin)
	c.signalNodes(c.getNodes(), syscall.SIGSTOP)
	for _, target := range deleted {
		paths := findFilesWithBytes(c, target)
		c.expect(len(paths) == 0, "sizeBytes=%d: paths=%v have bytes after eraseWithin=%v", len(target.content), paths, eraseWithin)
	}
	c.signalNodes(c.getNodes(), syscall.SIGCONT)
	for _, target := range deleted {
		waitUntilReportedErased(c, target)
	}
}

func waitUntilReportedErased(c cluster, deleted video) {
	c.waitUntil(func() error {
		erasure := explainErasure(c, deleted)
		return checkCondition(erasure.IsErased, "erasure=%+v", erasure)
	})
}

func explainErasure(c cluster, deleted video) (erasure status.Erasure) {
	c.requireSuccess(json.Unmarshal([]byte(c.runCommand("explain", deleted.id, "--json")), &erasure))
	return erasure
}

// findFilesWithBytes searches every node's files for 64 samples of 16 bytes, the first and the last included.
func findFilesWithBytes(c cluster, target video) (paths []string) {
	const sampleCount, sampleBytes = 64, 16
	for _, node := range c.getNodes() {
		c.requireSuccess(filepath.WalkDir(c.getDataDirectory(node.Name), func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() {
				content, err = os.ReadFile(path)
			}
			if errors.Is(err, fs.ErrNotExist) { // Reclamation may be running.
				return nil
			}
			for index := range sampleCount {
				if bytes.Contains(content, target.content[index*(len(target.content)-sampleBytes)/(sampleCount-1):][:sampleBytes]) {
					paths = append(paths, path)
					break
				}
			}
			return err
		}))
	}
	return paths
}
