package simulation

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
)

// startCopies starts stopped nodes as package node does after it has found their files to be copies.
func (cluster *cluster) startCopies(targets []*node) {
	for _, target := range targets {
		target.disk = target.disk.Clone(memorystore.Options{})
		cluster.requireSuccess(localstore.MarkCopied(target.disk))
	}
	cluster.startNodes(targets...)
}

func (cluster *cluster) confirmCopies(gateway *node) {
	running := cluster.getProcess(gateway)
	running.dataPath.Local.ConfirmCopies(running.ctx)
	time.Sleep(10 * time.Second)
}

func TestCopiedClusterIsUnavailableUntilConfirmed(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway, dead := cluster.createHotVideo(), cluster.getHolder(0), cluster.getHolder(8)
		cluster.createColdVideo()
		time.Sleep(5 * time.Second)
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startCopies(cluster.selectNodes(func(member *node) bool { return member != dead }))
		running := cluster.getProcess(gateway)
		for _, sizeBytes := range []int{1000, 2 * videoid.ChunkBytes} {
			startedAt := time.Now()
			if _, err := running.dataPath.Upload(running.ctx, bytes.NewReader(make([]byte, sizeBytes)), subject.id.GetMediaType()); err == nil {
				t.Errorf("holders that serve nothing acknowledged an upload of sizeBytes=%d", sizeBytes)
			}
			if duration := time.Since(startedAt); duration > 5*time.Second {
				t.Errorf("sizeBytes=%d: the refusal took duration=%v", sizeBytes, duration)
			}
		}
		current := cluster.collectStatus(gateway)
		health := status.DiagnoseHealth(&current)
		if current.UnreadableVideos != 2 || health.Verdict != status.VerdictUnavailable || !strings.Contains(health.FirstStep, "confirm-copies") {
			t.Errorf("unreadableVideos=%d health=%+v", current.UnreadableVideos, health)
		}
		cluster.confirmCopies(gateway)
		cluster.checkReads(gateway)
		cluster.createHotVideo()
		if current := cluster.collectStatus(gateway); current.BlockedGroups+current.UnreadableVideos != 0 {
			t.Errorf("blockedGroups=%d unreadableVideos=%d after the confirmation", current.BlockedGroups, current.UnreadableVideos)
		}
		cluster.finishScenario()
	})
}

// The first region misses a delete, the second is restored from before it, and the third is down.
func TestConfirmationDoesNotCoverCopyThatPeersKnowToBeOld(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		var restores []func()
		for _, target := range cluster.listRegionNodes(1) {
			restores = append(restores, cluster.snapshotDisk(target))
		}
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), cluster.createHotVideo()))
		time.Sleep(time.Minute)
		cluster.crashNodes(cluster.listRegionNodes(0)...)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		for _, restore := range restores {
			restore()
		}
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		cluster.startNodes(cluster.listRegionNodes(0)...)
		cluster.startCopies(cluster.listRegionNodes(1))
		cluster.confirmCopies(cluster.getHolder(0))
		cluster.confirmCopies(cluster.getHolder(0))
		expectNoBytes(cluster, cluster.getHolder(3), subject)
		cluster.finishScenario()
	})
}
