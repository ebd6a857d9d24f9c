//go:build external

package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// deletedVideo must not be served from deadline on.
type deletedVideo struct {
	video
	deadline time.Time
}

func (s *upgradeScenario) recordDeletion(target video) {
	s.deleted = append(s.deleted, deletedVideo{target, time.Now().Add(5 * time.Second)})
}

// moveTier sends operations, each "promote" or "demote", through consecutive elements of nodes from nodeIndex on.
func (s *upgradeScenario) moveTier(target video, nodes []devcluster.NodeState, nodeIndex int, operations ...string) error {
	for offset, operation := range operations {
		node := nodes[(nodeIndex+offset)%len(nodes)]
		arguments := []string{operation, target.id, "--admin-endpoint", node.AdminURL}
		if operation == "promote" {
			arguments = append(arguments, "--for", "1h")
		}
		if _, err := s.tryCommand(arguments...); err != nil {
			return err
		}
	}
	return nil
}

// addVideos uploads, demotes, pins and deletes through all nodes.
func (s *upgradeScenario) addVideos() {
	s.Helper()
	nodes := s.getNodes()
	uploadAllSizes := func() []video {
		return slices.Concat(s.uploadVideos(len(nodes)/2, multiChunkBytes), s.uploadMixed(), s.uploadVideos(1, multiRangeBytes))
	}
	hot, cold := append(uploadAllSizes(), s.uploadVideos(len(nodes), multiChunkBytes)...), uploadAllSizes()
	// The previous release also reads stripes that only the new one has written.
	s.forEach(len(cold), func(index int) error {
		_, err := s.tryCommand("demote", "--keep-pins", cold[index].id, "--admin-endpoint", nodes[index%len(nodes)].AdminURL)
		return err
	})
	moveAll := func(videos []video, operation string) {
		s.forEach(len(videos), func(index int) error { return s.moveTier(videos[index], nodes, index, operation) })
	}
	pinned, unpinned := s.uploadVideos(4, smallBytes), cold[len(cold)-2:]
	moveAll(slices.Concat(cold, pinned), "demote")
	moveAll(slices.Concat(pinned, unpinned), "promote")
	s.waitForLayout(slices.Concat(pinned, unpinned), "promoted", [3]int{2, 2, 2})
	moveAll(unpinned, "demote")
	s.pinned = append(s.pinned, pinned...)
	for index, target := range s.uploadVideos(len(nodes), smallBytes) {
		s.verifyVideos([]video{target}) // This fills the caches.
		s.deleteVideos([]video{target}, nodes[index].Name)
		s.recordDeletion(target)
	}
	s.live = slices.Concat(s.live, hot, cold)
	s.waitForRepair()
}

// runUnderMixedLoad adds deletes, pins and tier moves to the load of runUnderLoad, which avoids excludedProcess.
func (s *upgradeScenario) runUnderMixedLoad(excludedProcess string, action func()) {
	s.Helper()
	nodes := slices.DeleteFunc(s.getNodes(), func(node devcluster.NodeState) bool { return node.Name == excludedProcess })
	var gateways []string
	for _, node := range nodes {
		gateways = append(gateways, node.Name)
	}
	ctx, stop := context.WithCancel(s.Context())
	var writes errgroup.Group
	writes.Go(func() (err error) {
		for isActive := true; isActive && err == nil; isActive = wait.Sleep(ctx, 500*time.Millisecond) {
			err = s.runLifecycle(nodes)
		}
		return err
	})
	defer func() {
		stop()
		s.requireSuccess(writes.Wait())
	}()
	s.live = s.runUnderLoad(s.live, gateways, action)
	// The load starts with the first video, so the rotation makes the next one read others.
	s.live = slices.Concat(s.live[len(s.live)/3:], s.live[:len(s.live)/3])
}

// runLifecycle uploads, demotes, pins, reads and deletes one video. It then reads the latest video whose deletion is due.
func (s *upgradeScenario) runLifecycle(nodes []devcluster.NodeState) error {
	index := len(s.deleted)
	target, err := s.tryUpload(nodes[index%len(nodes)], generateContent(smallBytes))
	if err == nil {
		err = s.moveTier(target, nodes, index, []string{"demote", "promote", "demote"}[:index%4]...)
	}
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if err := readVideo(node, target); err != nil {
			return err
		}
	}
	if _, err := s.tryRequest(http.StatusNoContent, http.MethodDelete, target.getURL(nodes[(index+1)%len(nodes)]), nil); err != nil {
		return err
	}
	s.recordDeletion(target)
	dueCount := slices.IndexFunc(s.deleted, func(deleted deletedVideo) bool { return time.Now().Before(deleted.deadline) })
	if dueCount <= 0 {
		return nil
	}
	return s.checkDeleted(s.deleted[dueCount-1], nodes)
}

func (s *upgradeScenario) checkDeleted(deleted deletedVideo, nodes []devcluster.NodeState) error {
	for _, node := range nodes {
		if _, err := s.tryRequest(http.StatusGone, http.MethodGet, deleted.getURL(node), nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *upgradeScenario) verifyThroughEveryNode() {
	s.Helper()
	s.waitForRepair()
	s.verifyVideos(s.live)
	s.waitForLayout(s.pinned, "promoted", [3]int{2, 2, 2})
	nodes, expectedIDs := s.getNodes(), listIDs(slices.Concat(s.live, s.pinned))
	s.forEach(len(s.deleted), func(index int) error { return s.checkDeleted(s.deleted[index], nodes) })
	for _, node := range nodes {
		listed := strings.Fields(s.runCommandAt(node.AdminURL, "list"))
		slices.Sort(listed)
		s.expect(slices.Equal(listed, expectedIDs), "node=%s lists %d videos, expected %d", node.Name, len(listed), len(expectedIDs))
		var actual admin.Status
		s.requireSuccess(json.Unmarshal(s.expectStatus(http.StatusOK, http.MethodGet, node.AdminURL+"/v1/status", nil).body, &actual))
		s.expect(actual.Videos == len(expectedIDs) && actual.DegradedVideos == 0,
			"node=%s reports videos=%d degraded_videos=%d, expected %d and 0", node.Name, actual.Videos, actual.DegradedVideos, len(expectedIDs))
	}
}

func (c cluster) runCommandAt(endpoint string, arguments ...string) string {
	c.Helper()
	output, err := exec.Command(executable, append(arguments, "--endpoint", endpoint, "--token", c.getState().Token)...).Output()
	if err != nil {
		c.Fatalf("coralreel %q: endpoint=%s: %v", arguments, endpoint, err)
	}
	return string(output)
}

// digestFiles returns the digest of each regular file below directory, by path.
func (c cluster) digestFiles(directory string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	c.requireSuccess(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		digests[path] = sha256.Sum256(content)
		return err
	}))
	return digests
}
